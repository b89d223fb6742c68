# A node that stopped in its trusted term does not continue (open)

**Found by** an independent tester (a model). A signer stopped in the term of its `trusted_checkpoint`, and returned after all peers had pruned that term. It stayed `syncing`, and finality stayed paused because the quorum needed it.
Its status advised an empty `data_directory`, which loses its pending transactions. Release 0.3.0 installs a snapshot.

**Cause.** Rule N8 asks for a manifest from the trusted term only of a peer that has served the trusted checkpoint.

**Why it is open.** The handoffs and accumulator peaks that a pruned peer serves do not show whether its history contains a checkpoint between two handoffs. So the node cannot distinguish this case from
[a fork in the trusted term](snapshot-over-another-history.md). Exempting a node that has executed its trusted checkpoint would restore that bug, which reverts a final payment on a node whose operator named the history to keep.
That is worse than a wait which one setting ends. A fix needs peers to keep every checkpoint's hash, and a new message for its accumulator path.

**What changed.** The status names the trusted checkpoint, and says to keep the directory and set a recent one. With that, the signer caught up and finality resumed. By rule N8 it then keeps no handoffs before that checkpoint.

**Tests.** `node_in_the_pruned_term_of_its_trusted_checkpoint_continues_with_a_recent_one`, and the failing `open_defect_node_in_the_pruned_term_of_its_trusted_checkpoint_continues_from_a_snapshot`.
