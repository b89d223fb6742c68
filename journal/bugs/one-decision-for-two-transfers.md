# A decision for a new transfer also made a missing credit internal

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

**Found by** an independent tester (a model).

**How it showed.** During a repair, the live stream stopped and advised `--accept-internal-transfers`. That height also covered an older missing credit, which became internal without a message.

**Cause.** One upper bound served both decisions.

**Fix.** The option [names each transfer](one-decision-covers-a-missing-row.md). Two earlier attempts failed: advice in the live stream's error did not stop the repair, and a bound on the height did so only in some cases.

**Test.** `decision_for_a_new_transfer_does_not_cover_a_missing_row`.
