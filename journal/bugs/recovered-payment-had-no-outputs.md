# N321: a payment from before a recovery was shown without outputs

**Found by** an independent tester (a model) who attacked the fixes of K26 and N82. No release has it.

**How it showed.** A withdrawal was `failed` by its own fee bump, and `pawl_getTransactionContent` listed no output of that. The guide then allows a second payment.

**Cause.** A transaction of checkpoint 0 has no receipt, which the method took for one that pays no address.

**Fix.** It answers 1004, as 0.4.0 did, and says where the outputs are. The guide has its warning again.

**Test.** `payment_from_before_the_anchor_of_a_recovery_is_found`.
