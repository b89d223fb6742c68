# A deferred command blocked the lower nonces

Found by an independent tester (a model). After another account had [filled the overflow table](blocked-transactions-filled-the-disk.md), 40 concurrent withdrawals with the nonces 0 to 39 all timed out on an idle node.

**Cause.** The command with nonce 20 got 1012 until the gap was closed, and kept the account lock for which the lower nonces waited.

**Fix.** A command with `--nonce` releases the lock at its first deferral. One without reads the next nonce, so it waits for no other command.

**Failed attempt.** A first version released the lock after the retry delay. Each deferred command then held it for over 1 s, and up to 36 of the 40 still timed out.

**Cost.** On an overloaded node, a command without `--nonce` can take the nonce of a deferred one with it. One of the two then exits 1.

**Test.** `deferred_payment_with_an_explicit_nonce_does_not_block_a_lower_nonce`.
