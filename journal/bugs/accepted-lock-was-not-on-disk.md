# An accepted lock was not on disk

**Found by** an independent tester (a model), from reading. Beside Litecoin, `pawl stake lock --wait=accepted` exited 0, and after a kill of litecoind its mempool lacked the lock.

**Cause.** `sendrawtransaction` writes nothing to disk. `stake renew` and `stake withdraw` shared the fault.

**Fix.** With `--wait=accepted` or `--before-genesis`, the command calls `savemempool`, and is undecided if that fails.

**Cost.** One write of the node's mempool.

**Test.** `accepted_lock_survives_a_kill_of_its_node`.
