# Agreement: the peer, the roofline and slow networks

This continues `agreement.md`. Figures are simulated unless marked. CPU is thread CPU time on a machine with a load average of 40 to 100.
Commit 0a405cf has the variants behind `X_*` environment variables; the table names them.

## The peer

`cargo run --release -p pawl-bench`, 300 voters:

| System | Mean wait | CPU per round | CPU per second |
|---|---|---|---|
| Pawl | 0.67 s | 7.6 ms | 10 ms |
| GRANDPA, timers of 1 s and 2 s | 2.08 s | 29.2 ms | 14 ms |
| GRANDPA, 500 ms and 500 ms | 0.51 s | 27.6 ms | 42 ms |
| GRANDPA, no timers | 0.25 s | 30.3 ms | 189 ms |

Both targets hold against the reference timers. Half the latency of a tuned GRANDPA is out of reach: it needs two network delays, and
Prepare, Commit and Sign are three even with votes to all. The earlier 1.83 s for GRANDPA came from three rounds; a round lasts 2.08 s, so the
mean is half of that plus the 1.08 s from prevote to final.

Those GRANDPA figures verify each vote singly. With one batch per phase its CPU per round fell from 18.5 to 7.8 ms, so the target of a third is missed: pawl has 79%, and at equal wait the two are level.
Pawl's remaining cost is three pairings and three signatures, which the three phases require.

## Propose before the block is eligible

A block is known a whole confirmation delay before it is eligible, yet the report and the proposal, two of eight network delays, started
only then. Signers now report one round trip early. The calm mean fell from 0.82 s to 0.66 s, and the p99 from 1.13 s to 0.97 s.

The price: a quorum of reports no longer stands in for the proposer's timer. A heavy honest proposer and a malicious third would otherwise
certify early. So an early proposal carries no signature, and the proposer's Prepare waits like any other. A proposer that crashes can
then send two proposals in one round, which costs that round and nothing else. This replaced the proposer's extrapolation on slow networks.

## The miss under lag was worse than known

The test network drew each message's lag independently and started slow. The shaper gives each recipient a constant lag, keeps links in
order, and starts in mid-run. Modeled that way (commit 7f43941), the p99 was up to 46 s and not 30 s. The cause was the onset: with a 680 ms
timer, signers time out eight rounds before the first answer can arrive, and round 8 then finishes the old checkpoint. The collector
at every 64th height also made that height take eight lags.

A timer cannot tell a silent proposer from a slow network, but a ping to other members can. It is sent at half the timeout, so it delays
no round change on a fast network.

100 members, 12 seeds, 160 s from the onset. Each cell is the mean over seeds, and the worst seed.

| Variant | Mean wait | p99 wait | Messages per signer and checkpoint |
|---|---|---|---|
| Before | 22.5 s, 25.1 s | 36.2 s, 45.9 s | 420 |
| Before, with early reports | 20.4 s, 21.9 s | 33.0 s, 39.7 s | 412 |
| And votes to all after one retransmission (dropped for pings) | 20.5 s, 22.5 s | 31.5 s, 38.4 s | 467 |
| **Kept** | 19.4 s, 20.9 s | 27.2 s, 30.5 s | 312 |
| Kept, but no early reports (`X_LEAD=0`) | 20.9 s, 22.0 s | 28.6 s, 30.6 s | 311 |
| Kept, but the timer does not wait for a ping (`X_PING=0`) | 20.0 s, 23.1 s | 30.7 s, 46.8 s | 352 |
| Kept, but no drain height (`X_DRAIN=9999`) | 19.0 s, 20.7 s | 26.8 s, 30.5 s | 331 |
| 16 collectors at every height (`X_DRAIN=1`) | 22.2 s, 23.5 s | 30.7 s, 34.8 s | 126 |
| One collector (`X_DRAIN=1 X_K=1`) | 28.8 s, 31.4 s | 40.2 s, 43.6 s | 74 |
| Kept, with overlapping heights (commit 4d05570) | 18.0 s, 19.6 s | 25.9 s, 27.8 s | 322 |

A lead time of one or three latencies was worse than two. These waits end at a lagging signer; the exchange's node does not lag. On
processes (40 signers, 60 s delay, one run) a deposit's p99 was 25.4 s. That is under 30 s, but not far: a height still takes about 12 s.

## A collector against votes to all

Wrong guess: 16 collectors should cost little under lag, since one of them is fast. They cost 3.5 s at p99.

| Case | Collector | Votes to all |
|---|---|---|
| Calm, 30 members, BLS | 0.66 s, 7.8 ms, 10 messages | 0.51 s, 8.9 ms, 122 messages |
| Calm, 300 members, BLS (8 blocks for votes to all) | 0.67 s, 7.6 ms, 11 messages | 0.58 s, 30.3 ms, 1,203 messages |
| 9 of 30 dead: mean, p99 | 0.66 s, 0.97 s | 0.53 s, 0.85 s |
| 9 of 30 silent: mean, p99 | 0.70 s, 1.59 s | 0.57 s, 1.53 s |
| Lag: p99 | 40.2 s | 26.8 s |

Votes to all do not help with a dead collector, which is also the proposer. They stay for slow networks only.

## Overlapping heights: rejected

The next proposer cannot execute on top of an uncertified parent. In commit 4d05570 it names only the pivot and its VRF proof, as soon as
this height is decided, and each signer builds the checkpoint when the certificate arrives. The guard is unchanged. That gained 1.3 s of
27 s under lag, and 0.01 s in calm. But such a proposal cannot open a requirement or credit participation, and a proposer that has sent it
cannot change its mind without losing the round. Reports for the next height already overlap this one.

## The interval

| Interval | Mean, p99 | Certificates/s |
|---|---|---|
| 0 | 0.65 s, 0.95 s | 1.45 |
| 500 ms | 0.66 s, 0.97 s | 1.42 |
| 750 ms | 0.79 s, 1.21 s | 1.13 |
| 1 s | 0.94 s, 1.47 s | 0.91 |
| 2 s | 1.49 s, 2.46 s | 0.50 |

At 1.5 ms per certificate, 750 ms saves each node 0.4 ms/s of its 6, and uses a quarter of the second that the 2 s target leaves for
gossip, longer links and crediting; on that estimate 500 ms was kept. On processes a certificate costs about 3 ms on a relay and 11 ms on a
signer, so 750 ms saves about 0.9 and 3.2 ms/s, or 2.4 cores of 2,000 nodes (extrapolated), and is the better choice where they share one
machine. 850 ms is the longest tried that meets the mean of 0.9 s (0.85 s, p99 1.31 s).

## Overload

The test network now has one processor that all messages share. The first version of pings collapsed on it: at 5 s per phase, pings every second
took 80% of the processor, and no second checkpoint appeared in 3,000 s. Pings and retransmissions now repeat no faster than the latency.

Every 16th height uses 16 collectors, a ninth of the traffic, so that a network which is slow only from its own votes notices. At 5 s per phase that first
failed, probably because Prepare queued behind the previous height's votes and one slow sample of three kept the median up. With Commit counted twice, 300
members return to one collector at the first such height. Machines too slow even for 16 collectors stay in the slow mode.

## Invalid shares

The first bisection took 60, 200 and 584 ms for 1, 10 and 99 invalid shares of 300, with real BLS. The last is about what is left of the round timer, so
each honest collector may lose one round per term to that attack. The simulated figures for malicious seats do not include this time.

## Signature work

A profile of 300 signer processes (`perf`, off peak) had about 42% of the time in BLS and 24% in the kernel. The machine has no instruction counters, and at a load average of 100 to 400 the CPU time of
`pawl-bench` varied by more than any one change (7.5 to 9.6 ms). So each operation was timed alone, interleaved with its old form. Each figure is the range of three runs, each the minimum of 300 calls, or of 3 for the searches.

| Operation | Before | After | Per checkpoint |
|---|---|---|---|
| Verify 201 signers with one Miller loop for both pairings; blst's `verify` runs two | 1.29 to 1.38 ms | 1.21 to 1.31 ms | 4 times on a signer, once on another node |
| The same, with the signer's own vote in place of the hash to G2 | 1.21 to 1.31 ms | 1.04 to 1.12 ms | 3 times on a signer |
| Decompress 201 shares after the last one arrives; now in groups of 16 while they arrive | 6.2 ms | 0.5 ms at most (computed) | 3 times on the critical path; the total CPU is the same |
| Find 1 invalid share of 300 | 41 to 73 ms | 37 to 55 ms | |
| Find 10 | 179 to 283 ms | 86 to 137 ms | |
| Find 99 | 726 to 1,708 ms | 282 to 453 ms | |

Four verifications and three signatures add up to 5.4 ms instead of 6.3. On a quieter machine, three simultaneous runs of `pawl-bench` with 40 voters gave 6.9, 7.6 and 8.7 ms per round before,
6.5, 6.6 and 9.7 ms with one Miller loop, and 6.3, 6.6 and 8.1 ms with the own vote as well.

**The own vote as the hash.** A signer verifies a quorum for the message that it has just signed, and so hashed it twice. A cache of the point needs unsafe calls into blst and state that the secret key
shares with the verifier. But `e(keys, H) = e(g, sum)` holds exactly when `e(keys, own vote) = e(own key, sum)` does, and that needs neither.

**One pairing per split.** The error of a set of shares in the target group is the product of its halves' errors, so only the first half needs a pairing. Each share is also parsed only once.

| Rejected | Why |
|---|---|
| Trying the signers of the parent certificate first | The attacker of `signer-faults` draws its behavior per height, so a quarter of its seats are in that certificate and half of those send a bad share next. A real one would do the same on purpose. From reading; not built. |
| Subtracting the 99 absent keys from a cached total | The sum takes 68 µs for 201 keys and 37 µs for 99: 3% of a verification, for a cache per committee. |
| `Status` every 20 s on signer links, not 10 s | A signer sends and receives 60 of these a second, against 12 messages of agreement. But rule R5 would then notice a partition 10 s later, and one pair of runs on the overloaded machine showed no gain (10.4 and 10.2 ms/s without voting). |
| Skipping a prepare quorum once a commit quorum is known | One collector sends both on one link, in order. Not built. |

No share past the quorum was being decompressed, no subgroup was checked twice, and a collector verifies its own sum only once, in place of the shares.

## Resuming after half of the signers return

`cargo run --release -p pawl-sim --example resume_figures -- 60 24 60` has four sites and no CPU time. The first checkpoint follows the restart after 1.3 s on average, and 1.9 s in the worst of
24 seeds. That includes the start-up queries, the dial grace, redials and any round change, so the timers do not explain 5 s.

On processes (150 signers, 840 missed blocks, a loaded machine that gave the network 6.5 cores) it took 12.3 s. The cores were busy throughout, and each of the three votes took 2 to 3 s. Of the 66 s of CPU time,
Ed25519 had 17%, TLS 11%, SQLite 9%, the DAG, ledger and sync 10%, the allocator and copies 15%, the kernel 19% and BLS 4%. The wait is thus the catch-up and the handshakes of many processes on
shared cores: about 0.3 s of CPU time per returning signer beyond that of the others.

With 300 signers on 20 shared cores and 30 s of absence, commit 0e34cfe took 7.8 and 2.9 s, and commit 3d9aba4 took 5.8 and 3.6 s. They used 116 and 107 s of CPU time in the 8 s around the restart,
against 100 and 80 s. That compares all changes between the two commits, and does not show that the 5 s target is met.

| Option | Outcome |
|---|---|
| A stalled signer signed its timeout again for every new link and retransmission | Signed once: 0.4 ms for each of 150 links (computed). |
| A lagging signer held an offer of each member's tip, and compared all with all at each input | Rule S4 limits them, and unused entries are dropped. With 300 signers, the scheduler's share of the CPU time after the restart fell from up to 6.2% to 0.2%. The first certificate did not measurably change: 4.0 s before and after, as the mean of 7 simultaneous pairs of runs with 150 signers (1.8 to 7.5 s; 1.3 to 6.7 s). Single runs with 300 took 2.1 and 5.8 s before, and 17.1, 6.1 and 12.3 s after; the two slowest got 7 cores and the others 11 to 13. |
| Dial without the 1 s grace after a start | Not built. Two returning signers would both dial, which adds a third to the handshakes that are the bottleneck. |
| Postpone the catch-up until the first certificate | Not built. It would meet the number on shared cores. On separate machines it gains 0.3 s for a few blocks, and delays every deposit of the outage by 1.3 s. |
| Import a response in slices, between votes | Not built. It helps only with a strict priority for votes in the event loop. |
