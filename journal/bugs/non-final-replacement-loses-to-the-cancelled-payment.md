# A non-final replacement loses to the cancelled payment

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model), in 3 of 3 runs, and also in release 0.3.0. One node acknowledged both transactions. A shorter branch displaced its fork, whose height was the replacement's lock time. A peer relayed the original, which became final.

**Cause.** The replacement precedes its conflict in the request, but the node refuses it as `non-final`, and then accepts the conflict.

**Open.** No fix was built. The peer's miner holds the original too, and no node can accept the replacement before its lock time, so no order of submissions excludes the original. Withholding the conflict would protect only this node's miners.

**Test.** `open_defect_cancelled_payment_is_not_restored_while_its_replacement_is_non_final`.
