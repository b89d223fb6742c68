# K109: pawl submitted a replaced payment before its replacement

**Found by** reading, after a review had said that pawl itself can resubmit the original.

**Cause.** A refused replacement lost its priority until its next attempt, and retries go in the order of entry. So once a full mempool had space again, the original came first. A node without replacement by fee then refused the replacement for good.

**Fix.** A row's turn goes to its newest acknowledged conflict. The row follows only if the node refuses that attempt too. One batch with both would not do, because an original with the higher fee would replace the other.

**Cost.** One more submission and round trip for each retry of such a row.

**What remains.** Anyone who has the original can get it mined. pawl also prefers its own acknowledged payment to a replacement that it has only relayed, as [the outbox](../outbox.md) decided, and it delivers the original while the node refuses the replacement.

**Test.** `original_is_not_submitted_once_the_mempool_would_accept_its_refused_replacement`.
