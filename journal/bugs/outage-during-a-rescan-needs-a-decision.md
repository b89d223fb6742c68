# A node's outage during `--rescan` stopped the service

**Found by** an independent tester (a model). A start with `--rescan` and an added wallet exited with a request for `--accept-internal-transfers`, once its node had been down for 8 s.

**Cause.** When every node failed, the automatic rescan [suspended the requested one](waiting-rescan-blocked-automatic-rescans.md), and only the automatic one asks about a wallet that was added during downtime.

**Fix.** A requested rescan is suspended only if the automatic one can start after its cursor. Otherwise both need the same checkpoint.
After a start with `--rescan` or `--rescan-from`, the automatic rescan also asks nothing about the checkpoints that the suspended one has yet to read. That covers the outage of an archive node beside a pruned one.

**Cost.** A later start without those options still asks while the rescan is suspended, because a restore may have preceded it.

**Tests.** `requested_rescan_is_suspended_only_if_its_next_checkpoint_is_pruned` and `suspension_of_a_requested_rescan_needs_no_decision`.
