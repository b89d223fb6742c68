# A payment with a distant double-spent ancestor stays pending

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model). A payment whose 139th unmined ancestor conflicted with a final transaction stayed `pending`. Chains of 1 and 30 got 1004.

**Cause.** A lookup checked the inputs of at most 128 transactions, to bound its store reads in the event loop, and then answered `pending`.

**Fix.** The search continues in further slices with the same bounds. Each skips the ancestors that have been mined meanwhile. After 64 slices, the answer is 1001.

**Cost.** A lookup of a payment that the mempool lacks can take 64 times as many reads and calls.

**Tests.** `payment_with_a_double_spent_139th_ancestor_is_not_found`, and `payment_with_139_unmined_ancestors_and_no_conflict_is_pending` for the opposite error.
