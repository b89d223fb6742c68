# The chain store on SQLite

> Replaced by [The chain store: a log with sorted runs](chain-store.md).

[chain-store.md](chain-store.md) records what replaced this design.

Figures are from `store_benchmark` (in `pawl-storage/examples`) and from real processes, on a shared 32-vCPU virtual
machine at a load average of 25 to 200. Elapsed times there vary fourfold between runs, so the comparisons use CPU time and bytes
written. Each row is one run; the variants ran side by side.

## Problem

Two workloads pull in different directions. An ordinary node writes a dozen rows a second and syncs at each checkpoint, and
2,000 of them share a disk. A busy node inserts 6,000 random keys a second into an index of 10 million.

## First version: one open transaction (203c3d0)

Batches go into one transaction, which commits after a second or at a sync. A sync is a commit and one `fdatasync` of the
write-ahead log, through a second handle, because `PRAGMA synchronous` cannot change inside a transaction. Exclusive locking mode
removes the lock system calls. Tables have a rowid and a unique index; `WITHOUT ROWID` was not tried, since values reach 2 MiB and
would sit in the tree that is searched. The first error poisons the store, so half a batch is never committed.

Its cost is a page per row: each random key is read, written to the log, read again and written to the database.

## Second version: a write buffer with its own log

A batch appends one row to a log table and updates a map. Every 30 s or 64 MiB the map is frozen, and later batches move it to the
tables in key order, a piece each. Per checkpoint:

| Index rows, transfers | Direct | Buffer, boxed keys (aef3897) | Buffer, inline keys (kept) | Inline, 12 MiB limit |
|---|---|---|---|---|
| 10 million, 6,000 | 193 ms, 51 MiB | 81 ms, 19 MiB | 68 ms, 17 MiB | 141 ms, 40 MiB |
| 10,000, 6,000 | 120 ms, 35 MiB | 49 ms, 6.2 MiB | 39 ms, 6.0 MiB | 48 ms, 8.8 MiB |
| 10,000, 11 | 0.63 ms, 157 KiB | 0.36 ms, 21 KiB | 0.30 ms, 21 KiB | 0.38 ms, 40 KiB |
| Random read, first row | 9.5 µs | 14.8 µs | 8.7 µs | 9.6 µs |
| Reopening, first row | 1 ms | 1.1 s | 0.29 s | 0.06 s |
| Peak RSS, first row | 15 MiB | 88 MiB | 88 MiB | 31 MiB |

The benchmark runs faster than real time and starts with an empty buffer, so it flatters the buffer: the 30 s limit seldom applies, and
the last generation is never moved. Mean elapsed time in the first row was 660 ms direct and 190 ms with the buffer, the worst checkpoint
1.7 s and 1.2 s. `journal/node-io.md` has real nodes.

- Boxed keys made reads slower than no buffer at all: a search of 300,000 entries missed the cache at each comparison.
- A 12 MiB limit would keep a syncing node near its usual memory, but loses half the gain on a large index. With the age limit, only
  a node that writes fast holds much, so 64 MiB stays. A node that syncs a long history does reach it.
- A scan moves that table's buffered entries first, instead of merging three sorted sources. The scanned tables have ascending keys, or are small.
- Not tried: sorted runs with Bloom filters. At 10 million rows a generation still has only a few keys per index page, so that is the
  next step if the index limits throughput.

A wrong guess: the benchmark's 1.1 GB of RSS looked like SQLite's statement journal. It was `borsh::to_vec`, which reserves 1 KiB for
each 16-byte value; `Batch::put` now reserves 64 bytes.

## Padding the write-ahead log: rejected (a079839)

A sync of a growing file also writes its metadata. Padding the log with zeros in steps of 256 KiB, together with `fdatasync` for the
guard, cut the disk waits of 1,000 guard saves from 2,859, 2,600 and 3,019 to 2,626, 2,376 and 2,695, and added 15% to the blocks written.
Latency did not change beyond noise, and real nodes wrote 110 KiB/s with it against 79 without. The file system here has no journal; on one that has, it may be worth measuring again.

## The guard

One row, one `fdatasync` per save (1,001 for 1,000 saves, plus 22 for creation and log checkpoints), p50 0.2 to 1.4 ms.

SQLite by itself breaks "corrupt is never missing" in two ways. An empty file is a valid empty database, so the guard is built under a
temporary name and renamed, and a database without the row is corrupt. A damaged or deleted log is silently ignored, which rolls the
guard back; so after each sync the save count is written, unsynced, into the lock file, and a database below that count is corrupt.
Both stores sync at open, because a killed process can leave a commit that is readable and not durable.

No power-loss test was run on either store; the tests copy the files of an open store, which is what a kill leaves.
