# K25: a side block made a transaction from before the anchor `pending` for 14 days

**Found by** the developers of 0.4.0, who listed it as a known issue.

**Cause.** No index has those transactions, and the outbox ignored why the node refused a row.

**Fix.** A row from an unchecked block is removed if none of its parents is known, and the node has lacked an input since a height that is now final. A conflict would be in the index by then, so that block is invalid. This also removes invented transactions. Removing it at the first refusal would lose a payment whose conflict is only in an unfinalized block.

**Cost.** It is still `pending` until the tip of its first refusal is final, and for 14 days if the node refuses it as nonstandard first.

**Tests.** `side_block_leaves_no_payment_from_before_the_anchor_pending`, which was an expected failure.
