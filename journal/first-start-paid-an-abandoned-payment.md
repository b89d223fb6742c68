# The first start paid an abandoned payment

**Found by** an independent tester (a model), before a release. 0.3.0 dropped a displaced payment, and its owner paid again with another coin. After the upgrade, or a start with an empty data directory, both became final.

**Cause.** An absent `bitcoin/retained-tips` row counted as empty, so the start read every inactive branch again.

**Fix.** Without that row, the first listing records the tips and reads none of them.

**Cost.** A branch that was invalidated just before the upgrade is not read.

**Not examined.** A restored backup can read a branch again that was displaced after the backup.

**Test.** `first_start_records_inactive_branches_without_reading_them`.
