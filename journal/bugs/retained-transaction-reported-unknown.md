# A retained transaction was reported as unknown

**Found by** an independent tester (a model). After a displacement, `pawl_getTransaction` answered 1004 for an acknowledged payment that was not yet valid on the shorter branch. pawl later submitted it, and it became final.

**Cause.** The search covered blocks and the node's mempool, but not the transactions of rule B20.

**Fix.** A retained transaction is `pending` while the node's `gettxout` has the outputs that it and its retained ancestors spend. One that conflicts with a mined transaction is still not found.
Only 128 inputs are checked. A retained transaction with an MWEB part has no hash in the index, so it is still not found while the mempool lacks it.

**Cost.** An unknown hash is searched twice, and a retained one takes up to 256 `gettxout` calls in one batch.

**Tests.** `retained_payment_is_pending_until_a_conflicting_one_is_mined`, and `retained_payment_whose_input_is_spent_is_not_found` for the opposite error.
