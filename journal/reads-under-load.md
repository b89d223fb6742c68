# Proofs, pages and crediting under load

**Targets.** At 100,000 transfers a second, a proof or a page takes 20 ms at p99, and the verified stream and `pawl deposits --all-addresses` keep up from 25 ms away.

## Proofs and pages

Three nodes on 8-core machines, 25,000 transfers a second, and checkpoints of 13,000 to 28,000 receipts at the median. A client on the exchange node's machine asked for random final deposits
for 35 s, about 500 calls of each method. Every run passed the promise checkers. The first two rows alternated; the third followed them on the same machines.

| Version | Proof p50, ms | Proof p99, ms | Page p50, ms | Page p99, ms |
|---|---|---|---|---|
| One row per checkpoint, and a cache of 131,072 receipts (56faba3) | 34, 35, 66 | 376, 405, 527 | 41, 42, 78 | 427, 436, 473 |
| Chunks, and a kept view until the next checkpoint (5fe3453) | 3.4, 3.5, 3.5 | 67, 34, 53 | 5.3, 5.4, 5.5 | 68, 35, 43 |
| Also a kept view after it, and a write lock that yields (38f6635) | 2.8, 2.8, 2.8 | 6.6, 8.1, 9.2 | 5.7, 5.4, 5.4 | 13.6, 13.1, 13.8 |

The two changes within each row were not measured apart. A call of an unknown method took 1.5 ms at p50 and 4 to 13 ms at p99.
The scenario runner's own samples cross a tunnel from the machine that generates the load, just as the stream downloads a checkpoint. In the last row their p99, which is the slowest of about 90, was 14 to 69 ms for a proof and 33 to 62 ms for a page.

**Chunks.** A proof decoded and hashed its whole checkpoint, and at this rate the cache held 5 s of history. A larger cache only moves that limit. A chunk of 1,024 receipts is a subtree of the Merkle tree,
so its root is a by-product of `receipts_root`, and storing the roots adds no hashing to the event loop. The cache is deleted. A checkpoint of an earlier release is one chunk of any length, and is now hashed for each page.

**The kept view.** Each read asked the event loop for a snapshot, which waits for the current turn. A proof is true forever, so any snapshot that has it will do. The first version dropped the view at each checkpoint,
to keep a page as new as `pawl_getTransaction`. But the turn after a checkpoint is the longest, so the p99 stayed there. Now only a short page needs the newest view, and an empty one a new view.

**The write lock.** A checkpoint is one batch, which held the memtable's lock for all its rows. Readers already ignore rows above their offset, so the writer now publishes that offset at the end, and yields every 1,024 rows.

## The stream and the service

`cargo bench -p pawl-deposits --bench throughput`, a million transfers, three alternating runs on an idle machine, in transfers a second.

| Change | Before | After |
|---|---|---|
| Stream: eight pages in flight, and the next checkpoint during the caller's work | 96,000 to 100,000 | 403,000 to 412,000 |
| SQLite: that, and a page cache that holds a transaction | 27,000 to 31,000 | 68,000 to 77,000 |
| PostgreSQL: no indexes | 19,000 to 21,000 | 53,000 to 59,000 |
| PostgreSQL without indexes: `COPY` instead of `INSERT ... RETURNING` | 56,000 to 59,000 | 75,000 to 106,000 |
| The same with `max_wal_size = 8GB` and `shared_buffers = 4GB`, not alternating | | 98,000 to 112,000 |

Indexes on random keys cost a page write per row. With them, SQLite had not credited 10 million transfers after 280 s; without them it took 50 s.
PostgreSQL misses the target narrowly after those three attempts. Several connections would need another way to commit rows and cursor together.

Four further attempts kept the indexes, on a busy machine, alternating. None reaches 100,000 a second, and none was kept.

| Attempt | Before | After |
|---|---|---|
| SQLite, a million transfers: pages of 16 KiB, which only a new file can get | 34,000, 28,000, 44,000 | 47,000, 42,000, 59,000 |
| A checkpoint of the log every 262,144 pages | The same | 36,000, 36,000, 47,000 |
| A memory-mapped file | The same | 30,000, 38,000, 46,000 |
| PostgreSQL, 500,000 transfers: `COPY`, which cannot skip a row that exists | 32,000, 25,000, 30,000 | 37,000, 45,000, 36,000 |

The larger pages gain a third. Their cost for small transactions and for large tables was not measured.
With the defaults, 2 cores and a live network at 35,000 a second, SQLite kept up for a million credits, and then wrote 19,000 a second for 40 s, while that network was overloaded.

## The start with 10 million credits

SQLite credited after 0.03 to 0.08 s. PostgreSQL took 2.1 to 3.9 s, although the rows are counted in the background. The cause was `count(*) WHERE id > last_id` in each transaction:
on a table without statistics, as after a restore, the planner expects a third of the rows and scans all. With an upper bound it uses the index: 163 ms became 0.2 ms on a million rows, and the start takes 0.3 to 0.5 s.
