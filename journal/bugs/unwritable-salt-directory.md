# An unwritable salt directory merged two withdrawals

> Replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md).

**Found by** an independent tester (a model). The wallet's volume was full, and two equal withdrawals without a memo timed out. Both `--nonce` retries exited 0, and one was paid.

**Cause.** The salt log and the report markers tell equal commands apart, but a failure to write either gave only a warning.

**Fix.** A retry sends nothing without the log, and is undecided without its marker. A first attempt sends nothing if it cannot append to an open log. Without its marker it is undecided too, after a second tester (a model) showed two reports of such a payment.
A first attempt that cannot open the log still pays, because 0.3.0 needs no home directory; a version that refused it failed that release's test. It counts as a command of [another machine](retry-reported-another-payment.md).

**Cost.** On the built-in chain, `--nonce` needs a writable `XDG_DATA_HOME`, which 0.3.0 did not. Where that directory allows no symbolic links, every final payment is undecided. The changelog has the step.

**Tests.** `retry_without_a_salt_log_and_payment_with_a_failing_one_are_not_sent`, `first_attempt_with_a_logged_salt_is_undecided_without_its_report_marker` and `equal_retries_are_undecided_until_one_can_write_its_report_marker`.
