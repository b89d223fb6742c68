# The resumed read of an invalidated branch paid a cancelled payment

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model), as a regression before its release. `pawl_sendTransaction` acknowledged a replacement while pawl read the branch with the original. After a kill of pawl and litecoind, the original became final.

**Cause.** A displaced block's transactions were submitted at once, while the stored replacement waited 1 s for its first attempt.

**Fix.** A displaced transaction that conflicts with a client's unrestored one is only retained. The scan submits it later, in the order of storage.

**Cost.** Such a transaction waits 1 to 2 s.

**Test.** `resumed_read_of_an_invalidated_branch_does_not_displace_an_acknowledged_replacement`.
