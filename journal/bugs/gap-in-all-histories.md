# A gap that no node holds

> Partly replaced by [Pruning deletes nothing that is still needed](../archives-and-leaves.md).

**Found by** the simulator. If signers with a retention certify for longer than it while no node without one follows, those checkpoints are on no disk. A node without a retention then stays `syncing`. The loss is still open; the operator can now make such a node continue.

**First attempt.** Once a peer said that it had pruned the next checkpoint, such a node started snapshot sync, and the installation skipped `delete_history`. The node became current. The change was removed, for these reasons:

- Its old blocks were gone, because `restore_window` rebuilds the DAG's tables. The test below showed that.
- `first_retained_height` is one number. It moved above the kept certificates and receipts, so by reading, neither the RPC, peers nor `pawl genesis recover` could use them.
- A proof of an old deposit for a later record needs the accumulator's hashes of the gap.
- No node can verify that history is lost everywhere. One pruned peer's answer would put a permanent gap into a node whose other peers have everything. In the existing test of that case, an empty node without a retention skipped the whole history.

**Second attempt: prevention.** In a prototype, a node stated in its `Hello` that it has no retention, and its peers pruned only below the greatest height that such a node had reported. The `open_defect_` test below passed. The prototype was removed after two other runs:

- A peer without stake made that statement on a link that lasted 2 s. The signer pruned, and the real node then stayed at checkpoint 81 of 273.
- A node without such a peer no longer pruned, and `pruned_node_keeps_a_constant_number_of_rows_and_every_handoff` failed. The manual says that a retention deletes older history. After an upgrade, a disk that is sized for it would fill, even if full nodes follow other peers.

Prevention is therefore possible, but only with a new setting that names the full nodes to wait for. Their outage would then fill the signers' disks.

**No node can decide this alone.** Take two networks in which every reachable peer has pruned the next checkpoint. In one it is lost. In the other a node without a retention holds it, and is unreachable for longer than any timeout.
The inputs are equal. Continuing is right in the first, and in the second leaves a gap in a node that must hold everything, unless it later fetches the gap. Waiting loses nothing, so the node waits.

**Fix (rule N9).** A node skips history only after its operator has added a retention of 100 years at the height at which it stalled without one. That setting deletes nothing, so it has no other purpose on such a node. The decision covers one installation.
Then each height is either retained and answered as before, or gets error 1007:

- `first_retained_height` keeps its meaning, so every rule that forbids "not found" on a pruned node covers the gap. Only code that knows the archived ranges reads below it.
- The old blocks keep their rows, and a separate table indexes them. The live DAG cannot reach them, so no walk over ancestors can enter the gap.
- The snapshot is verified by the handoffs from the node's own record. With a later `trusted_checkpoint` the node does not continue: no hash links its history to that checkpoint, and rule C13 forbids serving it.

**Cost and limits.** One new table and three metadata rows. The gap ends at the peers' newest snapshot, so it includes what they still retain. Peers are not served the archived checkpoints, and `pawl genesis recover` refuses the directory.
An archived deposit has no proof for a record from after the gap. Blocks that were not final at the gap stay on disk.

**A regression.** An independent tester (a model) found that the automatic rescan of `pawl deposits` stalled on such a node, which serves the rescan's first checkpoint but not the gap. The rescan now starts at the node's `first_retained_height`, and names the omitted checkpoints as for a pruned node. `automatic_rescan_starts_after_a_gap` shows it.

**A second regression.** The same tester made a node accept a gap after a fork in its last term, whose certificates the peers had deleted. It then reported a deposit of that fork as final, also with a recent `trusted_checkpoint`. The comparison had fallen back to the last handoff, which suffices only if the installation deletes the history.
The node now asks for a manifest only of a peer that has served its newest certificate, and otherwise refuses the gap. `checkpoint_of_another_history_is_not_archived` shows it.
A genuine and a forked last term give the node the same inputs, so it refuses both. That costs availability: after the trusting period, only a node that stopped at a handoff can accept a gap. If the signers' retention exceeds the trusting period, every gap is that old.
Archiving only up to the handoff would let the node continue. It was not built, because the transaction index, the blocks and the pruner would each need a rule for the hidden rows.

**Tests.** `history_gaps.rs`, which also restarts after each batch of the installation, and `node_with_a_gap_serves_both_sides_and_refuses_what_touches_the_gap`.
`open_defect_node_without_a_retention_continues_after_a_gap_and_keeps_its_history` shows that the node waits without a decision.

**The refusal's status.** A third tester (a model) saw a refusing node say for half of the time that it would continue. The node closes the links that lack the certificate, which erased their answers. It now remembers them, as `checkpoint_of_another_history_is_not_archived` shows.
That tester also showed that another stalled node's copy of the certificate does not help. That is intended, since only the snapshot's source can link both histories; the status now says so.
