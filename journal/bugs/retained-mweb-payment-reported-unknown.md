# A retained MWEB payment was unknown

**Found by** an independent tester (a model), by reading. `pawl_getTransaction` gave 1004 for an evicted payment with an MWEB part, which pawl later submitted and paid.

**Cause.** pawl did not compute the hash of such a transaction, so it could neither find the entry nor remove it once it was mined.

**Fix.** It computes the hash as Litecoin Core 0.21 does. No call looks up an MWEB output, so `testmempoolaccept` tells whether a mined transaction has spent an input. The ids of MWEB outputs link a payment to its retained parents.

**Cost.** One call per tested transaction and query. While a payment has a retained, unmined parent, a mined conflict in its other MWEB inputs leaves it `pending`, which is the safe error.

**Test.** `evicted_payment_from_mweb_is_pending_also_after_its_input_is_spent`.
