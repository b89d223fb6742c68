# Recovery of displaced bodies in slices

`Mempool::update` returned all transactions of a reorg to the mempool in one call, and votes waited for it.
It also recovered a body once for each block that repeats it, which the `fan_out` miner exploits.

## Decision

- Blocks to recover are queued, one per transactions root. A slice takes whole bodies until it has 2,048 transactions.
- While the queue is not empty, the chain's timers only continue it. No block is stored or discarded, so no peer can prolong it.
- Ticks, status reports and peers' transactions run at most one slice. A query, a client's submission, mining and the inclusion monitor
  complete the recovery first, so none of them reads an incomplete mempool.

## Measurements

One run each, in the test profile with the memory store, at a load average of 30 to 50.

| | One call | Slices |
|---|---|---|
| 600,000 displaced transfers in 200 blocks: longest call | 5.7 s | 0.36 s, the first, which also undoes the blocks |
| Median call | | 43 ms |
| All calls | 5.7 s | 7.8 s |

`attack_figures miners=fan_out_4000 seeds=1 seconds=300 delay=60` took 306 CPU-seconds before and 174 after, with equal waits.
That gain needs equal bodies, so a miner that varies them removes it.

## Open

- The monitor still updates the latest state and the mempool inside a voter step. In a profile of the first 7 s of that run,
  63% of CPU time was below the monitor's call, and 44% in `Ledger::update_latest`, which is not sliced.
- Two ways to remove that call were not built. With an incomplete mempool, the tracker would suspend entries that are in fact excluded.
  Skipping the monitor's update during a recovery would let a miner with frequent reorgs suppress the evidence against it.
