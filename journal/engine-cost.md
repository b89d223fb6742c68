# One thread limits the throughput

## Problem

The target was 100,000 transfers a second on 16 nodes in four sites. Signatures are verified on a pool, and the store merges on its own threads. Gossip, the mempool, selection and execution share the engine's thread with the voter.
The target leaves that thread 6.5 µs per transfer. It takes 20 to 40, so **the target was missed**. [Performance](../docs/performance.md#throughput) has the rates that hold.

## Method

Three nodes on one otherwise idle machine with 8 virtual cores, 12,000 uniform transfers a second among a million accounts, 4 blocks/s and a delay of 8 s. The figure is the CPU time of the signer's engine thread per transfer, over 22 s.
Each pair of versions ran three times, alternating. The cores are hyperthreads of shared hosts, on which OpenSSL signs 18,000 times a second; the estimate of 150,000 a second came from a machine 2.4 times as fast.
A machine's speed changed by up to a factor of 2 between pairs, so only figures in one row compare.

| Change | Before, µs | After, µs |
|---|---|---|
| [SipHash instead of foldhash](hash-flooding.md) | 22.9, 22.0, 21.1 | 26.6, 25.9, 15.0 |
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

## What 100,000 would need

No function dominates the profile any more. The target needs the mempool and execution partitioned by sender over several threads, the voter on a thread of its own, and miners that do not repeat each other when blocks are slow. None of these is built.
