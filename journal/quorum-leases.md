# Leases that need 199 seats

Replaces the threshold of [signed-leases.md](signed-leases.md), and some timing of [lease-collapse.md](lease-collapse.md). It fixes [K71](bugs/cut-off-seats-kept-a-stale-node-current.md).

## Problem

A lease needed 100 seats, which meet every quorum, but perhaps only in a faulty member. So 20 faulty seats kept 80 cut-off honest ones current without end.

**Invariant.** The seats of a lease share an *honest* member with every quorum: 199 + 201 - 300 > 99. A node trusts its own key, so that alone suffices with 100 seats.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| A member attests only while it has a quorum's heartbeats | Free, but a heartbeat can be 12 s old, so the bound would be 17 s. |
| Two rounds: 199 seats attest, and 100 sign that | Twice the signatures. |
| A weak lease for mining and the search for peers, and a strong one for answers | Every hop would have to replace a weak proof by a strong one, or a faulty member could displace the strong. |
| One proof over several heights | Release 0.4.0 could not pass it on, and a new wire version ends the rolling upgrade. |
| A protocol version | The bug would stay until every verifier is upgraded. |
| **One threshold, a tag in the root, and a repeated request** | Built. |

**The rolling upgrade.** Collectors of 0.4.0 stop at 100 seats, so a new node must accept that while the members are old, and no peer may talk it into that later.
A new collector therefore searches for a root whose last byte is zero, in 256 hashes on average. Such a root needs 199 seats, and a new member signs no other. So a proof of another root shows that 100 seats are old or faulty.
Old nodes sign and accept both. Once under 100 seats are old, an old collector is like a silent one, and costs a hedge. One old root in 256 has the tag by chance, and new nodes log its proof as invalid.
The acceptance of other roots can go with the next wire version.

**Heights.** With 99 seats down a proof needs all but two of the rest, at one height. A collector now asks for at least the height that it has signed. If a checkpoint still divides the shares, it asks the lower ones again once it has executed it.

**Past committees.** A node refuses a proof below the height that it had when it created the nonce. That excludes every new proof of a past term.

## The users of a lease, in a pause

| User | Without a lease | Checked by |
|---|---|---|
| RPC answers, `/ready` | 1001 and 503. Final data is served. | `p3_finality_waits_…` |
| `/serving` | 200, if the node has a checkpoint | By hand, on processes |
| Admission, `wallet send --nonce --wait=accepted` | Work. Reading a nonce or a balance does not. | The same |
| Crediting, `export`, `export-history` | Complete up to the last checkpoint. The pending view stops. | The same |
| The built-in miner | Mines. After a pause of its process it waits up to 10 s. | `p3_finality_waits_…` |
| The mining gateway | Gives templates while pawl has a peer, after a start from 30 s on. `/current` fails, and blocks do not signal. | Reading, and the simulator's `gateway` tests |
| The final-only node | A foreign block is reported, but hidden only after the pause. After a restart it is not ready until then. | Reading |
| The search for peers | Every node probes, at intervals of up to 32 s. | The figures below |
| Pruning | Uses no lease. An initial sync does not end. | Reading |
| Standbys | Both nodes are `NotReady` without a quorum's heartbeats, as before. | The simulator's `standby` tests |
| A signer's readiness afterwards | The gap would have made every signer `Degraded` for a confirmation delay. Attestations of 100 seats now close it. | `signers_are_ready_soon_after_…` |
| `paused` after a restart | It needed a lease, so the node said `syncing`. Its trusted peers' heights now suffice. | `start_in_pause`, which failed |

**Missed at first:** with two equal signers, the survivor's gateway would have stopped, since it has no peer. That led to the rule for a node's own key.

## Cost

`lease_figures 100 200`, in the simulator with its model of CPU time, one run each. 33 signers are killed, hang, or vote and send no share. Each row has about 10,000 samples of the status.
"Threshold" is the change above alone, and "All" adds the timing below.

| Signers' CPU; fault | Samples not current: before / threshold / all | Lease signatures per signer and second | Signer, ms/s | Frames per node and second |
|---|---|---|---|---|
| Ample; none | 0 / 0 | 0.5 / 0.54 | 9.87 / 9.92 | 39.6 / 39.7 |
| Ample; killed | 0 / 0 | 0.55 / 0.57 | 10.49 / 10.54 | 31.2 / 31.3 |
| Ample; hung | 1 / 3 | 0.6 / 0.72 | 8.76 / 8.85 | 36.9 / 37.1 |
| Ample; no shares | 1 / 3 | 0.55 / 0.62 | 10.02 / 10.08 | 47.3 / 48.2 |
| 2% of a core; none | 1 / 20 / 0 | 5.5 / 4.6 / 3.6 | 9.33 / 8.78 / 8.11 | 40.0 / 39.0 / 37.9 |
| 2%; killed | 0 / 48 / 1 | 4.1 / 3.9 / 2.6 | 8.03 / 8.42 / 7.36 | 30.5 / 30.1 / 28.4 |
| 2%; hung | 2 / 7 / 3 | 4.2 / 3.7 / 2.1 | 7.65 / 7.69 / 6.55 | 36.9 / 36.7 / 34.2 |
| 2%; no shares | 9 / 83 / 131 | 2.6 / 2.6 / 2.3 | 8.13 / 8.51 / 7.69 | 44.5 / 46.4 / 45.4 |
| 2%; half are killed | 92% / 93% / 93% | 1.7 / 0 / 0 | 4.55 / 3.78 / 3.61 | 32.3 / 31.6 / 30.2 |

- The median age rose from 1.2 to 1.7 s, since members get fewer leases from their own links. A relay's CPU time did not change. Wakeups were not counted apart from frames.
- The pause of these runs ended the old leases too, probably because it interrupted a signing. In a pause that does not, the old nodes stayed current, and the new ones send about three times the lease messages of a running chain.
- With 4 signers and 8 other nodes, a signer's time is unchanged without faults, and 1.2 ms/s higher with one killed.
- **Availability within the fault bound is lower.** 99 seats that vote and withhold their shares leave no slack: under load 1.3% of the samples lacked a lease, and three more seats down end all leases while finality advances. No quorum lease can avoid that.

## Timing

On processes, a signer got 9 requests to sign a second after a restart of 99 signers, where the design has 0.5.

| Change | Why |
|---|---|
| A member forwards requests, and sends its own urgent ones, only at two phases a period. Collectors wait for those too. | [N104](bugs/others-set-a-signers-work.md) |
| Unscheduled rounds are 0.5 s apart. | With wrong clocks a collector ran at its limit of 2.5 a second, and one hedge broke that test's limit. |
| The backoff of hedges ends at an answer within 0.9 s, not 1.1 s. | Answers near the timeout ended it at every other batch. Its gain was not measured alone. |
| A request whose links have all closed is repeated to the other sources at once. | An evicted node's next urgent request missed the members' phase, and its lease ended. |

**Failed:** a hedge timeout of 1.4 s. The failure of a collector was then confirmed only after the next scheduled batch, so each cost two hedges.

A slow signer still gives seven times the schedule's signatures, probably because up to five collectors answer each hedge.

## On processes

A reviewer (a model) ran an early build. With 99 faulty and 99 cut-off seats, the old build was current five checkpoints behind, and the new one never was.
Every sample was current in a rolling upgrade of six signers with an old and a new observer. A pool's gateway that restarts in a pause with 150 seats gave its first template after 30.2 s, in place of 0.1 s.
