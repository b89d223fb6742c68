# A stale flag replaced a node's history by a snapshot

**Found by** an independent tester (a model). A node started once with a retention, caught up without it, and later got `retention = "100years"`. At a restart three terms behind, it installed a snapshot and deleted its history.

**Cause.** `is_initial_sync` is stored, and only a node with a retention cleared it.

**Fix.** A start without a retention clears it. Release 0.3.0 may have left it set on any node, and nothing in the store shows whether rightly, so the flag has a new key and the old row is ignored.

**Cost.** A node that is upgraded during its first sync counts as having caught up. If its peers then prune its next checkpoint, it waits and says so, and its operator empties the directory.

**Test.** `start_without_a_retention_ends_the_initial_sync`.

## The same with a clock that is ahead

**Found by** another independent tester (a model). With a clock 2 hours ahead, a node was ready and never cleared the flag, because that also needed a recent certified time. A long pause of finality had the same effect.

**Fix.** The flag is also cleared after 5 s of monotonic time with a lease and no proven lag. Clearing it at the first lease was not chosen: one member's false lease would then end the snapshot sync of a new node.

**Cost.** A member that is a new node's only peer for 5 s can leave it behind pruned peers, until its operator empties the directory. A node with such a clock that was current for less than 5 s still counts as new.

**Test.** `initial_sync_ends_although_the_wall_clock_is_ahead`.
