# Taking transfers off the voter's thread

> Partly replaced by [A saturated node gives each sender a window of nonces](nonce-windows.md).

This continues [engine-cost.md](engine-cost.md). It left admission, the mempool, selection and the latest state on the voter's thread; [state-job.md](state-job.md) moves them.
Unless stated, figures are CPU time of one thread in a test binary, three runs each, on a shared machine with a load average above 100. No capacity was measured on processes.

## Problem

The voter's thread takes 11 to 17 µs per transfer. 150,000 a second leave it 6.7, and it needs a third of that idle. Apart from its signature, a transfer needs 0.9 µs.

## Built

| Change | Measure | Before, µs | After, µs |
|---|---|---|---|
| A job computes a checkpoint's receipts, root and rows | Per receipt, 60,000 from one sender to distinct recipients | 1.36, 1.75, 1.38: the sum of the next two | 0.37, 0.46, 0.31 on the voter's thread, and 0.99, 1.29, 1.07 in the job |
| A sender's queue is a gap buffer | Per transfer, 12,000 returned in front of 108,000 | 164, 172, 169: the vector's insertion alone | 1.76, 1.43, 1.40: the whole recovery |

**The checkpoint's job** owns shared pointers to the blocks' effects, so it needs neither the ledger nor the DAG, and a reorg cannot invalidate it. What remains on the voter's thread is the account cache and the pruning of the latest state.
Before, fork and join already spread part of this work, so the voter's thread gains less CPU time than the first column suggests. It no longer waits for it.

A proposer keeps its pivot block while the job runs. Otherwise, at 10 blocks a second, a newer block could restart the job until the checkpoint is full.

**The gap buffer** answers a profile of one sender with 30,000 transfers a second, in which `memmove` was 42% of the thread.

| Option | Why not |
|---|---|
| `VecDeque` | A reorg returns nonces in ascending order, so each insertion still moves all that have returned before it. |
| `BTreeMap` | It allocates a node for every sender, and loses the indexing by which a lookup takes one step and a search for a gap is binary. |

Insertions that alternate between distant positions still take linear time each.

**Size limits.** Ten blocks of 2 MiB a second hold 138,000 transfers, before duplicates. Version 5 allows 3 MiB, the most that fits the 4 MiB frame with 1 MiB to spare, and checkpoints of 262,144.
The defaults are unchanged, since the inclusion rules' figures were measured with them. At 1.3 copies per transfer, 3 MiB give 160,000 a second (calculated). That is little margin, so the target probably also needs more blocks a second or a larger frame.

A reviewer (a model) found that the spare 1 MiB was already in use: a response appends a body to up to 1 MiB of others. It now ends before a body that would exceed the frame.

One run on processes checked the three changes together: 5 nodes in 4 sites on 7 shared cores, a debug build, the largest limits, 15,000 offered a second for 30 s. All 453,000 transfers became final, with a p99 wait of 3.7 s. It compares nothing.

## Capacity fell

The capacity benchmark on an idle machine with 32 cores: five nodes in four sites, offered 100,000 skewed transfers a second, on processes. The builds alternated.
647f1413 has the changes above, the [queue of missing data](fetch-queue.md), rule S19 and the new load generator.

| Build | Final per second | Longest gap, s | A node's µs per final transfer | Clients' µs |
|---|---|---|---|---|
| 635643d5 | 48,121; 59,540; 59,311 | 6.7; 4.4; 2.4 | 33 to 45 | 86 to 116 |
| 647f1413 | 45,678; 52,185; 50,148 | 2.2; 2.7; 2.4 | 38 to 47 | 15 to 16 |

The median fell by 15%, and no run isolates the cause. Nodes accept 80,000 to 98,000 a second in both builds, and the voter's thread is 60 to 80% busy. So much of its time goes to transfers that do not become final in the run.
Candidates: the queue's extra 1 µs per transfer, S19's estimate of the rate, and a generator that now keeps more requests in flight.

## Designed, not built

The ledger and the mempool become one value that moves into a job, one at a time, and returns with the results. The DAG stays on the voter's thread.

- **Plans instead of a shared DAG.** Between two jobs, the engine resolves per block what the next one needs: the fork point, the epochs with their quotas, and handles of the bodies. A lock would let the DAG change during an update, which the simulator cannot reproduce. A snapshot of the store waits for queued writes.
- **A job** updates the latest state, admits the queued batches and selects a due block, up to about 20 ms. Less than 0.5 ms runs inline, so an idle node is unchanged.
- **A blocking getter** runs or joins the job. Snapshots, defense, tests and the adversary then need no change.
- **Exact lookups** are answered when the value returns at the tip. If the tip has moved, the next job only updates, and no block is stored meanwhile.
- **Bodies are discarded and pruned** only between jobs.
- **The inclusion monitor** needs a way to wait: a failed attempt clears its selected block.

Two further stalls were found by reading. `create_template` scans a table, and so waits for a checkpoint's batch in the store's write queue. The heap policy gives huge pages only to the main thread's arena, which a job would lose.

## Overload is open

A flood of 1,000 senders that continue after a refusal, at three times the capacity, leaves 33% of the capacity final (processes, `scenarios/capacity-flood.toml`). Of what nodes accept, 65% is blocked behind a refused nonce.
Blocked transfers count as backlog only in congestion (S17), so saturation alone (S11) does not limit them. [Flow control](flow-control.md) has the cost of counting them always. Not tried: verifying them only while no ready transfer waits.

## Batches in consensus

Undecided. It needs a profile after the mempool has its own thread. The earlier profile puts that thread at about 5 µs per transfer, which would leave little margin at 150,000 a second (extrapolated).
