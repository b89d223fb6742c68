# The registry is an index in the database, behind a filter

Replaces the in-memory watch list of `crediting-state.md`. `crediting-roles.md` has the rule that reads it.

## The problem

Each instance loaded every address, and wrote them again under the lock. An independent tester (a model) measured, with 10 million Bech32 addresses on
PostgreSQL, a start of 317 s and 2.7 GiB. A second instance stopped the first for 183 s, and the two then ended each other in turn. Each new address
also cost a scan of the whole chain. The target is 100 million addresses.

## Options

| Option | Result |
|---|---|
| A hash map | 594 MiB and 10 s to load at 10 million (measured), so ten times that at the target. In the Python model, a cache that was validated by a row count or a copied digest left silent gaps in 40 and 2 of 1,000 seeds. |
| A Bloom filter before the index | First rejected, since it must read the whole log at each start, and has the same problem after a restore. [Added later](#the-filter-and-the-write-rate). |
| **A lookup for each receipt, within the transaction** | Chosen. Nothing can be outdated, and a start reads nothing. |

The index has all columns of an entry, and each batch is looked up in sorted order. On PostgreSQL the query is a lateral join with `OFFSET 0`, so that a table
without statistics is not scanned.

A file would still cost a lookup for each line at each start. So the state has the length and SHA-256 of the contents that are registered, and the parser's position.
A restart only hashes the file, beside crediting, and an append parses only its rows. A registration takes the lock for 4,000 addresses at a time.
SQLite has no queue of writers, and its busy handler backs off to 100 ms, so ours polls every millisecond.

## Figures

Measured on processes, on 4 cores of a shared machine with a load of 50 to 100, with 10 million hexadecimal addresses. `docs/performance.md` has the second instance and `register`, and [the figures before 0.4.0](figures-before-0.4.0.md#crediting) the restart.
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

The first version missed the target that writing credits gets no slower: by 24 to 36% with 10 million addresses, which is 10 to 17 microseconds a credit for its two lookups, and by up to 10% without
a registry, where the ids are wider. I accepted that for a registry without a cache. A first registration is slower too, since it builds an index in 2,500 transactions.

One run with 100 million addresses on SQLite followed, on 893241ce; `docs/performance.md` has it. The restart and `register` were no slower than at 10 million, on a less loaded machine.
Memory is the cost of so large a file: 11 GiB while it is registered, and a peak of 6.8 GiB, about its size, in a later instance. Such a list should go through `register` in parts. PostgreSQL was not run at that size.

## The filter and the write rate

A chain with 150,000 transfers a second, nearly all to others, made the misses matter: PostgreSQL scanned 129,000 a second. Both objections to a filter had answers.
It need not be complete at the start: the worker loads 100,000 rows a step, and looks up every address until then. And it is not validated by a count or a copied digest alone:
each new row extends a hash chain in the state, the filter repeats that over the rows that it reads, and a difference discards it. A correction of the registry's row count starts a new chain.
Leaving the address out of the chain fails `restore_and_as_many_other_registrations_leave_no_stale_filter`.

Measured on processes, with 10 million addresses, on 2 cores of a shared machine with a load of 46 to 142. Each cell is CPU time in microseconds: of the worker thread on SQLite, and of the server on PostgreSQL.
Credits are three consecutive batches of 300,000 into a growing table. Rows 2 to 4 are one run each, of the development build.

| Build | SQLite, per credit | Per transfer at 1% credits | PostgreSQL, per credit | Per transfer at 1% credits |
|---|---|---:|---|---:|
| b94fd333, two runs | 12, 17, 20; 14, 18, 19 | 1.3 | 22, 25, 29; 20, 24, 29 | 0.3 |
| A lookup of each key, then a plain insert or `COPY` | 28, 31, 32 | 4.7 | 29, 33, 34 | 6.0 |
| With the filter | 23, 25, 28 | 1.6 | 23, 26, 30 | 0.5 |
| With the insert before the key's lookup, and a small cache for lookups | 15, 15, 16 | 1.0 | 14, 17, 21 | 0.4 |
| The same as a release build, two runs | 16, 20, 23; 17, 23, 26 | 1.5 | 22, 24, 28; 19, 24, 27 | 0.5 |

The fourth row made me think that both databases were ahead of b94fd333. It was noise from the other users of the machine: only the first and last rows were run alternately. I did not separate that row's two changes.
The lookup of each key was my own regression, from merging the two databases' inserts. Now the unique index refuses a repeated key, and only the rest of that batch is looked up.

**PostgreSQL equals b94fd333,** because `COPY` saves about what the recipient's lookup costs. **SQLite still takes a fifth more CPU time,** 3 to 7 µs a credit, which is that lookup. Its floor is one random 4 KiB page of an index of about 1 GB,
which I estimate at 2 µs for the system call and the copy. The scan of foreign transfers is at the rate of the verified stream on both.

Not tried: `mmap`, with which a backup that is copied over the file could raise SIGBUS; lookups on a second connection during the previous insert; WAL checkpoints on another thread. An exact set in memory would close the gap, at 32 bytes an address.
The filter and the retry added about 180 lines, so the code is now only 14 lines smaller than in b94fd333.

## Lookups on several threads

While an exclusive SQLite transaction has changed nothing, other connections read what it reads. So I split each batch of lookups among four threads and connections. Commit 88ad9166 in the history has that. Measured on processes, with 10 million addresses,
on 16 cores of a shared machine with a load of 70 to 120. Each cell is three consecutive batches of 300,000 credits, in two runs. The builds did not alternate, because the disk held one database at a time.

| Build | Credits a second | CPU time of the worker thread per credit, µs |
|---|---|---|
| b94fd333 | 53,500, 42,200, 37,200; 49,000, 43,500, 38,300 | 15, 19, 21; 15, 18, 21 |
| With four threads, and the columns for labels and blocks | 47,000, 35,900, 33,300; 45,100, 38,700, 33,900 | 17, 22, 25; 19, 22, 25 |

That is still 13% slower than b94fd333 at the median, with a third more CPU time in all. I had expected parity. A profile of the worker is flat: its largest entries are SQLite's index search with 8% and its page cache with 5%.
Rows have become wider since the figures above, and I did not measure the same build with one thread, so the gain of the threads by themselves is unknown. The change is therefore not in the code.
