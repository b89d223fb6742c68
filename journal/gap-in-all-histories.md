# A gap that no node holds

**Found by** the simulator. If signers with a retention certify for longer than it while no node without one follows, those checkpoints are on no disk. A node without a retention then stays `syncing`. This is still open.

**Attempt.** Once a peer said that it had pruned the next checkpoint, such a node started snapshot sync, and the installation skipped `delete_history`. The node became current. The change was removed, for these reasons:

- Its old blocks were gone, because `restore_window` rebuilds the DAG's tables. The test below showed that.
- `first_retained_height` is one number. It moved above the kept certificates and receipts, so by reading, neither the RPC, peers nor `pawl genesis recover` could use them.
- A proof of an old deposit for a later record needs the accumulator's hashes of the gap.
- No node can verify that history is lost everywhere. One pruned peer's answer would put a permanent gap into a node whose other peers have everything. In the existing test of that case, an empty node without a retention skipped the whole history.

**Prevention** would make signers wait until a node without a retention has each checkpoint. Peers do not say whether they have one, a peer without stake could claim it falsely, and without such a node the signers' disks would fill. It was not built.

**No node can decide this alone.** Take two networks in which every reachable peer has pruned the next checkpoint. In one it is lost. In the other a node without a retention holds it, and is unreachable for longer than any timeout.
The inputs are equal. Continuing is right in the first, and in the second leaves a gap in a node that must hold everything, unless it later fetches the gap. Waiting loses nothing, so the node waits.

A fix needs ranges of retained heights in the store, the DAG and the RPC, and a decision by the operator to accept the gap. Until then the operator continues on a new directory, as docs/pruning.md says.

**Test.** `open_defect_node_without_a_retention_continues_after_a_gap_and_keeps_its_history`.
