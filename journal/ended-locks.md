# Locks that ended together gave all seats to a trivial stake

**Found by** an independent tester (a model).

**How it showed.** The launch guide gives every first signer the same duration. When those locks ended, nothing warned. A key that then locked 0.01 coins won all 300 seats, and finality stopped.

**Cause.** Outputs are retired without a limit, and one seat's share of an empty table is zero.

**Fix.** From protocol version 4, a handoff creates an empty table if the total is below a tenth of its recent peak, so the seats keep their holders until enough is locked again.
The peak is remembered for `stake.lock_time`, because locks from one launch end over many terms. Comparing only with the previous table would follow them down step by step, and an all-time peak would stop the draws after a slow, real decline.
A third in place of a tenth was rejected: when one large staker leaves as planned, its seats would stay without a signer, and halt a network that could continue.

In every version, the status and the metrics give the time at which most of a signer's stake ends, and `PawlStakeEnding` fires 30 days before it.

**Cost.** If over 90% of the stake leaves within `stake.lock_time` and those signers stop, finality pauses, where the rest would have taken over.

**Tests.** `locks_that_end_together_leave_no_seat_to_a_trivial_stake` and `status_gives_the_time_at_which_most_of_the_stake_ends`.
