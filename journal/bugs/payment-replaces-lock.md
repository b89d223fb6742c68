# A payment replaced an accepted lock

**Found by** an independent tester (a model).

**How it showed.** `pawl stake lock` was accepted while its funding was pending. The next `pawl wallet send` of that account took its nonce, and the lock failed.

**Cause.** `next_nonce` offers the nonce of a stake transaction that cannot take effect. Unlike admission, it did not count pending transfers to the sender.

**Fix.** It counts them.

**Cost.** The payment waits for the funding too.

**Test.** `next_nonce_follows_a_lock_whose_funding_is_pending`.
