# `Can stop yes` among members without direct links

> Replaced by [One readiness decision](../readiness.md).

**Found by** an independent tester (a model). Of five signers, two pairs could not link. The fifth said `Can stop yes`, and after its stop no checkpoint came for 45 s, in 2 of 2 runs.

**Cause.** Votes are not relayed. A heartbeat said that its sender had contact with a quorum, which could include the signer that was about to stop.

**Fix.** A heartbeat also counts the seats whose votes its sender does not get. A first version counted mere contact, which a second tester (a model) defeated with a hung disk. The sender counts for `can_stop` only if the rest, less the receiver's seats, is a quorum.

**Cost.** 22 bits of the heartbeat, whose size is unchanged. After a member returns, `yes` waits for the others' next heartbeats. `tolerated_failure_count` still rests on the node's own links, so only the affected members report a lower one.

**Open.** Release 0.3.0 does not report its links. Not counting its members would make every signer say `no` throughout a rolling upgrade.

**Tests.** `members_without_contact_to_each_other_let_no_third_stop`, `contact_with_a_member_that_cannot_vote_keeps_no_quorum` and `open_defect_unlinked_members_without_heartbeats_let_no_third_stop`.
