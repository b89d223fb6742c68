# Roles and one scan replace the crediting rule

Replaces `sweep-classification.md`, `sweep-classification-regressions.md`, `undecidable-credits.md`, `crediting-state.md`,
`automatic-rescan-faults.md`, `ids-after-a-restore.md`, and the entries on pruning, repairs and rescans of `pawl deposits`.

## The problem

The rule was "credit a transfer to a listed address unless its sender is listed". An independent tester (a model) deposited 20 coins beside
Litecoin, bumped a withdrawal's fee, swept the wallet, and got 30 coins of credits. Fourteen more defects of credits were listed, and each
earlier fix had added a case: 4 kinds of scan, 34 fields of state, 5 options with which the operator answered a stop.

Two causes were under all of them. One list meant both "a customer's address" and "our money", so a sweep differed from a deposit only
in its payer, which change and MWEB hide. And the rule had a negation, so each addition changed past answers, and a replay needed the
list as it had been, which a restore loses.

## The design

The invariants are at the top of the crate's `lib.rs`. A credit depends on the recipient's role. The state has one set of unscanned
checkpoints; the live stream, a registration, `--rescan`, a wrong row count and a recovery only add to it, and `scan_batch` alone removes from it.

These were rejected in a Python model, before any Rust (failing seeds of 1,000):

| Rule | Seeds | Why |
|---|---:|---|
| First input, as before | 864 | Unlisted change, inputs without an address |
| All inputs in the receipt | 863 | They do not show who owns change |
| The exchange declares its transaction ids | 744 | A miner determines the id of a payment out of MWEB, and a restore loses declarations |
| Roles | 0 of 20,000 | |

## The oracle on the real service

The registry's size is in `address-registry.md`.

`tests/service/model.rs` ports that model: real databases, certificates and streams, two instances, a node that lags and omits receipts.

The binary of b94fd333 got the model's workload on SQLite, for one chain and with no fault but late listing, since it has no commands for the others.
Its one list had the deposit and own addresses. Measured on processes, with 50 seeds a row:

| Chain | Listing | Wrong credit | Stopped for a person | Right |
|---|---|---:|---:|---:|
| Built-in | In time | 0 | 0 | 50 |
| Built-in | Late | 3 | 28 | 19 |
| Bitcoin family | In time | 41 | 0 | 9 |
| Bitcoin family | Late | 37 | 9 | 4 |

With all faults, the new service passed 212 seeds on SQLite and 8 on PostgreSQL. Planted faults failed these of 12 seeds: counted ids 7, no backfill after
a registration 12, own addresses credited 12, no scan after a wrong row count 0. That last one was hidden by backfills that were pending anyway; the model
now drains them before it deletes rows, and 6 seeds fail.

On processes, two scripts of independent testers (models) passed, each once. Beside Litecoin, with automatic change, 10 bumped withdrawals, 32 sweeps of which 15 came
out of MWEB, and 15 kills, 12,287 outputs had one credit each and the 42 own payments none. On the built-in chain, with 69 faults of the services and PostgreSQL
and 14 of nodes, six instances agreed with the ledger on 6,937 transfers, and 427 withdrawals were each paid once.

The crate's `src` went from 6,596 to 6,173 lines in that commit, with six new commands. The estimate had been 1,800 fewer, and had counted neither those
commands nor the migration.

A later review took that crate and `crates/pawl/src/account` together from 8,679 lines to 8,453, against 8,605 in b94fd333. The tables had been defined and migrated once for each database, and rows were
formatted in three ways. SQLite now translates six phrases of PostgreSQL's statements, and both look up the keys before a plain insert. The merge also exposed that a subcommand whose `--schema` had no tables
used those of another schema in `search_path`. I found no dead option, and nothing in the wallet worth the risk.

## Where the code departs from the model

| The model | The code | Why |
|---|---|---|
| Only `set-role` changes a role. | `--own-addresses` also changes a deposit address that `set-role` has not touched. | Otherwise an operator who names the hot wallet after its registration, or whose database is restored to before the migration, keeps getting false credits with the right option on the command line. The change is in the safe direction: an internal row can become a credit, but a credit may already be withdrawn. It also makes the migration need no code for own addresses. |
| A migrated address counts from its logged height. | It counts from the database's start. | The logged height is when the address was added. Its earlier deposits were credited by a rescan, and a repair must write those again. |
| A stored pointer makes the backfill wrap around. | Each pass reads a snapshot of the ranges. | The same guarantee while a process lives, without state. Only restarts that are more frequent than a pass, together with additions, can starve it. |
| Chain indexes start at 0. | They are signed. | A history that the nodes had hidden prepends chains, and stored positions must not shift. |
| A registration's position is permanent. | A move from a lost branch, and a lost cursor, clear all positions. | `--unused` at height 85 of a branch says nothing about height 81 of the recovered one. The model's recoveries only truncate, so it never saw this. |
| Missing rows cause a rescan. | They also alert for a day, and lost rows of the registry until `--rescan`. | The repair can end between two scrapes, and nothing can repair a lost `register`. |
| A bad file alerts. | It is fatal if the database has never had a file of that role. | A typing error in a new setup should fail at once. Afterwards an exit would stop all crediting for one row. |
| `skip` drops ranges. | It also raises the database's start. | Otherwise the next addition brings the same alert back. |

A halted network beside Litecoin has no history that a chain id commits to. `export-history` writes its checkpoints in the format of a recovery
history, and the database's last checkpoint authenticates them by parent hashes. So the backfill has one reader for both.

## Ids

An id is the greater of the last id plus 1 and the Unix time in microseconds. An earlier entry rejected the clock because a complete restore
then gives the same deposits new ids. That was the wrong thing to protect: readers must be idempotent on the key anyway, and the Python model lost a
deposit in 653 of 1,000 seeds with a reader that only followed counted ids. Such a reader now misses no row that the service writes.
Starting at 1 and jumping to the clock only at a restart would have kept small ids, but an instance behind a connection pool cannot always see
a failover. Two holes remain, which `compare` finds. One is a clock that is set back past lost ids. The Rust model found the other, at seed 16,
after I had asserted that there was none: a row is lost before the reader sees it, the reader passes its id, and a backup then brings it back.
The service writes nothing in that history, so no choice of ids helps.

## What went wrong on the way

- The backfill hung if it had to start inside the term that the cursor had just completed. The stored cursor then names the *next* committee, and
  a proof for that record can need a checkpoint that does not exist yet: 150 s beside Litecoin, and for ever on a halted chain. The anchor is now
  the cursor's parent, which the cursor's own hash authenticates.
- The progress of a large file's registration was first meant to be in memory. A restore between two steps would then have recorded the file
  as complete without its first addresses. The progress is in the state, so it is restored with the rows.
- While `--own-addresses` was invalid, the deposit file was not read, and a scan waited for that file after a restore: a stop by one bad line, again.

An independent tester (a model) and the older reproductions then found these in the first version:

| Find | Remedy |
|---|---|
| A migrated database waited for a proof of the chain's origin, which nodes of the previous release cannot give. | Only an unused database waits. |
| A held transfer that a recovery had lost could be resolved as a credit. | The move marks it. |
| A file's line and `set-role` kept the late start of `--unused`. | A line equals `register` without it, as in the Python model. I had dropped that to spare a backfill. |
| `--rescan` silently omitted a halted chain whose start release 0.2.0 had not stored. | It asks for `--rescan-from`. "Not guessed" must not mean "not mentioned". |
| The new views make `pg_restore --clean` of an older dump duplicate rows. The service then refuses to start. | On PostgreSQL each view selects from a SQL function, whose body is no dependency and is inlined. The body names its schema, so each start checks it. |
| A restore loses `set-role own`, and own coins are credited before it is repeated. | The service cannot tell, but `compare` exited 0 too. It now takes the keys that are not reversed, and reports invalid and lost credits, so the model's books need nothing else. `--own-addresses` prevents the credit. |
