# A deferred command blocked the lower nonces

Found by an independent tester (a model). After another account had [filled the overflow table](blocked-transactions-filled-the-disk.md), 40 concurrent withdrawals with the nonces 0 to 39 all timed out on an idle node.

**Cause.** The command with nonce 20 got 1012 until the gap was closed, and kept the account lock for which the lower nonces waited.

**Fix.** A command with `--nonce` releases the lock at its first deferral, unless a node shows that no lower nonce is missing. One without reads the next nonce, so it waits for no other command.

**Failed attempt.** A first version released the lock after the retry delay. Each deferred command then held it for over 1 s, and up to 36 of the 40 still timed out.

A second released it at any nonce. Another tester (a model) showed that a command without `--nonce` then took that nonce, and one of the two exited 1.

**Cost.** One more query per command with `--nonce`, for at most 0.5 s.

**Tests.** `deferred_payment_with_the_next_nonce_keeps_its_turn` and `deferred_payment_with_an_explicit_nonce_does_not_block_a_lower_nonce`.
