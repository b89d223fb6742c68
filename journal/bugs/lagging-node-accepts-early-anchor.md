# A node that was behind made a recovery accept an early anchor

**Found by** an independent tester (a model).

**How it showed.** `pawl genesis new` ran with the certificate and the `litecoind` of a site that had stopped following. It reported the export's later final checkpoints as `ABANDONED`, and exited 0. A new database would repeat their credits.

**Cause.** Every block that the node's chain lacks counted as one of another history.

**Fix.** A checkpoint that may extend the last certificate is now refused if the node lacks its block. Comparing with the node's tip would not suffice, since a node that is cut off can have a longer fork of its own.
After a conflict, the discarded history can be the longer one, and an export does not show where it forks. So `--abandon-block` names such a block, as `--checkpoint` does for the built-in chain.

**Cost.** Some recoveries after a conflict need that option. It does not affect the chain id.

**Test.** `stakers_launch_a_network_join_it_leave_it_and_recover_it`.
