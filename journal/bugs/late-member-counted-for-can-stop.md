# A member that voted late counted for `Can stop`

**Found by** an independent tester (a model). A member was suspended for 40 s. Soon after, all nodes said `Can stop yes`, and stopping another signer paused finality for 40 s.

**Cause.** Only a start adopts the others' pivot times (rule T6). So the member timed the missed blocks from its return, and its heartbeats did not say so.

**Fix.** For one confirmation delay after its lease has lapsed, or its enforcing node was away for as long, a member's heartbeats say that it cannot vote.
Another tester (a model) showed the same for a signer that starts before its enforcing node, which now counts as an outage too.
Adopting times after every outage was rejected: whoever can partition the signers could then lower the number of them that time a block.

**Open.** A standby with such an outage stalls its key's votes for as long after a takeover. Adopting times on getting the guard lease fixed that, and was undone.
Another tester (a model) showed that a mere suspension then made a block final that only 101 seats had timed, although no signer had restarted.

**Cost.** `Can stop no` for that long, even if the member missed no block. A shorter outage can still delay its votes by up to 5 s.

**Tests.** `signer_that_starts_long_before_its_enforcing_node_counts_only_after_the_delay`, `member_that_missed_blocks_counts_only_once_they_are_eligible` and the failing `open_defect_standby_that_missed_blocks_votes_on_time_after_it_takes_over`.
