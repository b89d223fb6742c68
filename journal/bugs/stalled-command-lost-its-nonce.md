# Commands behind a stalled one took its nonce (K18)

This was a known limit of [the lock](../wallet-lock-queue.md). After 10 s behind a holder without progress, the next command read the same nonce, and one of the two failed.

**Fix.** The invariant: a nonce that a running command has printed is neither taken again nor left unused. The holder writes its signed transaction into the lock file once it has printed the nonce. Later commands send the transactions of earlier holders that still run, and then read their nonce. A holder that is superseded before it prints waits for the lock again. One that is superseded later never says that a refusal was final.

| Option | Why it was rejected |
|---|---|
| Reserve the nonce in the file | If the holder never resumes, every later payment waits behind the gap. |
| Sign again with a new nonce after a refusal | A caller that kept the first printed nonce gets status 6, and pays twice. |

**Limit.** Commands still share a nonce without a writable lock directory, through different nodes, if no node accepts the stalled transaction, after two stalled holders in a row, or after a stall between the last check of the lock and the write. An independent tester (a model) showed that last case with a full pipe as standard error (N342), and it is open.

**Tests.** `concurrent_payments_are_made_although_one_command_stalls` and `command_that_stalls_before_it_prints_its_nonce_reads_another`. `payments_behind_a_suspended_one_take_their_nonces_in_turn` now also expects the suspended payment to succeed.
