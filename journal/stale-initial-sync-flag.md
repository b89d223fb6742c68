# A stale flag replaced a node's history by a snapshot

**Found by** an independent tester (a model). A node started once with a retention, caught up without it, and later got `retention = "100years"`. At a restart three terms behind, it installed a snapshot and deleted its history.

**Cause.** `is_initial_sync` is stored, and only a node with a retention cleared it.

**Fix.** A start without a retention clears it. Release 0.3.0 may have left it set on any node, and nothing in the store shows whether rightly, so the flag has a new key and the old row is ignored.

**Cost.** A node that is upgraded during its first sync counts as having caught up. If its peers then prune its next checkpoint, it waits and says so, and its operator empties the directory.

**Test.** `start_without_a_retention_ends_the_initial_sync`.
