# Locks that ended together gave all seats to a trivial stake

> Partly replaced by [The stake behind the committee cannot fall by itself](../stake-floor.md).

**Found by** an independent tester (a model).

**How it showed.** The launch guide gives every first signer the same duration. When those locks ended, nothing warned. A key that then locked 0.01 coins won all 300 seats, and finality stopped.

**Cause.** Outputs are retired without a limit, and one seat's share of an empty table is zero.

**Fix.** From protocol version 4, a handoff creates an empty table if the total is below one seat's share of its peak, so the seats keep their holders until enough is locked again.
While draws continue, the peak is remembered for `stake.lock_time`, because locks from one launch end over many terms. Comparing only with the previous table would follow them down step by step, and an all-time peak would stop the draws after a slow, real decline.
The first threshold was a tenth. An independent tester (a model) showed that a key which locked ten times the rest for a short time then kept 272 seats without stake, and halted finality when it stopped. With one seat's share, any key that had earned a seat can take over, as before.
The same tester showed that the peak started at zero if the locks had ended before the upgrade. A start at no less than the genesis stake was wrong too, as another tester (a model) showed: if a small stake had already won the seats in version 3, it then kept them against every new key.
The peak now starts at the total from which the committee was drawn, and at the genesis stake only if that table is empty. That tester also showed that locks which rule C19 omits counted against the peak; they no longer do. Its script still fails: after the empty table, C19 omits nothing, and its two locks together are one seat's share.

**Open.** If one key held over 299 times the rest, it keeps its seats after its lock ends, and the log says so. That history has the same amounts and times as the first, in which the rest must not win. No rule can give both results, and a pause is safer than a takeover.

In every version, the status and the metrics give the time at which most of a signer's stake ends, and `PawlStakeEnding` fires 30 days before it.

**Cost.** If all but a trivial stake leaves and those signers stop, finality pauses, where that stake would have taken over. One seat's share can still win every seat once all other locks have ended.

**Tests.** Those in `ledger/stakes.rs`, the failing `open_defect_other_keys_take_the_seats_of_a_lock_with_nearly_all_stake_that_has_ended`, `other_keys_take_the_seats_of_a_dominant_lock_that_has_ended`, `locks_that_end_together_leave_no_seat_to_a_trivial_stake` and `status_gives_the_time_at_which_most_of_the_stake_ends`.
