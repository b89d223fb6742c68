# A snapshot replaced another history silently

> Partly replaced by [Pruning deletes nothing that is still needed](../archives-and-leaves.md).

**Found by** an independent tester (a model). A node with a retention held another history than that of its `trusted_checkpoint`. It installed a snapshot, became ready, and served the other history's handoffs. The tester suspected the same
without that setting, in place of `conflict`, and a test confirmed it. Another tester (a model) showed the reverse: a node that held its trusted checkpoint installed the snapshot of a fork from the same term, and a final payment was gone.

**Cause.** A snapshot was verified against the trusted committee, and never compared with the history that it replaced.

**Fix.** Rule N8. Before it asks a peer for a snapshot, the node asks for that peer's certificate at its own newest height, or at the handoff before it. It follows differing handoffs back to the first, which its own committee has signed too.
That is a conflict, or with an unlinked trusted checkpoint an exit. A peer can withhold these certificates, so an installation over an unlinked history also deletes that history's handoffs and records.
A record does not commit to the checkpoints of its own term, so a peer must serve the trusted checkpoint before it is asked for the handoff of that term.

**What cannot be checked.** A pruned peer that lacks [the certificates of the trusting period](returning-node-in-its-trusted-term.md) has no hash of a checkpoint between two handoffs, and no accumulator path. If the histories differ only after the node's last handoff, and no peer retains that height, the difference stays unknown.
The node deletes those checkpoints and serves none of them. A peer that holds a quorum of the trusted term's keys can also serve that checkpoint and then the handoff of a fork. Refusing every unlinked history was rejected: each node that returns after the trusting period has one, and could never continue beside pruned peers.

**Cost.** Up to three round trips before the manifest. A node that stopped in the term of its trusted checkpoint, whose certificate no peer holds, needs a newer one. The messages are those of release 0.3.0. A quorum of retired keys can make a returning node exit, if it is about to replace its history anyway.

**Tests.** `history_that_contradicts_the_handoffs_of_a_pruned_peer_is_an_error`, `snapshot_keeps_no_handoff_that_is_not_linked_to_the_trusted_checkpoint`, `snapshot_of_a_conflicting_history_causes_a_conflict_and_replaces_nothing`,
`snapshot_of_a_peer_without_the_trusted_checkpoint_of_the_current_term_is_not_installed`.
