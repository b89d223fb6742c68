# No status named the member that did not count

An independent tester (a model) stopped one signer's Litecoin node for 10 s. The other three then said `Can stop no` and fired `PawlNoSpareSigner`, while that signer said `active` without a reason.

**Cause.** A member [does not count for one delay after an outage](late-member-counted-for-can-stop.md), and only its heartbeats said so.

**Fix.** Its signer status gives that reason and the remaining time. The wait and the alert remain, also if it missed no block.

**Test.** `member_that_may_vote_late_reports_that_until_it_counts`.

The same tester saw `PawlForkRefused`'s metric rise when a miner synced from an empty directory, and a backup refuse the directory that a failed one had left. See [the alert](syncing-miner-raises-the-fork-alert.md) and [the backup](failed-backup-blocked-its-retry.md).
