# N67: a synced final-only node filled the outbox with other people's payments

**Found by** an independent tester (a model). pawl invalidated 320 blocks there, and took 2,816 payments from its mempool as acknowledged.

**Cause.** Rule O1 assumed that only the operator reaches that mempool, but disconnected blocks do too.

**Fix.** A transaction enters only if its entry is `unbroadcast`, which an RPC call sets and a reorg does not, or if a loaded wallet has sent it. The wallets alone would lose what an exchange with its own keys passes to `sendrawtransaction` there. The mark alone would lose what a wallet restores at its load. If `rpcwhitelist` hides the wallets, everything still enters, since a lost withdrawal is worse.

**Cost.** Two or more calls per listing for each other transaction in that mempool.

**Tests.** `block_that_leaves_the_final_only_node_adds_nothing_to_the_outbox`, and the contract test for the mark on a real node.
