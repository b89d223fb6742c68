# A node that stopped in its trusted term did not continue

> Partly replaced by [Pruning deletes nothing that is still needed](../archives-and-leaves.md).

**Found by** an independent tester (a model). A signer stopped in the term of its `trusted_checkpoint`, and returned after all peers had pruned that term. It stayed `syncing`, and finality stayed paused because the quorum needed it.
Release 0.3.0 installs a snapshot. Another tester (a model) found that a node exits if it first restarts with a new `trusted_checkpoint` after it has pruned that height.

**Cause.** Rule N8 asks for a manifest from the trusted term only of a peer that has served the trusted checkpoint, and pruning deleted that certificate. For the same reason a snapshot missed a conflict after the node's last handoff.

**Rejected.** Exempting a node that has executed its trusted checkpoint restores [a worse bug](snapshot-over-another-history.md). A first analysis concluded that peers must keep every checkpoint's hash, and answer a new message. They need neither.

**Fix.** A node that returns after the trusting period needs a new trusted checkpoint anyway. So a pruned node keeps a term's certificates until its handoff is older than that period, and the request of release 0.3.0 returns them. The RPC answers 1007 for them.
In a first version, the pruned node then disputed a peer's status at such a height, and closed the link before the peer could learn that its history is foreign. It now disputes no pruned height.

**Cost.** With a retention below the trusting period, under 1 KB per checkpoint of that period. One row of metadata. `pawl_getCertificate` now also answers 1007 for a pruned trusted checkpoint that is no handoff.

**What no fix can cover.** If every peer started from a later snapshot, or pruned with 0.3.0, they hold only handoffs. A history that contains the node's last checkpoint, and a fork of the same committee after its last handoff, then differ only in hashes whose preimages nobody has.
The node waits if its operator named a checkpoint of that term, and otherwise continues. Likewise a node exits if it is first given a trusted checkpoint whose certificate it has deleted.

**Tests.** `node_in_the_pruned_term_of_its_trusted_checkpoint_continues_from_a_snapshot`, `snapshot_of_a_pruned_fork_from_the_current_term_causes_a_conflict`, `pruned_trusted_checkpoint_is_checked_within_the_trusting_period`,
`pruned_node_disputes_no_pruned_height`, `pruned_certificates_expire_with_their_term_also_after_a_snapshot`.
