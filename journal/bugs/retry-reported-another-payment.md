# A retry reported another command's payment

Found by an independent tester (a model). Two equal withdrawals with one nonce both exited 0, and one was paid.

**Cause.** Without a logged salt, every retry signed the same unsalted transaction. With one, a retry took it even if its command had already succeeded.

**Fix.** Every transaction has a random salt, so only one machine can sign it. A command that reports a final transaction first creates a marker file with `O_EXCL`, so only one succeeds. A retry does not reuse the salt of a marked transaction.

**Cost.** Repeating a command with `--nonce` after it has reported finality exits 1, and `pawl wallet track` gives the outcome. The wallet and the node see the same input for that repetition and for the retry of another machine's equal payment, so they cannot have different results. Each payment adds an empty file and one sync of a directory.

**Limit.** On another machine, a retry can still take the salt of an equal command that has not reported finality. Only one of the two exits 0 as final, but `track` shows that hash as final to both callers.

**Tests.** `retry_on_another_machine_does_not_report_that_machines_payment` and `concurrent_retries_without_salts_have_one_success`.

This fix made withdrawals pay twice, and was [revised](repeated-retry-paid-twice.md).
