# `Can stop yes` among members without direct links

**Found by** an independent tester (a model). Of five signers, two pairs could not link. The fifth said `Can stop yes`, and after its stop no checkpoint came for 45 s, in 2 of 2 runs.

**Cause.** Votes are not relayed. A heartbeat said that its sender had contact with a quorum, which could include the signer that was about to stop.

**Fix.** A heartbeat also counts the seats with which its sender has no contact. The sender counts for `can_stop` only if the rest, less the receiver's seats, is a quorum.

**Cost.** 22 bits of the heartbeat, whose size is unchanged. After a member returns, `yes` waits for the others' next heartbeats. `tolerated_failure_count` still rests on the node's own links, so only the affected members report a lower one.

**Test.** `members_without_contact_to_each_other_let_no_third_stop`.
