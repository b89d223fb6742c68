# A repair changed the table of a row that a rescan of 0.3.0 had written

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

**Found by** an independent tester (a model).

**How it showed.** After `--start-height` and `--rescan-from 1` in 0.3.0, a repair wrote an internal transfer as a credit. It also wrote a late credit as internal if its sender had been pruned before that release's rescan.

**Cause.** A rescan of 0.3.0 classified by the list of its own time, and stored neither that time nor whether it extended the range. The repair trusted the address log.

**Fix.** If the database was ever rescanned, the migration records its height. Up to that height, the log identifies a credit only while `pawl_internal_transfers` is complete and the recipient was never pruned. A late transfer from a pruned sender stops the repair if `pawl_credits` lacks rows.

**Cost.** One field in the cursor. If both tables of such a database lack rows, the repair stops at a credit from before the upgrade whose sender was listed later. So it does if only credits are missing and the recipient was pruned. Then `--accept-internal-transfers` makes it internal. The tester's fuzzer shows this with `--upgrade`.
The stop cannot be avoided: a first scan followed by `--rescan`, and `--start-height` followed by `--rescan-from 1`, leave the same log and cursor, with that row in different tables.

**Tests.** The three tests with `version_3` in `tests/service/repaired_tables.rs`.
