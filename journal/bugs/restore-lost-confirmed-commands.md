# A restore or a failover lost confirmed commands (N21, K3, K4)

**Found by** an independent tester (a model), with `failover_forgets_issued_address.py`; the manual had listed it as a limit. After the promotion of an asynchronous standby, deposits to an issued address got no row, own coins were credited, and labels were gone. `/ready` was 200.

**Cause.** The commands existed only in the database, which cannot tell that it has gone back.

**Fix.** [A journal outside the database](../command-journal.md), which an instance replays before it scans or serves anything. It also repairs lost rows of `pawl_address_changes`, and the decisions on lost rows of transfers.

**Cost.** Schema version 6, with the table `pawl_commands`. The service needs a writable directory, also with PostgreSQL. Every command is stored again in the log and in each journal, also a repeated one, and takes a second write to disk.
A command on another host needs a running instance. After a failover, a restore or a move without a listed journal, `/ready` fails until `forget-journals`.

**Tests.** `tests/service/restore.rs`, `registration_that_the_standby_lacks_is_replayed_or_reported`, and `check_confirmations` of the model.
