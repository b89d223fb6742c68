# An announced replacement skips the mempool save

**Found by** an independent tester (a model). `mempool.dat` had a payment from a clean restart. litecoind got the replacement 1 s before `pawl_sendTransaction` acknowledged it. After a kill of both processes, the original became final and the replacement got 1004, in 3 of 3 runs. 0.3.0 fails too. The README had exempted this case.

**Cause**, from reading. pawl calls `savemempool` only if the client's call removes a conflict. The read of the node's announcement has already removed it.

**Still open.** No fix was tried. The tester suggests recording on the entry that its acceptance removed a conflict, and saving when a client then sends it.

**Test.** `open_defect_acknowledged_replacement_from_the_nodes_wallet_survives_a_saved_mempool`.
