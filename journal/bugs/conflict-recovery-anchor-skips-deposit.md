# After a conflict, `genesis new` demanded an anchor that skipped a deposit

**Found by** an independent tester (a model).

**How it showed.** Both sides of a conflict certified the same Litecoin blocks, and the discarded side was longer. The manual's anchor was refused, and the accepted one left a deposit in neither database.

**Cause.** An export's checkpoint could be abandoned only if its block was off the node's chain. Any anchor up to the highest signed block was accepted, although exchanges credit only up to the published certificate.

**Fix.** The anchor must be the block of `--last-certificate`. A later certificate in an export is an error, unless `--abandon-block` names its block.

**Cost.** An anchor above that certificate is no longer possible.

**Test.** `recovery_repeats_no_credit_of_a_checkpoint_that_the_survivors_lack`.
