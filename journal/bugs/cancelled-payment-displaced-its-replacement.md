# A cancelled payment became final in place of its replacement

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model), in the unreleased rule B20. A full mempool evicted a payment, and `pawl_sendTransaction` acknowledged another that spent the same coin. After a kill of litecoind, the first became final.

**Cause.** pawl retained both, and submitted the older one first.

**Fix.** Retained transactions are indexed by the outputs that they spend, in MWEB too. One that the node accepts removes those that conflict with it.
An answer removes no entry that is newer than its request, and a template removes none, because the node caches it.
The border node or a peer can still hold the cancelled payment, so their transactions do not precede a conflicting one of a client after a restart.
The node's own wallet or `mempool.dat` can still load a cancelled payment before pawl connects.

**Cost.** About 100 bytes of memory per retained input, outside the capacity, and up to two more decodings per transaction. Not measured.

**Test.** `replacement_of_an_evicted_payment_survives_a_kill_of_both_processes`. Conflicts inside MWEB have no test.
