# Stake transactions get 1004 after a recovery by release 0.2.0

**Found by** reading. This is still open.

**Cause.** That release's `history.jsonl` has the receipts of transfers, and no hash of any other transaction.

**Why the node cannot answer.** A query has only a hash. That of a final lock and that of a withdrawal without effect are both absent from the history, and need different answers.
The nonces of the new genesis show how many locks and unlocks took effect, but not which. Nothing shows evidence or a `resume_stake`.

**Rejected, by reading.** Error 1014 for every unknown hash would be true. But 1004 is the only answer that tells an exchange that an old withdrawal had no effect, and the wallet needs it to prove that a declined payment is absent.
Both would lose that answer for the life of the chain, on every node. The message of the 1004 says that it holds only for transfers.

**Test.** `open_defect_final_lock_is_not_reported_absent_after_a_recovery_by_release_0_2_0`, on files that release 0.2.0 wrote.
