# A returning signer discarded its snapshot

**Found by** an independent tester (a model). A signer returned just after its peers had pruned its next checkpoint. It fetched their snapshot and discarded it. The quorum needed it, so no later snapshot came.

**Cause.** Peers count the retention from their newest checkpoint. The node counted it from the snapshot, which is 0.5 to 1.5 terms older.

**Fix.** The node keeps the download, asks for the peers' newest certificate, verifies it from the snapshot's committee, and counts from its time. The wall clock was rejected: one that is ahead would delete history within the retention.

**Cost.** One pairing per new checkpoint while a complete snapshot waits.

**Test.** `retention_counts_from_the_newest_certificate_and_not_from_the_snapshot`, which also checks that a retention of 1 ms more deletes nothing.
