# The wallet sent before it printed the nonce

Found by an independent tester (a model). A withdrawal that was killed had printed nothing, was repeated with a new nonce, and was paid twice.

**Cause.** The line was only queued for the thread that writes standard error.

**Fix.** The command waits for the write. If that fails or `--timeout` passes, it exits 1 and sends nothing. The other queued lines guard no action: a stake file is written before its lock is sent, and credits are printed after their commit.

**Cost.** A blocked, closed or full standard error stops a payment. The tests in `crates/pawl/tests/node/logging.rs` had required the opposite.

**Test.** `nothing_is_sent_unless_the_nonce_is_written`.
