# `stake lock` succeeded for a lock that did not count

**Found by** an independent tester (a model).

**How it showed.** A lock of just over the least duration was mined 20 s late. The ledger ignored it, the command exited 0, and `stake show` called the output "not final, or spent". Repeating the command with the file of an ended lock also exited 0.

**Cause.** The command waited for the transaction, and never looked at the stake.

**Fix.** After finality, `lock` and `renew` read the key's stake, and fail unless the output counts. They ask for 5 s, because another node of `--rpc-url` may be that stale. `stake show` takes its cause from the same function. A repeated command whose payment was never sent checks the remaining duration again before it pays.

An independent tester (a model) then showed the same for a new key below one seat's share, which had risen before the lock was mined. `pawl_getLockedStake` now gives that share as `minimum_first_amount`; `lock_below_the_share_of_one_seat_is_not_reported_as_counted` tests it.

**Cost.** Three more calls after finality. The test of the guide locked for 4 s with a margin of 1 s, and so relied on the wrong exit status whenever the machine was slow. It locks for 12 s, and asserts the same.

**Test.** `lock_that_becomes_final_too_late_to_count_is_an_error`, which fails with the binary of 0.3.0.
