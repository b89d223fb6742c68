# Signed leases

> Partly replaced by [The congestion collapse of lease rounds](lease-collapse.md).

Replaces "Leases are unsigned" and the relay of leases in [leases.md](leases.md), and `false-lease-beside-a-snapshot-peer.md`.

## Problem

A relayed lease was one peer's word. A member with one seat, or a bootstrap peer, could keep an isolated node current forever. Each earlier fix made sure that some certificate would override the lie, and testers found three ways to miss that certificate.

**Invariant.** Once honest members that are a quorum have a checkpoint, no node that lacks it is current 5 s later, whichever peers it has. The simulator's `Freshness` checker now tests that in runs with faulty keys, whose attestations, shares and proofs it falsifies.

## Options

| Option | Outcome |
|---|---|
| Members sign a wall-clock time | It needs clocks within a second of each other. Freshness needs only their rates. |
| The root of the nonces goes into the checkpoint, whose pairing is paid anyway | A slow chain has no checkpoints, so it still needs everything below, and it changes every verifier. |
| Hash chains, one per member | 3.2 KB per link and renewal, and a preimage does not bind a height. |
| Two members vouch | An attacker with stake has many keys. |
| A signed proof every 15 s bounds the unsigned leases | Cheap, but a second bound on staleness. |
| Each member collects signatures for its own subscribers | 300 signatures per member and renewal. |
| Nonces ride on periodic frames | Each hop waits up to 2 s, which leaves nothing of 5 s. |
| **Requests on demand, batched at each hop, and one collector at a time** | Built. |

The first five were only calculated.

- **Direct attestations stay.** A node whose own links reach 100 seats needs no signature, which covers small networks.
- **A proof is verified at its first use.** A relay that nobody queries pays a pairing only for its log's status check, every 5 s, and for whatever else asks whether it has a lease. One that is queried all the time pays one per 2 s. A node keeps the newest proof of each link, so a forged one displaces no other. After a forged one it verifies all on arrival, or the forger would keep it from searching for peers.
- **A forged proof closes no link.** Both ends would redial, and a member's link carries its votes.
- **Members sign their own height,** and the collector groups the shares. One height chosen by the collector is too low a moment later on a running chain, and one higher is never certified on an idle one.
- **A collector is passed over for long only if another answered first.** In a partition every answer is overdue, and the members would each settle on another collector.
- **Only the first 17 members collect.** In the first version one member could ask all to collect, which at 300 members is 750 signatures a second for each. Signatures were also charged to the collector's quota for votes, which those of an honest member with one seat exceed. They now have a rate of their own.
- **A long path completes no batch.** A faulty hop could otherwise pad the path so that nodes two hops below cannot extend it.

## Cost

Measured in the simulator with `lease_figures`, one run each, with its model of CPU time. Four sites have round trips of 4 to 250 ms. Every node is queried each 0.7 s, which is the worst case for pairings. No sample lacked a lease.

| Signers; nodes; blocks/s | Leases | Age: p50; p99; max | Relay, ms/s | Signer, ms/s: mean; max | Frames/s | Bytes/s |
|---|---|---|---|---|---|---|
| 100; 1,000; 0 | Unsigned | 1.5; 2.4; 3.1 s | 0.18 | 2.2; 8.4 | 8.7 | 920 |
| | Signed | 1.5; 2.8; 3.4 s | 0.81 | 7.7; 35 | 9.1 | 1,650 |
| 100; 1,000; 2 | Unsigned | 1.1; 2.0; 2.9 s | 2.23 | 9.8; 21 | 20.1 | 4,750 |
| | Signed | 1.5; 2.8; 3.4 s | 2.94 | 15.9; 44 | 22.9 | 5,540 |
| 300; 2,000; 0 | Unsigned | 1.6; 2.4; 3.1 s | 0.16 | 2.4; 7.6 | 11.1 | 1,050 |
| | Signed | 1.5; 2.8; 3.4 s | 0.80 | 7.6; 70 | 11.7 | 1,940 |
| 300; 2,000; 2 | Unsigned | 1.3; 2.2; 2.7 s | 2.24 | 9.8; 22 | 24.5 | 5,560 |
| | Signed | 1.5; 2.8; 3.4 s | 2.98 | 15.6; 78 | 27.7 | 6,530 |

Frames and bytes are those that a node sends, averaged over all nodes. The maximum of a signer is the collector's.

So a queried relay pays 0.7 ms and 1 KB a second more, and a signer 6 ms. One that only logs its status should pay about 0.3 ms (calculated).
Neither grew from 1,000 to 2,000 nodes, since batches bound the pairings and signatures. At 10,000 nodes a member should add about 1 ms for its subscribers' frames (extrapolated). 
### On processes the cost is three times that

`signer-faults`, 1,000 nodes on 24 cores of an otherwise idle virtual machine, in alternating runs. 29e8a895 also has heartbeats, flow control and the new pruning, so this does not isolate the leases, and no profile was taken.

| Commit | Wait, p99, s | Without faults, s | Signer, ms/s | Relay, ms/s |
|---|---|---|---|---|
| b94fd333 | 11.2; 6.3; 11.9 | 7.6; 4.1; 5.0 | 26.3; 25.3; 25.5 | 11.2; 10.4; 11.1 |
| 29e8a895 | 15.2; 14.5; 21.2 | 10.1; 6.9; 13.5 | 43.4; 43.7; 43.0 | 11.7; 11.1; 11.9 |

The host withheld 69 and 189 s of CPU time from the first and third runs of b94fd333, and at most 9 s from the others. Only its second run met the scenario's limit of 10 s.
A signer pays 18 ms/s more, where the simulator's model gave 6. For 300 signers that is 5.4 of the 24 cores, which the faults already nearly saturated. [lease-schedule.md](lease-schedule.md) has the causes and the fix.
Not tried: a profile; renewing only for a node that has been queried; and asking only members with slightly over 100 seats to sign.

## What remains

The threshold is 100 seats, because nodes must stay current in a pause that leaves 100 connected. So faulty seats and honest ones that are cut off can add up to a false lease. Only 199 seats would exclude that, and most pauses would then end all leases. `docs/security.md` states it as a limit.

A proof takes three round trips where a relayed lease took one, so a node that needs proofs loses its lease on slower links than before.
