# The latest state and the final state in bounded memory

The write-back tables that are chosen here were later replaced; see [transfer-cost.md](transfer-cost.md).

## Problem

The latest state must be small and cheap at the standard load (2,000 to 20,000 unfinalized transfers, 32 MiB for the whole node), and must also
hold 1.1 million transfers at 6,000 a second and 2.9 million in a three-day pause, with a quick restart in each case.

## Options

| Option | Outcome |
|---|---|
| All in memory, with an undo log | Not built. The overlay costs about 300 bytes a transfer (6.5 MiB for the whole ledger at 20,000), so a pause would take about 900 MB, and a restart would execute all of it again. |
| Execute only a window above the checkpoint | Not built. Beyond the window nonces are unknown, so miners would repeat old transfers forever. |
| All in the store | Not built. Every node would write and delete an index row and undo data for each transfer, although it almost never needs them. |
| Write-back tables, flushed as one snapshot beyond 40,000 rows | Chosen. A row that is pruned before a flush never reaches the store, so the standard load, peak included, writes nothing. One code path serves all three cases. |

Undo records are per block, not per epoch, so that an epoch of any size streams. The cost is that a snapshot can end inside an epoch; the
next update undoes the incomplete epoch. Each overlay account names the block that wrote it, and each undo record holds the previous
version. That chain is also the index for "unfinalized transfers to this address", at no extra memory.

A term change alters the final state below the overlay (release, suspension, the term of an unlock). Patching the overlay would be wrong, because a
transfer that was skipped for its balance may now take effect. So the overlay is executed again, but only if stake was released or suspended or the
overlay itself changed stake.

The final state has a write-back buffer too. Receipts describe transfers completely, so a restart replays those after the last flush.

## Measurements

`cargo bench -p pawl-chain --bench ledger`, one thread, real DAG and SQLite, Zipf traffic on 10,000 accounts. Wall time of single runs, on a
32-core machine whose load average was 35 to 190 from other work, so the times are upper bounds and differences under 30% mean nothing.

| Run | Result |
|---|---|
| `steady 11`, `steady 111` | Ledger heap 1.0 MiB and 6.5 MiB. 70 to 75 µs a transfer, of which the Ed25519 check and admission are about 30. |
| `steady 6000 120`, 1.08 million unfinalized | 13,700 transfers/s; 7,900 before the store had its own write buffer. Ledger heap 16 MiB, process 118 MiB, restart 48 ms. The longest commit took 0.9 s. |
| 200-block reorg at 111/s | 36 ms, with 11,100 transfers returned to the mempool. |
| `pause`, 518,400 blocks, 2.85 million transfers | Peak process memory the same in all four quarters: 44 MiB, or 95 MiB with the store's write buffer, which fills because the run compresses time. Restart 6 ms. The cost of a transfer grows from 41 to 57 µs. Catch-up took 128 s, and 265 s before the store's buffer. |
| `sync`, 86,400 checkpoints, 950,400 transfers, no signatures | 24 to 30 s in three runs. In the last: execute 2.3 s, finalize 3.7 s, DAG 7.3 s, commits 12.3 s. The budget was 15 s. |
| Receipts of a checkpoint plus one status query | 3.5 µs with 10,000 deposits, 17 µs with 950,000, 51 µs with 10 million (mean; longest 28 ms). Restart with 10 million: 68 ms. |

The size of the final buffer, at 111 transfers/s for 600 s, on the store with its own write buffer:

| Rows | Bytes written | `finalize` per transfer | Longest `finalize` |
|---|---|---|---|
| 0 | 92 MB | 7.1 µs | 9 ms |
| 1,024 | 85 MB | 6.8 µs | 8 ms |
| 4,096 | 83 MB | 4.0 µs | 20 ms |
| 16,384 | 78 MB | 2.9 µs | 35 ms |

All nodes flush at the same checkpoint, so a long flush is a stall of the whole network; 1,024 stays. The buffer was designed before the store had one,
and now gains little at the tip. It still merges the writes to busy accounts during sync, where it is 64 times larger; that gain was not measured alone.

## Wrong guesses and open points

- A sync took 93 MB, and the first suspect was `borsh::to_vec`, which reserves 1 KiB a value. The figure was the same after that was fixed, because the
  store's write buffer had arrived in between; the two were not separated.
- What is left is one random B-tree page per transfer for the transaction index, and two more while the overlay is on disk. Keeping "mined" and
  "final" in one row would save one of the three. It was not tried.
- A checkpoint's receipts are one list. After a pause at 6,000 a second, 2,048 blocks would have held 6 million, so a checkpoint of several epochs is now
  limited to 65,536 transactions (rule W8), a departure from the starting design. One epoch is not limited: 2,048 full blocks are 28 million receipts,
  above SQLite's limit of 1 GB a value, and about 700 full blocks of distinct effective transfers reach it. Capping the transfers that take effect per epoch
  was rejected, because a censor could use up the cap ahead of the required block. The fix is to store and prove receipts in chunks.
