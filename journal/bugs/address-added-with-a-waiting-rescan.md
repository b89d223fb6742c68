# An address that was added together with a waiting `--rescan` got no rescan

**Found by** an independent tester (a model).

**How it showed.** The rescan waited for pruned checkpoints, and a retained deposit to the address was not credited.

**Cause.** A requested rescan that ended at the cursor replaced the automatic one.

**Fix.** That rule is removed.

**Cost.** A start that has both a rescan option and new addresses reads the chain twice.

**Test.** `requested_rescan_does_not_cover_an_addition`, which replaces the test of the removed rule.
