# A busy pruning node's memory grows, and it is no leak

A pruned run of 140 s [grew by 50 MiB every 30 s](../nonce-windows.md#results). This repeats it for longer, on processes: `scenarios/capacity-hour.toml` with one signer and the exchange's node, a delay of 8 s,
terms of 40 checkpoints, a retention of 15 s, and 20,000 transfers a second without the peaks. A preloaded thread read glibc's `mallinfo2` every 10 s. All 36 million transfers became final, with a p99 wait of 1.8 s.

| MiB | Minute 5 | 10 | 15 | 20 | 25 | 30 |
|---|---:|---:|---:|---:|---:|---:|
| Resident heap of the signer | 818 | 879 | 906 | 939 | 944 | 949 |
| Resident heap of the exchange's node | 949 | 1,051 | 1,145 | 1,169 | 1,259 | 1,305 |

**Allocated memory stayed between 271 and 355 MiB** on both nodes from the second minute on, and ended at 314 and 329. The disk was flat. A run of 15 minutes, without that thread, ended at 1,009 and 1,137 MiB.

The rest is free memory in the threads' arenas, each of which stays at its own peak. A busy node [keeps it on purpose](../engine-cost.md), and returns it a minute after the load ends.
The signer levels off. **The exchange's node had not by minute 30:** it grew by 160 MiB in the last 15 minutes, against the scenario's limit of 500 in 30. A trim while the node is busy would split its huge pages, and is not tried.
