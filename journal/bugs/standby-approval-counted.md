# The status counted the approval of a standby

> Replaced by [One readiness decision](../readiness.md).

An independent tester (a model) approved a change on each active node and restarted it, as the guide said. Standbys without the approval took over. The change never applied, while the status counted 300 approving seats. 0.3.0 does the same.

## Cause

A member counted if any of its links approved, and the node's own key counted even on a standby.

## Fix

The link whose heartbeats say that it votes decides. Without one, a member counts if all its linked nodes approve. A standby does not count its own approval. The guide says to approve on each standby.
`approval_of_a_standby_counts_only_if_its_active_node_approves` shows it.

## Cost

A first version always required all nodes. A second tester (a model) showed a change that took effect while the status counted 150 seats.
The count can still be wrong for a member that runs 0.3.0, which sends no heartbeats, and whose nodes differ. Nodes of one key exchange no heartbeats either, which `open_defect_standby_does_not_count_the_approval_of_another_standby` shows. The count decides nothing.

**Another attempt, undone (9f68568).** The nodes of one key exchanged heartbeats, and a standby counted its key only through a link to a voting node. The open test passed.
But a standby need not have that link: 4 of 24 simulated ones then showed 0 approving seats in place of 150. That wrong answer was no rarer than the old one.
