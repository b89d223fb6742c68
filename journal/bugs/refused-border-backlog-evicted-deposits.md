# Old refused border transactions evicted new deposits

**Found by** an independent tester (a model), as a regression before its release. The border node had 34 MB of transactions that the enforcing node refused. After a crash of that node or an invalidation, 370 of 400 later deposits got 1004.

**Cause.** Eviction preferred an accepted entry among the oldest 1,024. With large transactions, those were all entries.

**Fix.** That preference also ends after the oldest 4 MiB. So an entry is evicted only after about 28 MiB of newer ones.

**Cost.** Beyond 4 MiB of refused transactions, a full origin loses the oldest of them.

**Test.** `refused_backlog_of_the_border_node_evicts_no_recent_accepted_transaction`.
