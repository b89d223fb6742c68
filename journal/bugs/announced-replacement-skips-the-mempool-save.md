# An announced replacement skips the mempool save

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model). `mempool.dat` had a payment from a clean restart. litecoind got the replacement 1 s before `pawl_sendTransaction` acknowledged it. After a kill of both processes, the original became final and the replacement got 1004, in 3 of 3 runs. 0.3.0 fails too. The README had exempted this case.

**Cause.** pawl called `savemempool` only if the client's call removed a conflict. The read of the node's announcement had already removed it.

**Fix.** An entry records when its acceptance removed a conflict. `pawl_sendTransaction` saves the mempool if the transaction or an ancestor has done so since the last save. An entry from before the start counts as a replacement, because its row does not say.

**Cost.** One more `savemempool` after a start, if a client sends a stored transaction or its descendant.

**Test.** `acknowledged_replacement_from_the_nodes_wallet_survives_a_saved_mempool`.
