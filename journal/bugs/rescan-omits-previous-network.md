# After `--previous-chain`, rescans omit the halted network

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

**Found by** an independent tester (a model). An added address got no row for its deposit before the anchor, and both kinds of rescan logged only that they were complete.

**Cause.** Beside a Bitcoin-family chain, a recovery has no history file, and the new network has no receipt before its anchor. The service therefore has no verifiable source for that row.

**State.** An addition and `--rescan` now warn of it. No fix was built: it needs a second committee record and running nodes of the halted network.

**Test.** `open_defect_added_address_gets_its_deposits_of_the_previous_network`.
