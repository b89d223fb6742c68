# One thread limits the throughput

## Problem

The target was 100,000 transfers a second on 16 nodes in four sites. Signatures are verified on a pool, and the store merges on its own threads. Gossip, the mempool, selection and execution share the engine's thread with the voter.
The target leaves that thread 6.5 µs per transfer. It took 20 to 40 after the first round of changes, and takes 11 to 20 after [the second](#second-round-the-engines-thread), so **the target is missed**.
[The figures before 0.4.0](figures-before-0.4.0.md#sixteen-machines) have the rates that held. The next three sections describe the first round, which also measured the three rows at 4 blocks/s there.

## Method

Three nodes on one otherwise idle machine with 8 virtual cores, 12,000 uniform transfers a second among a million accounts, 4 blocks/s and a delay of 8 s. The figure is the CPU time of the signer's engine thread per transfer, over 22 s.
Each pair of versions ran three times, alternating. The cores are hyperthreads of shared hosts, on which OpenSSL signs 18,000 times a second; the estimate of 150,000 a second came from a machine 2.4 times as fast.
A machine's speed changed by up to a factor of 2 between pairs, so only figures in one row compare.

| Change | Before, µs | After, µs |
|---|---|---|
| [SipHash instead of foldhash](bugs/hash-flooding.md) | 22.9, 22.0, 21.1 | 26.6, 25.9, 15.0 |
| Selection and the inclusion rules scan the mempool without a pointer per sender | 31.8, 28.0, 27.5 | 28.9, 23.8, 27.4 |
| `ProbeTable` alone: open addressing instead of the standard table, with lookups that are prefetched in batches | 48.7, 40.7, 42.2 | 38.3, 28.8, 28.6 |
| One row of the client queue per submission; selection executes only uncertain transfers; `siphasher` | 44.1, 36.7, 44.7 | 39.4, 28.6, 27.5 |
| Other threads fill the account cache; the checkpoint limit counts segments first | 28.1, 24.1, 24.6 | 24.7, 26.0, 20.0 |
| Huge pages for the heap, by `GLIBC_TUNABLES`; uneven, and not adopted | 34.0, 29.2, 28.1 | 33.2, 26.5, 20.0 |

The last two changes that were kept are bundles, whose parts were not measured alone. The gain of the last is within the noise at a million accounts; it keeps the load of 10 million off the thread.
With skewed traffic the result is 25 to 29 µs, of 58 to 65 µs on all threads. Its profile is flat.

## Past saturation

Three nodes on a machine each, 2 million accounts, a delay of 15 to 20 s, one run each.

| Version | Offered per second | Final per second |
|---|---|---|
| At the start; selection took 48% of the thread and the inclusion rules 22% | 60,000 | 1,000 to 2,000 |
| With the faster scan; reorgs reached 47 blocks | 50,000 | 22,700, then 5,000 |
| With bodies verified on all threads, the request window, and the capacity from executed transactions | 60,000 | 21,000, steady |
| The same | 35,000 | 20,500 to 27,400 |

## Sixteen nodes in four sites

The same short runs. Seven nodes finalized 21,600 of 25,000 a second.

| Attempt | Offered per second | Blocks/s | Final per second | Copies of a transfer |
|---|---|---|---|---|
| Skewed | 25,000 | 4 | 14,500 | 2.5 |
| Uniform | 20,000 | 4 | 9,800 | |
| Smaller blocks | 32,000 | 8 | 12,000 | |
| At a high rate, a minimum age of 0.7 s and a random order in crowded shards | 32,000 | 10 | 15,500 | 2 |
| A minimum age of 1 s, twice the shards, and a slower widening of a miner's share | 32,000 | 10 | 14,700 | 2.2 |

The last two were not kept: each is one run, changed the block rate too, and delays every transfer. In the last, the engine had time to spare, and the busiest sender's nonce gaps set the rate.

- **A full block takes 0.6 to 1 s to reach all miners,** so they repeat each other's transfers, and reorgs among siblings execute blocks again. Both cost engine time, which slows the blocks further.
- **A height takes 1.5 to 2.3 s on a saturated signer,** and a checkpoint holds 65,536 transactions by default.
- **A burst is admitted before the queue delay rises.** Over 300,000 transfers were then pending, and the first blocks caused deep reorgs.

After the first round, 16 nodes with 8 cores each held 10,000 a second for 10 minutes, with a p99 wait of 5.1 s, 88 µs per transfer and 1.3 GiB.

## Second round: the engine's thread

    scripts/measure_engine_cost.py PAWL run --set groups.relays.count=8 --set traffic.background.transfers_per_s=14000 --set chain.account_count=500000

The machine had a load average of 70 to 100, so the versions ran **side by side in one network**, on 8 cores. An experimental build switched one change off per relay, and slept for 20 µs per signature instead of verifying it.
The assignment rotated between three runs. The figures are µs of the engine's thread per transfer. Relays that should be equal differed by up to 2.4 µs, so the gains below 1 µs rest on their sign in all three runs.

| Change | Without it | With it |
|---|---|---|
| Keep freed memory, in huge pages (a4521c2) | 16.7, 17.3, 15.4 | 14.4, 16.4, 13.9 |
| Write large batches on another thread (761a364) | 16.1, 17.5, 16.0 | 14.4, 16.4, 13.9 |
| Build receipts from the effects in memory (43c5707) | 15.2, 16.7, 14.7 | 14.4, 16.4, 13.9 |
| Delete final rows of the client queue without hashing (299751f) | 15.1, 16.8, 16.0 | 14.4, 16.4, 13.9 |
| Fork and join (221808d) | 17.7, 16.8, 16.4 | 14.4, 16.4, 13.9 |
| The same, in time of the event loop, with its waits | 22.9, 24.8, 23.3 | 19.8, 25.6, 20.2 |
| Hash each key once (eeb3113); builds of the commit and its parent, two relays each | 22.1, 22.2, 21.9 | 20.6, 18.8, 19.0 |

Four changes showed nothing in that setting, and were measured again where they should matter:

| Change | Setting and measure | Without it | With it | Kept |
|---|---|---|---|---|
| Batched short ids (eaea450) | Four sites, 20,000/s; µs in gossip, fetching and block sync | 3.48, 3.39, 3.13 | 3.05, 2.93, 2.49 | Yes |
| The account cache in huge pages (902b537) | 4 million accounts; µs in execution, admission and checkpoints | 3.52, 3.77, 3.25 | 3.24, 3.95, 2.97 | Yes; it gained in five of six pairs of nodes |
| No update of the latest state after a checkpoint (80ca507) | Four sites, 18,000/s; executions per transfer | 1.77, 1.53, 1.53 | 1.90, 1.57, 1.77 | No gain; **reverted** |
| Inline verification within 2% of the time (522c068) | Real signatures, 5,000/s; µs | 26.2, 25.4, 25.2 | 26.1, 25.8, 24.5 | **Reverted** |

The last gained nothing at 2,000 and 10,000 a second either.

## Second round: blocks that outrun gossip

With these changes 16 nodes no longer stopped at 10,000. Counters showed what did limit them: a block took 0.3 to 0.8 s to be stored, although the mean one-way latency is 55 ms.
A miner took transfers that had just arrived, and gossip by announcement and request needs 0.5 to 1 s. So each hop requested and verified a part of the body, and the block's children waited for that.
Slow blocks are concurrent, concurrent blocks repeat transfers and undo each other, and that work slows the blocks again.

Sixteen nodes on one idle machine with 32 cores, four emulated sites, 10 blocks/s, 500,000 accounts, an 8 s delay, 30 s of traffic and emulated signatures. One run each, before miners had ranges of senders.
*Age* is a minimum age of 0.4 s, to which the marks of that build added up to 1 s. *Lazy* also updates the latest state less often, and keeps the hash rate of a busy miner.

| Offered per second | Version | Block lag, ms | Copies | Executions | Engine, µs | Wait p99, s |
|---|---|---:|---:|---:|---:|---:|
| 30,000, skewed | Before | 309 | 1.43 | 2.08 | 15.2 | 4.7 |
| | Age, lazy | 95 | 1.15 | 1.25 | 12.0 | 4.3 |
| 40,000, uniform | Before | 586 | 1.72 | 2.63 | 16.6 | 8.4 |
| | Age | 218 | 1.26 | 1.82 | 12.7 | 5.1 |
| | Age, lazy | 192 | 1.27 | 1.43 | 12.6 | 5.0 |
| 50,000, skewed | Age, lazy | 202 | 1.22 | 1.37 | 11.4 | 5.2 |
| | The same; entry nodes push any batch, and 16 partial requests per pass | 215 | 1.25 | 1.30 | 11.3 | 6.1 |
| 50,000, uniform | Age, lazy | 298 | 1.36 | 1.59 | 13.4 | 11.4 |
| 60,000, uniform | Age of 0.8 s, lazy | 1,386 | 2.2 | 4.01 | 21.1 | Not credited |
| | Age, lazy, pushes and partial requests | 2,651 | 1.35 | 2.73 | 17.7 | Not credited |

**Kept: a minimum age of 0.6 s from 4,000 transfers a second.** Alone, with exact marks and miners' ranges, on 12 nodes at 15,000 a second and 8 cores of the busy machine, alternating:

| Measure | Without it | With it |
|---|---|---|
| Block lag, ms | 368, 367, 289 | 443, 96, 118 |
| Engine, µs | 17.9, 19.5, 18.4 | 15.4, 15.9, 16.4 |
| Wait p99, s | 4.8, 4.2, 3.7 | 7.1, 3.3, 3.5 |

In the first run with it, nodes were saturated for a while and refused 24,000 transfers. Copies stayed at 1.4 to 1.7 in both columns, because the ranges aim at 1.5. A lower aim at such rates was not tried.
The age adds 0.6 s to every wait where gossip is faster, as within one site.

- **No gain alone: a large mined block is not executed at once.** Side by side, executions per transfer were 1.89, 1.64 and 1.62 without it, and 1.90, 1.57 and 1.77 with it. It was reverted.
- **Kept: a busy miner's next block is drawn from when the last was due.** Drawn from when it was handled, a saturated miner found 5.7 blocks a second instead of 10. It corrects the model of mining, and only a unit test measures it alone.
- **Not kept:** pushing all of an entry node's transfers, more partial requests, and a latest state of up to 1 s. None showed a gain beyond the noise.
- **Not built:** executing only blocks that have been on the pivot chain for 1 s. The inclusion monitor and selection need the tip, so by estimate it saves what it costs.

**Past the capacity, throughput falls.** Offered 60,000, the 16 nodes finalized 31,000 to 33,000 and had not drained 20 s after the traffic. They counted as saturated in only a tenth of their ticks, since S11 divides the delay by a factor that grows with the rate.
On 5 nodes of the busy machine, offered 75,000, two other signals changed nothing: 29,900 a second as it is, 29,200 with a quarter of the blocks' spread time as a floor of the delay, and 29,400 with a third of that factor. One run each. It is open.

## Sixteen machines, and the node that stays behind

The release build of 3dd161f0 on 16 machines with 4 cores each, with delays between four sites, 10 million accounts, a 180 s delay and skewed traffic.

| Offered per second | Result |
|---:|---|
| 35,000 | All nodes kept up for 2 minutes, busy for 45 to 70% of the first. After 10 s at 55,000 a second, seven fell behind by 40 to 200 heights and stayed there. Stopped after 270 s. |
| 25,000 | All 7,530,000 transfers were credited, with a p99 wait of 7.8 s. One relay fell behind in the first 100 s and never caught up, which fails the check of P6. |

The short runs above had hidden this, since none made a node fall behind. The cause is the download: a response ends with the body that exceeds 1 MiB, also if it holds only short ids.
So a node fetches 25,000 to 50,000 transactions a second across sites, and the bodies carry 1.5 copies of each transfer. Its mempool fills meanwhile, which slows it further.

One attempt, **not kept**: the longest download of a busy chain gets four further requests at a time, for one body each.
It is in the history as "Request bodies ahead of a download that trails a busy chain", followed by its revert.
Five nodes in four emulated sites at 38,000 a second, with one relay paused for 10 s, alternating. The figure is the number of blocks that it lacks 27 s later; it resumes 45 to 75 behind.

| Without it | With it |
|---|---|
| 14, 108, 81 | The relay panicked, 0, 20 |

The panic's log was overwritten before it was read, so it is not known whether the change caused it. In one run without the change, 35,096 transfers were not final 16 s after the traffic ended.

## 25,000 a second at 2 blocks/s

Two blocks hold 27,776 transfers, so the load is 90%, and blocks are a Poisson process. A model of the ideal queue has no copies, no latency and arrival order, with the generator's bursts. Over 200 runs of 10 minutes:

| Blocks/s | Offered per second | Wait p99, median run | Runs within 10 s |
|---:|---:|---:|---:|
| 2 | 25,000 | 11.7 s | 26% |
| 2 | 22,000 | 7.6 s | 86% |
| 2 | 20,000 | 6.1 s | 97% |
| 3 | 25,000 | 3.6 s | 100% |

So the rate can be met, and the wait only by luck. Three nodes on 8 cores of the busy machine, 75 s of traffic, emulated signatures, one run each; the blocks' luck differs between them.

| Attempt | Traffic | Blocks/s found | Wait p99, s | Refused at first | Engine, µs |
|---|---|---:|---:|---:|---:|
| The changes above | Skewed | 2.02 | 25.2 | 19,306 | 10.8 |
| The same, with miners' ranges | Uniform | 2.39 | 12.1 | 14,208 | 9.1 |
| A mempool of 512 MiB | Skewed | 2.10 | 12.6 | 0 | 8.3 |
| That, and arrival order instead of rank | Skewed | 1.81 | 7.2 | 0 | 8.7 |

Rank puts the whole backlog on the busiest senders. Arrival order was not kept, because rank is what lets a deposit pass a flood, and the inclusion rules assume it.
The larger mempool avoids the overflow table, which cost about 5 µs per transfer in the long run below. It was not kept: alone it does not meet the wait, and it multiplies the memory that a flood can hold.

The full-size run had three nodes and the clients on one machine with 8 cores, and a build with counters. It finalized 25,500 a second from second 185 to 600, where the first round finalized 21,600.
Deposits of the first 7 minutes waited 2.0 s at the median and 81 s at p99. All 15,060,000 transfers were accepted, but the machine's 24 GB of disk filled at second 653, with 11,972,675 credited. A uniform run of 8 minutes on the same machine, with the release build, had accepted 7.1 of 7.6 million transfers after 302 s. It filled the disk too, and has no report.

## What 100,000 would need

At 50,000 skewed transfers a second the engine's 11.4 µs divide as follows. No function dominates.

| Part | µs |
|---|---:|
| Admission, before and after the signature | 2.4 |
| Frames: encoding, TLS, decoding and hashing | 1.9 |
| Gossip of short ids | 1.6 |
| Rebuilding and storing blocks | 2.2 |
| Execution, reorgs and selection | 1.8 |
| Checkpoints, the inclusion monitor and the rest | 1.5 |

The thread must be idle for about a third of the time to absorb bursts. So the target needs frames and gossip on one thread, the mempool partitioned by sender on others, and the voter on its own. None of these is built.
