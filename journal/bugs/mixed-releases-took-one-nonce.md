# Commands of two releases took one nonce

> Replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md).

Found by an independent tester (a model). Of 20 concurrent commands, half of them of release 0.3.0, 5 to 7 exited 1.

**Cause.** [The lock had moved](commands-behind-a-stalled-payment.md) from the salt log to a numbered file.

**Fix.** Generation 0 of the lock is the salt log. It costs nothing.

**Limit.** After a stall the account has a later generation, which release 0.3.0 does not know.

**Test.** `payment_waits_for_the_salt_log_lock_of_release_0_3_0`.
