# Stake transactions get 1004 after a recovery by release 0.2.0

**Found by** reading. It is now a stated limit.

**Cause.** That release's `history.jsonl` has the receipts of transfers, and no hash of any other transaction.

**Why the node cannot answer.** A query has only a hash. That of a final lock and that of a withdrawal without effect are both absent from the history, and need different answers.
The nonces of the new genesis show how many locks and unlocks took effect, but not which. Nothing shows evidence or a `resume_stake`.

**Rejected, by reading.** Error 1014 for every unknown hash would be true. But 1004 is the only answer that tells an exchange that an old withdrawal had no effect, and the wallet needs it to prove that a declined payment is absent.
Both would lose that answer for the life of the chain, on every node. The message of the 1004 says that it holds only for transfers.

**Attempts to refute that** (by reading, except the first):

| Idea | Result |
|---|---|
| Answer from the content where the node has it | Works. `pawl_sendTransaction` said 1011, "can never take effect", for a lock that may have taken effect. It now says 1014 for every lock or unlock with a used nonce on such a chain. I had expected 1010: the mempool checks the nonce before the signature. |
| Answer 1014 for every hash, now that the wallet needs no 1004 to retry | A withdrawal that had no effect is promised to get 1004, and programs resend on that code. |
| Compare the genesis nonces with the number of receipts | Shows whether any lock or unlock took effect. If one did, the hash is still ambiguous. If none did, 1004 is already right. |
| Execute the halted chain again | Gives the hashes, but needs its blocks, which the recovery did not publish. Whoever has that data directory can already ask a node on it. |

The argument stands for a query by hash.

**Test.** `final_lock_is_not_said_to_have_no_effect_after_a_recovery_by_release_0_2_0`, on files that release 0.2.0 wrote.
