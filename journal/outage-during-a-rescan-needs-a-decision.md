# A node's outage during `--rescan` can need a decision (open)

**Found by** an independent tester (a model). A start with `--rescan` and an added wallet exited with a request for `--accept-internal-transfers`, once its node had been down for 8 s.

**Cause.** When every node fails, the automatic rescan [suspends the requested one](waiting-rescan-blocked-automatic-rescans.md), and only the automatic one asks about a wallet that was added during downtime.

**Why that change stays.** Without it, deposits were missing and nothing said so. This stop names its remedy.

**Test.** `open_defect_wallet_that_was_listed_during_downtime_needs_no_decision` shows the stop, but not the outage.
