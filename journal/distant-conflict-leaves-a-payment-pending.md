# A payment with a distant double-spent ancestor stays pending

**Found by** an independent tester (a model). A payment whose 139th unmined ancestor conflicted with a final transaction stayed `pending`. Chains of 1 and 30 got 1004.

**Cause.** A lookup checks the inputs of at most 128 transactions, to bound its store reads in the event loop.

**Open.** No fix was attempted. A higher limit only moves the case. `pending` is the safe answer, since a false 1004 can cause a second payment.

**Test.** `open_defect_payment_with_a_double_spent_139th_ancestor_is_not_found`.
