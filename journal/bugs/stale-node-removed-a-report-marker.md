# A stale node made the wallet remove a report marker

> Replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md).

Found by an independent tester (a model), in the [fix for recreated test networks](report-marker-outlived-test-network.md). Two equal withdrawals exited 0 for one payment, the second through a node that had just been partitioned.

**Cause.** One 1004 counted as proof that the marked transaction was not on this chain. A current node can lack the last 5 s.

**Fix.** The wallet asks again after 6 s, and removes the marker only after a second 1004. Limiting the removal to test networks was rejected, because it leaves the fault on them.

**Cost.** 6 s for a `--nonce` command that repeats one of an earlier test network.

**Test.** `stale_absence_removes_no_report_marker`.
