# `certified_at` preceded the payment by a whole pause (N45)

**Found by** an independent tester (a model). After a pause with one signer still down, the backlog got the time from before the pause, and a valid bundle had deposits that were sent after its period.

**Cause.** Every round but the first repeated the parent's time, so that wrong clocks cost one round.

**Fix.** Invariant: a checkpoint's time follows its transfers. Its blocks have waited for the delay, so the parent's time keeps that only while it is not older than the delay. Otherwise a later round uses the clock too.
After two round changes the proposer still repeats the time, as it drops stake updates, because clocks that disagree must not stop finality. No rule of validity changes.

**Rejected.** Repeating the time only once the proposer has itself refused one: a wrong clock whose few seats complete the quorum would then cost hundreds of rounds.

**Cost.** While wrong clocks deny a quorum to every new time, a height takes up to four rounds instead of two (by reading).

**What remains.** A third round change, or a malicious proposer, still repeats an old time. Refusing that needs another protocol version. `--from` and `--to` include their second, as documented.

**Test.** `failed_round_repeats_no_time_that_may_precede_a_transfer`.
