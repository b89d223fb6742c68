# A declined payment blocked its account

Found by an independent tester (a model). After one lost response, an unaffordable withdrawal kept the [account's lock](../wallet-lock-queue.md) until its timeout. `pawl stake unlock --nonce` waited behind it beyond its own `--timeout`.

**Cause.** Every answer counted as progress, also a refusal. The unlock read the salt log before its timer started.

**Fix.** A refusal releases the lock. The unlock's timer starts before it searches for its key.

**Cost.** The next command takes the declined one's nonce, so that one fails even if its funds arrive later.

**Tests.** `declined_payment_does_not_block_its_account` and `unlock_retry_ends_at_its_timeout_while_another_command_holds_the_lock`.
