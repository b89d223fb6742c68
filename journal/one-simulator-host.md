# One simulator host for both chains

Replaces the part of [simulator-time.md](simulator-time.md) that limits CPU time to the built-in chain.

## Problem

`bitcoin/host.rs` (357 lines) was a second copy of the processes, links and jobs of the built-in simulation (680 lines).
It lacked CPU time, the input queue, clock origins, disk faults, held frames, connection resets, vote loss, frame filters, the remote guard and the Sybil peers.
A change of the job interface had to be made twice. The node had a third description of the same interface, `HostedChain`.

## Options

| Option | Result |
|---|---|
| A `Host` struct inside each simulation, which returns effects | Not built. A checker calls the process again while outputs are performed (credits, status, restarts), so the order of effects would change, and with it every seed. |
| `Simulator<C>` with the chain as a field, and callbacks in a trait `SimulatedChain` | Chosen. `Simulation` and `BitcoinSimulation` are aliases, and keep their own methods. |

`Protocol` moved from `pawl-engine` to `pawl-gadget`, and names its backend. The event loop and the simulator drive every chain through it.
`HostedChain` keeps only what a real process has: the driver's sockets and the reloaded settings.

## Evidence (measured in the simulator)

The aim was that no run of the built-in chain changes, so that regression seeds and planted bugs keep their meaning.
Seeds 30 to 59 have the same fingerprint, which covers the time and node of every input, and the same counters before and after.

The runs beside Litecoin do change: a dial takes four one-way delays instead of 200 ms, a power loss closes no connection, and clocks start at random readings.
I expected several scripted tests to depend on the old timing. None of the 111 did.
A seed draws the host's faults from a stream of its own, so it keeps its earlier actions.
I also expected the new faults to find bugs. Seeds 0 to 599 pass, with 302 crashes at a write, 201 disk errors and 233 outages of all signers.
The eight planted bugs that these seeds must catch are caught, seven of them by seed 15. `bitcoin-unvalidated-block-is-valid` needs seed 138; it was rare on the old host too.

Checkers of this chain read the store directly. With injected read errors they would have failed in the process's place, so `Disk::start_inspection` exempts them.
The host applied a script's `MessageRewriter` twice to each frame; it now does so once.

Not shared yet: guard losses and malicious signers, which need the budget of faulty seats, and steps of the wall clock.
