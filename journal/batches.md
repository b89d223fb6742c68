# Batches on the wire: built, and worse under overload

**This is not in the main branch.** It is the commit "Relay transactions in batches, and rebuild blocks from them" on the branch `links`.
It would replace the short ids of [transaction-gossip.md](transaction-gossip.md) in the [queue of missing data](fetch-queue.md). Blocks and consensus keep their formats.
The machine was shared, at a load average of 70 to 205 on 32 cores, so waits on processes say little.

## Problem

Each transfer was announced, requested, looked up and rebuilt by its short id on every link, on the thread that votes. Frames, gossip and rebuilding blocks were half of that thread ([engine-cost.md](engine-cost.md#what-100000-would-need)).
Block sync also read the mempool, which kept the mempool on that thread.

## Invariant

For gossip and block sync, that thread does work per batch, and a batch is verified once per node. A layout is only a hint, so a block can always be fetched without its batches. That commit's rules S3 and S4 have the terms.

## Decisions

| Question | Chosen | Rejected, by reasoning and not by measurement |
|---|---|---|
| How does a miner know a transaction's batch? | The transaction has a weak pointer to its newest batch. | A field in the mempool, which every path into it would have to carry. An index by hash, which is work per transfer again. |
| What is verified? | The whole batch, with no state. | Only what the mempool would admit. A block may need the rest, so each batch would need a bitmap of verdicts. |
| What is relayed? | The batch if a quarter of it is new, and otherwise a new batch of that part. | Always the batch: one new transfer would carry 1,023 refused ones through the network. Always a new one: every hop would rename it. Nothing: an attacker could hide a deposit in junk. |
| How is a body named? | Ranges of 4 bytes. | Bitmaps, which cannot state the order that rank and nonces require. |
| The size of an id | 8 bytes, as before. A lone deposit takes 14 bytes of a layout instead of 8, and 8 more in a push. | 32 bytes. A collision only affects the attacker's own batches, and costs a whole body. |

The price: a refused transaction of a peer now costs its signature, which its sender is charged for. A whole body is verified in full, also where the mempool has its transactions.

## What failed

- **Whole bodies whenever the missing batches had twice the body's size.** At 20 blocks a second, a small block takes a few transfers from many batches that gossip brings anyway.
  After the 15-fold burst in the simulator, the p99 wait was still 12.7 s at the end. With 2,048 transactions of slack it is below 5 s, and a node receives 1.05 copies of each transfer.
- **Only trusted links' batches overtook gossip in verification.** The blocks of a fast miner without stake then waited on slow signers, and one seed of three had 9 refused forks. A link that has delivered a live block now counts too.
- **Each rebroadcast offered held batches to the mempool again.** In that run, batches without a new transfer had 196,000 transactions, against 623,000 verified. A batch that the mempool has added whole now waits 15 s.

## Results

Measured on processes with debug builds: three nodes in three sites on 6 cores, 30,000 skewed transfers a second for 24 s. The figure is the engine's thread in µs per offered transfer. Each row is one run.

| Build | Load average | Relay | Mining signers | Wait p99, s |
|---|---:|---:|---:|---:|
| Before the queue | 119 | 9.7 | 11.7, 11.7 | 4.4 |
| The queue, with short ids | 74 | 10.7 | 12.7, 12.7 | 2.7 |
| Batches | 104 | 7.0 | 10.0, 9.7 | 3.1 |
| Batches | 149 | 7.0 | 9.3, 9.7 | 5.9 |
| Batches | 205 | 8.3 | 11.3, 12.0 | 12.1 |

So batches save about 3 µs of that thread, and the queue alone had cost 1. The last two runs also refused 1% and 3% of the transfers at first; no earlier build ran at that load. All threads together took 37 to 45 µs in every build.

**The milestone of 100,000 a second is not shown.** It leaves the thread 6.5 µs, and the roofline without signatures is 0.9. What remains there is admission, storing, selection and execution. Nothing was measured on an idle machine.

## Why it is not kept yet

Under overload it loses throughput, and it reopens two bugs. These are from the simulator. The *slack* is how many transactions the missing batches may have beyond twice the body, before the body is fetched whole.

| Case | Short ids | Slack 512 | Slack 2,048 |
|---|---|---|---|
| Full links: final per second | 1,368 to 2,456 | 634 to 1,508 | Not run |
| The same: seeds with a gap of over 8 s | 0 of 8 | **3 of 8** | Not run |
| A 70% miner and slow signers: final per second | 1,511 to 1,746 | 1,178 to 1,426 | 1,199 to 1,415 |
| The same: seeds with refused forks or a reorg of 10 blocks | 0 of 6 | 0 of 6 | **2 of 8** |
| The same: transfers received by all nodes | 274,000 to 280,000 | 297,000 to 320,000 | 269,000 to 296,000 |

After the 15-fold burst, waits were normal from second 53 in one seed, against the 48 to 50 of [flow-control.md](flow-control.md).

**Wrong guess: a block's missing transfers are concentrated in few batches.** That holds while gossip keeps up. In a backlog, a miner selects by rank and by sender across all batches, so a block takes a little of each.
The receiver then fetches the whole batches, which delays the block, or the whole body, whose transfers gossip repeats later. Short ids fetch exactly what is missing, once. This explanation fits the counts above, and was not traced.

Two remedies are untried:

- A miner leaves out the batches that its members have not announced. A block then needs no download, as with the minimum age of S11, but measured instead of fixed.
- A receiver requests only the body's ranges of the missing batches, and remembers which transfers it has verified.

Also open: a whole body is still loaded and encoded on the serving node's engine thread, and a rebroadcast still reads the mempool there. Catching up at 70% of the capacity, and a lone deposit on 2,000 nodes, are not measured.
