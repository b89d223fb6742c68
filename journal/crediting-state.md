# What the crediting service stores, and when it stops

> Replaced by [Roles and one scan replace the crediting rule](crediting-roles.md).

## Problem

Fault runs against 626f18d lost or invented credits in six ways. Four had one cause: the cursor said "everything up to here is credited", but
what "everything" meant lived in a process. The address list, a rescan and a conflict were forgotten at a restart, and nothing tied the cursor to the rows.

## Decisions

The rejected options were reasoned about and not built.

| Question | Chosen | Rejected |
|---|---|---|
| A shorter address file | The database holds a log of changes, and a file only adds. The cursor holds the log's running hash, so an unchanged list costs no query. | Storing a hash of the file and refusing changes: it cannot tell an addition from a removal, and two instances never change their files at the same instant. |
| A late address | An explicit rescan, stored as a second cursor. | A rescan for each addition: every new customer would read the whole history. Moving the one cursor back: new deposits would wait for the rescan. |
| Missing rows | The last row is checked in each transaction, and the count at each start. The service refuses; `--rescan` repairs. | Automatic repair: ids change, which the accounting must know. |
| A sender that is added later | The credit stays, and a rescan warns. | Moving the row: the accounting has read it. |
| A blocked database | The work runs on a thread, and the main thread handles signals, warnings and a 60 s timeout. | Server-side timeouts alone: a stopped server process applies none. |
| Another `search_path` | Refuse if another schema may hold the same chain's cursor. | Using that schema silently: it would merge two installations. |

## Conflicts

A node in conflict stops at an old height, often terms before the cursor, so its record is not the current one. A forged committee can sign a handoff to the
true one, so only parent hashes, followed backwards from the cursor, authenticate that record. The stream downloads them only if the serving node's
certificate at that height supports the claim. Otherwise a false claim would cost up to 1.2 million certificates.

Records do not carry `evidence_terms`, so the streams use its default, 336.

The first version (c636bf6) decided claims only in the background. Review found two orders in which a page was delivered first: a new database that starts at a record
and knows no parent hash, and a healthy node that starts after the node in conflict. Open claims are now also decided with the delivering node, before its page.

## Measured

On processes, with a debug build at a load average near 40 on 32 cores.

| Run | Result |
|---|---|
| Two instances with random halves of the address list, killed at random for 22 s, with 11 late addresses and rescans | Every transfer had its one correct row on SQLite (239 restarts, 240 transfers), PostgreSQL (254, 255) and pgbouncer (271, 272). |
| Start with a million credits in SQLite | 1.05 s with the migration, then 0.81 and 0.66 s. |
| Start with a million addresses in SQLite | 4.1, 5.8 and 4.8 s, and 279 MiB. The release build of 626f18d, which stores no list, took 1.0 s in one run. |
| The PostgreSQL backend is stopped with SIGSTOP | A warning after each `--stall-timeout`, and status 1 after 60 s. |
| 48 variants of an address file | 25 were read correctly, 23 refused with the cause, and none misread. |
