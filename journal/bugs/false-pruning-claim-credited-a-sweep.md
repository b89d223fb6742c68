# A false claim of pruning credited a sweep (N30), and a lagging archive blocked the backfill (N40)

**Found by** a design review and independent testers (models). While the honest node restarted, the other claimed to have pruned the checkpoints that a new descriptor had to see. The hold ended, and the exchange's own payment was credited. With a lagging archive beside a pruning node, a late address's deposit was never credited.

**Cause.** `find_retained_height` reduced the answers to one height. It ignored silent nodes, and took any node's page as a source, also one that the node could not prove.

**Fix.** A hold ends only if every listed node has pruned the checkpoints; a silent or lagging node may have them. The backfill tries each height from which some node claims to serve, in ascending order, until one delivers.

**Rejected.** My first version also raised the alert for unavailable checkpoints only if all nodes agreed. A dead node then hid it, which `unreachable_node_and_a_gap_delay_only_the_checkpoints_that_they_hide` caught. An alert moves no money, so it keeps its own set.

**Cost.** After a descriptor is added, a dead node in `--rpc-url` beside a pruning one holds new credits until it is removed or the checkpoints are skipped. Nodes beside a Bitcoin-family chain do not prune.

**Test.** `claim_of_pruning_lifts_no_hold_while_another_node_is_silent` and `lagging_archive_does_not_block_the_backfill_from_a_pruning_node`.
