# A journal outside the database keeps the operator's commands

## The problem

A registration, a role, a label and a decision existed only in the database. A restored database equals one that never had them, so the service could not tell, and `/ready` stayed 200 while deposits got no row.
Everything else seemed to be readable from the chain again, which [files](bugs/restore-forgot-earlier-files.md) and [held transfers](bugs/restore-credited-a-held-transfer.md) are not. The invariants are at the top of `commands/mod.rs`.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Wait for a standby before confirming | It does nothing for a restore or for SQLite, and stops registrations whenever the standby is down. |
| Only notice, by a counter outside the database | The repair would be the operator's memory. |
| Each process appends its own commands to a local file | The service never sees the file of a `register` on another host, and a second instance has none of the first one's. |
| Copy the rows of `pawl_address_changes` | They include 100 million derived addresses that need no copy, and lack decisions and descriptors. Their ids collide between diverged copies. |
| **Log each command in the database, and let every instance copy the log** | Chosen. The database is the only channel that all processes share. |

A command on the host of an instance writes that instance's journal itself, so it works while the service is stopped. On another host it waits until the state shows that an instance has copied it.

## Diverged histories

After a failover, new commands can be confirmed before the instance with the lost ones returns. So a journal is a set, a command's id is its time, and a replay applies every command from the first lost one in that order, in one transaction.
A replay refuses nothing. A decision whose row is not written yet waits in the state, and applies in the transaction that writes the row. If two labels were confirmed for one address, the stored one stays and an alert fires.
`skip` is not logged: without it an alert returns, and a replay after `--rescan-from` would give up checkpoints silently.

The usual check costs one read of the journal's header and one lookup. The header names a row of the log, and within an epoch the log only grows at its end, so a database that has that row has all the others.

## A journal that is not there

An instance on a new host, or in a new container, has no journal. The state therefore lists the journals with the database's *incarnation*: PostgreSQL's system identifier and timeline and the table's object id, or the SQLite file's inode and creation time.
After a change, `/ready` fails until each listed journal has been compared, or is given up. A lease would spare that wait, but an instance that has lost its connection cannot know whether another went on confirming.
Crediting continues meanwhile, because a failover that takes one instance with it would otherwise stop all deposits until a person acts. If only that instance had a `set-role own`, a credit is wrong until it returns.

A backup of the whole state directory restores the journal too. So a journal is identified by its inode and creation time, and a copy does not count as the listed one. A snapshot of the whole machine preserves those, and stays a limit.
A copy does count if the database and the journal both have new paths and the original is gone, which is a move (`database_that_is_moved_with_its_journal_awaits_no_other`). A restore of both to new paths looks the same.

## A new database

A database that is missing by accident looks like one that was deleted on purpose, and so does a backup from before the upgrade. So it gets a new journal, and credits nothing until the operator has decided about those of the same location and chain.

## Copies

A journal has one owner for good, [identified by a random id](bugs/new-database-takes-over-a-journal.md) that the state holds for each location. [A copy](bugs/copy-of-the-database-changed-the-original.md) therefore writes to a journal of its own.
About any other journal with further commands, [the operator decides](bugs/restore-skipped-the-journal-of-another-url.md).

## Remaining limits

A backup does not list an instance that first ran after it, so nothing waits for that instance's journal on another host. A snapshot of the whole machine restores the journal unnoticed. A database that first starts at a new location takes all that its former location has confirmed until then, because a restore to a new location looks the same. A backup that is started at its own location with the same journal directory is a restore, even if it was meant as a test. A `resolve` of release 0.4.0 after a rollback loses to the journal's decision for the same transfer.

## What went wrong on the way

The model found both faults of the first version. It removed a journal from the list once another instance had imported it, so a later backup did not name it, and 2 of 12 seeds lost a registration.
And a replay cleared the listed incarnations, so a command no longer found a journal on its own host.
An instance also left the file of its greatest id to be created at the first credit, so a `resolve` by root could have made it read-only for the service.

## Measurements

On processes, with 300,000 addresses for the list and 200 single registrations, three alternating runs each on a loaded machine. The new binary was a development build, so the differences are upper bounds.

| | Release 0.4.0 | With the journal |
|---|---|---|
| `POST /v1/addresses`, median, SQLite | 3.8 to 4.0 ms | 4.8 to 5.1 ms |
| The same, PostgreSQL | 5.3 to 6.0 ms | 8.4 to 9.7 ms |
| `register --file`, SQLite | 1.8 to 2.3 s | 2.4 to 2.9 s |
| The same, PostgreSQL | 6.0 to 7.1 s | 7.7 to 9.0 s |
| Bytes for each hexadecimal address, SQLite | 200 | 280, and 70 in each journal |

A tester's load script got restores and failovers as further faults, with two instances and two journals on one host. Each run took 100 s. The table, an API reader, the webhook and the exported bundle equalled the node's ledger, with the labels.

| Database | Restores | Failovers | Credits | Decisions |
|---|---:|---:|---:|---:|
| SQLite | 12 | | 8,383 | 39 |
| PostgreSQL | 8 | 10 | 8,903 | 31 |
| The same behind pgbouncer | 5 | 7 | 8,319 | 40 |

A first run on PostgreSQL had one exit with status 1, because the script rewrote the token file while an instance read it. The model fails all of its 20 seeds without the replay, and passed those and 60 more with it.
