# The chain store: a log with sorted runs

All figures are from a shared 32-vCPU virtual machine at a load average of 30 to 60, so they are CPU time and bytes. `chain-store-sqlite.md` has the predecessor.

## Problem

SQLite took 71 of a transfer's 121 µs and wrote 6.4 KB for it. It also served damage: 43 of 200 flipped bits gave a wrong amount or balance.
The replacement must notice stale and missing rows, never block a write during a sync, and fit 2,000 idle nodes on one machine.

## Candidates

1. **fjall 3.1.14** (7a26e23, removed in 16337b2): four keyspaces of 16 MiB, key-value separation, a 32 MiB cache, and a checksum over each row's table, key and value. It was not tuned further.
2. **A log with sorted runs** (a906f4b, kept). A batch is one record. Values above 512 bytes stay in the log file, unless more than half of that becomes garbage or it holds under 2 MiB of them.
   A hash table indexes the newest records; a thread writes it out as a run, and runs merge fourfold.

Three nodes, a million accounts, 6,000 transfers a second, a 20 s delay, one binary, side by side, one run:

| | fjall | Log and runs |
|---|---|---|
| µs per transfer: entry nodes; the exchange's node | 126, 123; 92 | 90, 88; 45 |
| Of an entry node's, by `perf`: reads; writes; background; syncs | 33; 15; 7; 3 | 5; 5; 5; 8 |
| Bytes per transfer: entry nodes; the exchange's node | 1,300; 970 | 1,020, 1,060; 710 |
| RSS of an entry node | 240 MiB | 123 MiB |
| Wait p99 | 7.2 s | 3.0 s |
| A write 50 ms into a sync of 500 ms | 456 ms | 4 ms |
| A write after a failed sync | Refused | Refused |
| Wrong answers in 100 trials each: flipped bit; zeroed page; stale page; truncated file; deleted file | 4; 42; 3; 41; 49 | 0 |

The last three rows are from `engine_faults` in 7a26e23. fjall holds its journal's lock during a sync, which is presumably also why it spent less on syncs.
It truncates its journal at the first record that does not decode, and stores a block's checksum beside the block.

## Integrity

The first plan was a layer above any engine, with a checksum in each row. The fjall column is that plan: an old version of a row has a valid checksum, and a lost row has none.
A hash over all rows would detect both only by a full scan, after the answer has left. A hash tree above the engine would add several writes to each. Neither was built.

So each reference holds the checksum of its target: manifest, run footer, index blocks with their filters, data block, large value. It costs 0.5 µs per transfer.
Log records chain their checksums. `chain.synced` records how far the log was synced, which tells damage from a torn end without a second `fdatasync`.
That file is synced only at a clean stop. After a power loss it can be as old as the kernel's write-back delay, and damage to the records of those seconds then reads as
an older, consistent store. So does a restore of all files together. The protocol treats both as an old disk.

| Trials | Each of | Reported | Right answers | Wrong |
|---|---|---|---|---|
| A `pawl node` process and 1,300 RPC queries: flipped bit; zeroed page; stale page | 668 | 312; 335; 458 | 356; 333; 210 | 0 |
| The same: stale file; truncated file; deleted file | 668 | 569; 668; 668 | 99; 0; 0 | 0 |
| The store alone, all six kinds | 1,000 | 5,283 | 717 | 0 |
| `chain.sqlite` before its migration: 668 flipped bits; 332 zeroed pages | | 307; 251 | 361; 81 | 0 |

With the comparison of block checksums removed, or that of the sync marker, the store's test fails within a second.

### Sync records

A review showed that window: with a stale `chain.synced` and one flipped bit, a node that had reported checkpoint 11 restarted at 1, silently.

| Option | Cost | Leaves |
|---|---|---|
| Sync `chain.synced` too | A second `fdatasync` in every report of finality | Nothing, unless that file is also stale |
| The synced position in each batch's record | 24 bytes a batch, and a new record header | All batches since the last sync, until another is written |
| **A record of its own after each sync** | One `pwrite` of 49 bytes, and no sync | The last synced batches, if the power fails before that record is written back |

A sync record verifies alone, under the store's secret seed, so recovery searches the bytes after the first invalid record for one. Old logs need no conversion.
The marker stays, because only a second file shows that a log file was truncated or replaced. Every truncation is logged.

### Crash tests

With every sync removed, all 23 tests passed. A file system trait would not have helped: a sync removed from its real implementation stays invisible.
The test program now defines `fsync` and `fdatasync` itself, so it sees the calls of the standard library and of SQLite, and needs no `LD_PRELOAD` or C compiler.
Removing one sync at a time, it fails for 15 of the 17 in the store and the migration. The other two are the marker's sync at a clean stop, which no
promise needs, and the directory sync of a restart, which needs a kill between the creation of a log file and its flush. In the guard it fails for the sync of each save; the six of its
creation and opening repeat each other, or matter only after a failed sync.

### Second processes and earlier releases

The lock was on `chain.lock`, which operators delete. It is now also on the directory, and all files are opened relative to that descriptor: after `mv data data.old`, a second process
locked a new directory, and the first wrote its next manifest there.

A downgrade that loses nothing would need a writer for each old format, and ends anyway once a chain has a newer protocol version. So there is none, and it cannot be done by mistake:
0.2.0 refuses the manifest's version, and 0.1.0, which started empty beside the store, refuses a `chain.sqlite` of one page with that version.

## Migration

Copying through batches needed 1.75 times the database's size, for logs and merges. The rows now go in key order straight to one run, and a million accounts fit in 1.1 times.

The copy gets valid checksums whatever it holds, so it is verified before it replaces the database: certificates by signature, blocks by hash, receipts by `receipts_root`,
and each account's nonce, balance and stake by a randomly weighted sum over the genesis and all receipts. Nothing certifies a stake's flags, the newest stake tables or pivot times;
they get range checks at most. SQLite takes a damaged write-ahead log for a power loss.

200,000 transfers and 95 MB took 2.5 s and became 65 MB. After 13 kills during the migration, all deposits and 1,500 accounts equalled the old binary's.
So they did between two nodes after 63 further kills of one, at 4,000 transfers a second.

## Footprint

An idle store has no thread, three descriptors plus one per run, no preallocated space, and one `fdatasync` per sync. Anonymous memory of a node after its start, in MiB, one run each:

| Genesis accounts; start | 626f18d | Streamed genesis, new store | Also fixed `mallopt` thresholds |
|---|---|---|---|
| 100 | 1.5 | 1.1 | 1.0 |
| 150,000; first, restart | 59, 33 | 6.1, 3.6 | 2.4, 1.2 |
| A million; first, restart | 183, 187 | 14, 8.7 | 5.1, 1.2 |

A restart with a million accounts takes 3 s, against 0.02 s with 100, because it still parses and hashes the genesis file.
The memtable follows the write rate. The DAG's `pause` benchmark, which inserts 518,400 blocks in 7 s, therefore peaks at 107 MiB, against 13 MiB on SQLite.

## Further attempts and wrong guesses

- `store_benchmark 10000000 50000 40`, with two uncached reads and three small writes per transfer, takes 32.2, 30.4 and 28.1 µs and 680 to 870 bytes. Most is processor cache misses in the index of each run.
  Searching cached blocks by an array of key prefixes, with one pass less in a flush, gave 28.1, 27.1 and 28.4 µs: less than the profile promised. Opening takes at most 0.5 s.
  At 100,000 transfers a second, account reads must leave the serial thread or come from memory.
- Scans walk over deleted rows. A block template took 4 ms after a burst of blocks, until the DAG kept the index of its oldest unmerged block: 0.4 ms, all of it in the first call.
  `contains_prefix` spares the overflow table the same walk.
- The DAG's table cache looked like a third write-back cache. It defers no write beyond one operation, and without its decoded rows an insertion into a long side branch takes 194 µs instead of 17. It stays.
- Review found that recovery compared the sync marker with the last log file only, so an empty successor hid a damaged predecessor. The random trials never had two log files.
