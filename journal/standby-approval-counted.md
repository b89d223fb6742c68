# The status counted the approval of a standby

An independent tester (a model) approved a change on each active node and restarted it, as the guide said. Standbys without the approval took over. The change never applied, while the status counted 300 approving seats. 0.3.0 does the same.

## Cause

A member counted if any of its links approved, and the node's own key counted even on a standby.

## Fix

The link whose heartbeats say that it votes decides. Without one, a member counts if all its linked nodes approve. A standby does not count its own approval. The guide says to approve on each standby.
`approval_of_a_standby_counts_only_if_its_active_node_approves` shows it.

With two standbys, each could still count the other's approval, because nodes of one key exchanged no heartbeats. They now do, and a standby counts its own key only through a link that votes.
`standby_does_not_count_the_approval_of_another_standby` shows it.

## Cost

A first version always required all nodes. A second tester (a model) showed a change that took effect while the status counted 150 seats.
The count can still be wrong for a member that runs 0.3.0, which sends no heartbeats, and whose nodes differ.
A standby without a voting link omits its own key, like any member without a link. With two standbys and three approving nodes, 4 of 24 simulated standbys did so. The count decides nothing.
