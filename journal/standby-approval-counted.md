# The status counted the approval of a standby

An independent tester (a model) approved a change on each active node and restarted it, as the guide said. Standbys without the approval took over. The change never applied, while the status counted 300 approving seats. 0.3.0 does the same.

## Cause

A member counted if any of its links approved, and the node's own key counted even on a standby.

## Fix

A member counts if all its linked nodes approve, and a standby does not count its own key. The guide says to approve on each standby.
`approval_of_a_standby_counts_only_if_its_active_node_approves` shows it.

## Cost

The count is too low while only a member's active node approves. It decides nothing.
