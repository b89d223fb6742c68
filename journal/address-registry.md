# The registry is an index in the database, with no copy in memory

Replaces the in-memory watch list of `crediting-state.md`. `crediting-roles.md` has the rule that reads it.

## The problem

Each instance loaded every address, and wrote them again under the lock. An independent tester (a model) measured, with 10 million Bech32 addresses on
PostgreSQL, a start of 317 s and 2.7 GiB. A second instance stopped the first for 183 s, and the two then ended each other in turn. Each new address
also cost a scan of the whole chain. The target is 100 million addresses.

## Options

| Option | Result |
|---|---|
| A hash map | 594 MiB and 10 s to load at 10 million (measured), so ten times that at the target. In the Python model, a cache that was validated by a row count or a copied digest left silent gaps in 40 and 2 of 1,000 seeds. |
| A Bloom filter before the index | Not built. It saves the lookups that miss, but must read the whole log at each start, and has the same problem after a restore. |
| **A lookup for each receipt, within the transaction** | Chosen. Nothing can be outdated, and a start reads nothing. |

The index has all columns of an entry, and each batch is looked up in sorted order. On PostgreSQL the query is a lateral join with `OFFSET 0`, so that a table
without statistics is not scanned.

A file would still cost a lookup for each line at each start. So the state has the length and SHA-256 of the contents that are registered, and the parser's position.
A restart only hashes the file, beside crediting, and an append parses only its rows. A registration takes the lock for 4,000 addresses at a time.
SQLite has no queue of writers, and its busy handler backs off to 100 ms, so ours polls every millisecond.

## Figures

Measured on processes, on 4 cores of a shared machine with a load of 50 to 100, with 10 million hexadecimal addresses. `docs/performance.md` has the restart, the second instance and `register`.
These are credits a second, in three alternating runs of 300,000 into a growing table. Every receipt is a credit and has its own sender, which is the worst case.

| Database | Recipients | b94fd333 | Now |
|---|---|---|---|
| SQLite | `--all-addresses` | 56,200, 42,500, 36,600 | 52,000, 41,800, 33,900 |
| PostgreSQL | `--all-addresses` | 32,000, 30,500, 26,400 | 33,200, 27,400, 24,600 |
| SQLite | 10 million | 44,800, 36,500, 33,400 | 29,800, 27,000, 21,400 |
| PostgreSQL | 10 million | 26,300, 26,100, 21,400 | 18,800, 19,000, 16,200 |

| Start with that file | b94fd333 | Now |
|---|---|---|
| First, SQLite and PostgreSQL | 45 s, 73 s | 77 s, 196 s |
| Later, SQLite | 37 to 42 s | 1.4 s or less |
| Later, PostgreSQL | 42 to 48 s | 2.0 s or less |

## What it costs

**The target that writing credits gets no slower is missed:** by 24 to 36% with 10 million addresses, which is 10 to 17 microseconds a credit for its two lookups, and by up to 10% without
a registry, where the ids are wider. I accepted that for a registry without a cache. A first registration is slower too, since it builds an index in 2,500 transactions.

Not tried: a filter for the senders' lookups, which nearly all miss; lookups on a second connection during the previous batch's insert; and a small page cache
for SQLite's lookups, which now fill the cache that the inserts need.

One run with 100 million addresses on SQLite followed, on 893241ce; `docs/performance.md` has it. The restart and `register` were no slower than at 10 million, on a less loaded machine.
Memory is the cost of so large a file: 11 GiB while it is registered, and a peak of 6.8 GiB, about its size, in a later instance. Such a list should go through `register` in parts. PostgreSQL was not run at that size.
