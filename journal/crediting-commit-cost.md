# What a commit of credits costs after 0.4.0

## The problem

The rate had not been measured since the PostgreSQL driver changed, and since [the greatest id](bugs/reader-of-ids-missed-credits.md) was synced before each commit.

## Measurements

On processes, with the test profile, on an overloaded machine and a disk. *Large* is `benches/throughput.rs` with 2 checkpoints of 100,000 transfers. *Small* is the same program with 10 transfers and one term per checkpoint, no proxy and an address file, so that each checkpoint is a commit. The counts are from `strace` over 100 commits, and include the start and the polls. The times are from two alternating runs.

| | fac1b692 | Before this change |
|---|---:|---:|
| Small, syncs per commit by the service, SQLite and PostgreSQL | 1.1, 0 | 2.1, 1 |
| Small, round trips per commit, PostgreSQL | 16.9 | 19.7 |
| Small, ms per commit, SQLite | 8.2, 8.2 | 12.0, 11.5 |
| Small, ms per commit, PostgreSQL | 11.4, 12.0 | 12.9, 17.6 |
| Large, credits a second, SQLite | 41,200, 46,800 | 38,200, 39,700 |
| Large, credits a second, PostgreSQL | 30,000, 31,500 | 30,100, 31,200 |
| Large, µs of CPU time per credit with the mock node, SQLite | 23.9, 22.9 | 25.5, 23.2 |
| The same on PostgreSQL, without the server | 11.7, 11.1 | 10.5, 11.2 |

The driver costs nothing: the earlier one was a wrapper around it. The sync does. The added round trips read the last ids of `pawl_commands` and `pawl_repeated_credits`.

## Options for the sync

| Option | Verdict |
|---|---|
| Sync after the commit | A crash of the machine in between loses the id that the file exists for. |
| Store a ceiling ahead of the id, and continue above it at each start | Quick restarts would push the ids ahead of the clock, on which an instance without the file relies. |
| **Write every id, sync when it enters another range of 2^24 µs, and round up only after a reboot** | Chosen. The boot id shows whether the page cache has survived. A system without one syncs each write. |

The first two were not built. Two older round trips were removed instead of the new ones: the schema is selected in the message that begins the transaction, and a scan asks once for staged rows.
A container that gets a boot id of its own moves the ids up to 17 s ahead at each restart: ten in quick succession left them 75 s ahead.

## Result

A commit has 1.1 syncs on SQLite and none on PostgreSQL, as in fac1b692, and 17.6 round trips against 16.9. The rest is the journal's poll and the start.
At a load of 30 on 8 cores, the times decide nothing. With the new build second, it was slower in 8 of 10 pairs, by up to 23%, at the same CPU time. With it first, the large SQLite case gave 29,800, 33,100 and 27,700 credits a second, against 28,200, 31,600 and 29,500.

Under a credit limit, a checkpoint [still has one sync](bugs/limit-forgot-lost-credits.md), on a chain with minutes between blocks.
