# A node that could not vote kept its separate signer

An independent tester (a model) blocked the syncs of an active node. It cast no vote, and its standby never took over. In 2 of 8 runs the same happened to a node that had lost every member but still reached its standby.

## Cause

A node called itself ready (rule G10) with a lease of R5, which its standby can relay, unless three pings in a row were unanswered. That ignores the disk, needs the round timer to send pings, and is satisfied by a single member.

## Fix

A member's node is ready only with contact to a quorum, judged by links and heartbeats, and without a sync that has taken 1.5 s. Such a disk counts as slow for 10 s more, so two slow nodes do not alternate.

Waiting for the 2 s guard lease as well would exceed the 3 s bound. The guard therefore ends a refused holder's lease at that holder's next call: a node sends one call at a time, so it has read the refusal. No key can sign twice through any of this, because only the guard decides that.

## Cost and tests

One sync of 1.5 s now causes a failover if a standby is ready. In `crates/lab/simulator/tests/remote_guard.rs`, `standby_replaces_an_active_node_whose_disk_hangs` and `standby_replaces_an_active_node_that_reaches_members_but_no_quorum` fail without the fix. `two_nodes_with_slow_disks_do_not_alternate` checks its side effect.
