# An acknowledged payment got 1004 because pawl lacked its parent

**Found by** an independent tester (a model), as a regression before its release. pawl started beside 9,000 unmined transactions and skipped one. `pawl_sendTransaction` acknowledged its child. After a crash of litecoind or an invalidation, the child got 1004. It became final once the parent was sent again, so an exchange could pay twice.

**Cause.** The acknowledgement stored only the transaction. Its ancestors depended on the reads of the mempool, which are bounded and asynchronous. A lookup takes a missing parent for a conflict.

**Fix.** The call reads the transaction's ancestors from the mempool, and stores them before it answers. Counting them as a client's [paid a cancelled payment](acknowledged-child-restored-a-cancelled-parent.md), and was undone.

**Cost.** One `getmempoolancestors` call per submission, and one read per ancestor.

**Still open.** A skipped transaction without an acknowledged descendant is lost in a crash or an invalidation. Its descendants get 1004 until it is sent again. A background read of all skipped transactions was not built: pawl submits each retained one again after new blocks, and a large mempool would evict older entries.

**Test.** `acknowledged_payment_with_unannounced_ancestors_survives_a_crash_of_the_node`.
