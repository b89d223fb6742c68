# A node starts on a displaced branch after `-reindex` or a crash

The manual listed this limit, and it is still open.

**Cause.** A displaced branch stays in the node's block files, and only an invalid mark in its index keeps the node off it. `-reindex` rebuilds the index, and a crash loses the marks since the last flush.

**Why it is not fixed.** No call deletes a block from an unpruned node, and the node chooses its tip by itself, also while pawl is down. A flush follows each invalidation, but no call makes the two atomic.
Meanwhile the node has no peer, so it gives no template (rule B19), and pawl executes no checkpoint (rule B6).

**Test.** `open_defect_reindexed_node_starts_on_the_certified_chain`, which is expected to fail.
