# One round of lease signatures every 2 s

> Partly replaced by [The congestion collapse of lease rounds](lease-collapse.md).

Replaces the timing of requests and the 10-minute penalty in [signed-leases.md](signed-leases.md), and explains its open regression.

## Problem

With signed leases, a signer in `signer-faults` used 43 ms/s in place of 25, and the p99 wait doubled. The simulator had predicted 6 ms/s more.
A profile of 50 signers and 70 relays at peak had 44% of a signer's time in BLS and 28% of a relay's, against 31 to 36% and 13 to 15% for b94fd333 in smaller networks. Outside BLS no function had over 2%. There were three causes:

| Cause | How it showed |
|---|---|
| Requests arrived at any time, so every queue closed a batch each 0.4 s. A member signed 2.5 roots a second, and verified a proof for each of its own batches. | Counts in the simulator |
| One late answer moved a member to another collector for 10 minutes, and each collector costs every member its rounds. | With 30 members and no fault, a second collector remained from the start-up. |
| A node asked its bootstrap peers too, which passed the request on for up to four hops. | Only on processes. The simulator's bootstrap nodes were signers, and a test network's are random nodes. |

## Design

Requests follow the wall clock: subscribers at 0.25 s, members at 0.5 s and collectors at 0.75 s, modulo 2 s. A request at any other time is served as before, so wrong clocks restore the old cost and change no lease.
A collector's penalty starts at 8 s, and a node asks only members while they answer. What a lease states, and how it is dated and verified, did not change.

| Not built | Why |
|---|---|
| Renewal only while clients ask | The first query after a quiet period would get 1001, and the search for peers depends on the lease. |
| Evidence in the votes | It changes what Prepare, Commit or Sign sign, and an idle chain still needs the rounds. |
| Each answer says when to ask next | It needs no wall clock, but two collectors would have two phases, and a relay's two members would then disagree. |
| Members pass on unverified proofs | A faulty collector could make honest members' subscribers fail their first query. |
| Asking only the fastest 150 seats | It saves about 0.2 ms/s per collector (calculated), and a split of heights would need a second wave. |

## Results

In the simulator, with 30 signers among 90 nodes and 100 ms links, a renewal is one round of signatures and one batch per member, and its proof arrives 0.9 s after the nonce.
Before the shorter penalty there were 20 rounds in 20 s, and 89 with random wall clocks, which approximates the old behavior. Now there are at most 14 and 51. With observers as bootstrap nodes, and requests to them, there are 40.

`lease_figures 100 1000`, one run each, with the simulator's model of CPU time. No sample lacked a lease. The rows before are from [signed-leases.md](signed-leases.md).

| Blocks/s | Leases | Greatest age, s | Signer, ms/s: mean; max | Relay, ms/s |
|---|---|---|---|---|
| 0 | Unsigned | 3.1 | 2.2; 8.4 | 0.18 |
| | Signed, before | 3.4 | 7.7; 35 | 0.81 |
| | Scheduled | 2.65 | 3.0; 8.6 | 0.82 |
| 2 | Unsigned | 2.9 | 9.8; 21 | 2.23 |
| | Signed, before | 3.4 | 15.9; 44 | 2.94 |
| | Scheduled | 2.65 | 11.3; 22 | 2.96 |

The figures on processes are from a shared machine with a load of 50 to 150, on which one build varied twofold between runs. So each table compares networks that ran at the same time on five cores, once.
The releases have link-time optimization, which is worth about a tenth, and the other builds do not.

| 34 signers and 20 relays at peak | Signer, ms/s | Relay, ms/s | BLS samples against b94fd333: signer; relay |
|---|---|---|---|
| b94fd333 | 24.4 | 15.8 | |
| Signed leases, with 17% fewer checkpoints | 33.7 | 20.2 | +51%; +95% |
| The schedule and the penalty | 35.6 | 26.3 | +57%; +176% |

| The same, later | Signer, ms/s | Relay, ms/s | BLS samples |
|---|---|---|---|
| b94fd333 | 28.0 | 18.1 | |
| Also asking only members | 31.8 | 21.3 | +12%; +37% |

**Wrong guess:** I landed the schedule on the simulator's counts. On processes it gained nothing alone, because each hop through a bootstrap peer now missed its batch. The simulator's test now has observers as bootstrap nodes.

The floor of this design is half a signature and half a pairing a second, about 1 ms/s, which is near the 2,000 samples (1.1 ms/s) that remain.

## Heartbeats

A signer gets 32 heartbeats a second, each with a wakeup of its own. They now leave at a common phase too. Their number and validity did not change.

| 100 signers, no checkpoints | Event loop, ms/s | Its wakeups/s |
|---|---|---|
| At each member's tick | 5.4 | 38 |
| At a common phase | 3.2 | 22 |

With 75 signers and checkpoints the change was within the noise. Between real sites, arrivals spread more than the test network's four delays, so the gain is probably smaller there.

## The 10% between f9e6360 and b94fd333

Not reproduced. With 34 signers at peak they used 28.5 and 28.0 ms/s, and with 75 off peak 17.8 and 15.7. The likely cause is the heartbeats, which 88beb8f3 added: wakeups rose from 71 to 82 and from 58 to 67 a second, and 300 members get twice as many heartbeats as 34.

## At full size: less CPU time, and a longer wait

`signer-faults` with 1,000 nodes on 24 cores of an idle machine, on processes. The builds alternated. 0c091935 has the lease schedule, but not yet the heartbeats' common phase.

| Build | p99 wait, s | Windows: calm / kill / restart / malice, s | Signer, ms/s | Relay, ms/s | Host CPU, s |
|---|---|---|---|---|---|
| b94fd333 | 10.8 | 6.4 / 9.5 / 12.5 / 6.0 | 26.5 | 11.2 | 4,219 |
| | 8.5 | 4.2 / 7.3 / 6.3 / 10.0 | 25.8 | 11.0 | 4,116 |
| | 6.5 | 3.4 / 5.8 / 6.6 / 7.3 | 26.8 | 10.9 | 4,131 |
| 0c091935 | **37.3** | 4.8 / 18.0 / 38.6 / 31.8 | 34.0 | 12.1 | 4,987 |
| | **21.0** | 10.1 / 16.5 / 16.4 / 21.9 | 35.3 | 11.5 | 4,876 |
| | **22.1** | 3.7 / 13.2 / 14.9 / 23.4 | 33.6 | 11.9 | 4,881 |

Signed leases without the schedule had 43 ms/s and 14.5 to 21.2 s, on another day. **So the guess that the median signer's CPU time explains the wait was wrong, or incomplete:** it fell by a fifth, and the wait rose.
The calm window is near b94fd333's in two runs of three, and every window with faults is over twice as long in most. No small run had shown this. The first of these candidates [was the cause](lease-collapse.md):

- Requests for lease proofs are retried when their collector is dead or malicious, and the aligned rounds put all nodes' pairings into the same second.
- A proposal now has a seed proof at 300 heights of a term instead of 32 ([scored-seed.md](scored-seed.md)), which covers this whole run.
- The limit on handshakes ([reserved-links.md](reserved-links.md)) and the [queue of missing data](fetch-queue.md) are also new in that build.

## What remains

The targets of 12 and 4 ms/s are missed. Off peak, BLS is 45% of a signer's time, nearly all of it the three signatures and three pairings of a checkpoint. The kernel has 12%, and no other crate over 6%.
The backlog after a loss of quorum was not measured again.
