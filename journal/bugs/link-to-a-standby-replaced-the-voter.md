# Takeovers left the voting nodes without links to each other (N87)

An independent tester (a model) caused one takeover at each of 16 members. No member could stop afterwards, checkpoints were up to four times rarer, and each signer still reported `is_ready` and 300 reachable seats. `takeovers_leave_members_unlinked.py` failed in 4 of 4 runs.

## Cause

Three places took a link to any node of a key for a link to its voter. A signer did not dial a key to which it had any direct link, so two former standbys were linked only to each other's former active node. A standby's heartbeat counted as contact, and its link counted toward `reachable_seats`.

## Fix

A link to a standby is no link to the key's voter.

- A signer needs a link to the address in the key's record, which the node with the guard supersedes. The nodes of a key share their node id, so only the address tells them apart. A link for relay may still lead to any of them.
- A member is in contact only for 2 s beyond the newest heartbeat of a node that has its guard.
- `reachable_seats` leaves out links whose peer says that it is a standby.

I rejected dropping a standby's heartbeats at once, without trying it. During each takeover both nodes of a key are standbys for a moment. The two nodes of every other member would see that at different times, and so would swap their guard lease too.

The cost is up to one more link per member and standby, within the limit of four per key.

## Tests

In `crates/lab/sim/tests/builtin/standby_faults.rs`, these failed before the fix: `voting_nodes_are_linked_after_a_takeover_at_every_member`, `member_whose_remote_guard_hangs_is_not_in_contact`, and [the random runs](../standbys-in-random-runs.md).
