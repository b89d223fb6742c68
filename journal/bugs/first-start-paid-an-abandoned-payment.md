# The first start paid an abandoned payment

**Found by** an independent tester (a model), before a release. 0.3.0 dropped a displaced payment, and its owner paid again with another coin. After the upgrade, or a start with an empty data directory, both became final.

**Cause.** To recover from a crash before an invalidation's sync, each start read the node's inactive branches that the store had not recorded.

**Fix.** That read is removed. Skipping it only at a store's first start was built, and passed the tester's cases. But a restored backup cannot be distinguished from such a crash, and would still read old branches.

**Cost.** `open_defect_invalidated_branch_is_read_after_a_crash_before_its_sync` stays open.

**Test.** That test restores an earlier copy of the store, so `.ci/open-defects` fails if a start reads old branches again. No test upgrades from 0.3.0 with such a branch.
