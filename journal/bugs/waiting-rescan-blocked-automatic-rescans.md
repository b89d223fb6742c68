# A waiting `--rescan` blocked every automatic rescan

**Found by** an independent tester (a model).

**How it showed.** `--rescan` waited for checkpoints that no node served. An address that was added afterwards got no credit for a deposit that the nodes retained.

**Cause.** The cursor held one rescan, and an automatic one started only after it.

**Fix.** When the answering nodes have pruned the next checkpoint of the requested rescan, a due automatic rescan suspends it. It resumes from its stored position afterwards, and at a new request or a recovery.
Replacing it or skipping the pruned range was rejected, because either loses deposits that the operator asked for.

**Cost.** One field in the cursor. The requested rescan still waits for a node with its checkpoints. A repair is not suspended, because the automatic rescan would classify from incomplete tables.

**Test.** `requested_rescan_that_waits_for_a_node_delays_no_automatic_rescan`.
