# `reconcile` exited with 1 for a lagging node (N50)

**Found by** an independent tester (a model), while the pawl node of a final-only node restarted.

**Cause.** After 10 s, `find_block` returned the node's refusal as a plain error.

**Fix.** A height above the node's tip is a temporary failure. Another block at that height stays status 1.

**Test.** The end of `the_reconciliation_guide_explains_the_balance_of_real_wallets`.
