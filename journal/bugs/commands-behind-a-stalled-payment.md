# Commands behind a stalled one took one nonce

A stated limit of the [fix for concurrent withdrawals](../wallet-lock-queue.md).

**Cause.** All waiting commands timed out together, and continued without the lock.

**Fix.** The lock is a numbered file beside the salt log. After a stall the waiting commands move to the next number, and still take turns. Later commands do not wait for the stalled one at all.

**Cost.** One empty file per account and per stall. Commands of release 0.3.0 lock the log itself, so the two releases did not take turns with each other until [a later fix](mixed-releases-took-one-nonce.md). After two stalls a command continues without the lock, or a node that answers no send would delay it by 10 s per command before it.

**What no fix can remove.**

- The stalled command can lose its nonce. Its successor cannot tell one that resumes from one that never does: skipping the nonce blocks the account in the second case, and so does waiting.
- Two partitioned nodes each accept a transaction with one nonce. On separate machines, each command has the same input as if it were alone, where `--wait=accepted` must exit 0. On one machine a log of accepted nonces could separate them, but was not built: if the first node is lost, the gap blocks the account.

**Test.** `payments_behind_a_suspended_one_take_their_nonces_in_turn`.
