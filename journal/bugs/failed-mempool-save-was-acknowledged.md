# A replacement was acknowledged although the mempool save failed

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** reading. After a failed `savemempool`, a crashed node could load the cancelled payment from its older `mempool.dat`.

**Cause.** `pawl_sendTransaction` only logged the failure.

**Fix.** The call fails with 1001. The replacement stays stored, and each repetition calls `savemempool` again.

**Cost.** No unfinalized replacement is acknowledged while the node cannot save its mempool within 10 s. The same holds for a transaction that was stored before pawl's start, and for the descendants of both.

**Test.** `replacement_is_not_acknowledged_while_savemempool_fails`.
