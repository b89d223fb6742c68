# K25: a side block made a transaction from before the anchor `pending` for 14 days

**Found by** the developers of 0.4.0, who listed it as a known issue.

**Cause.** No index has those transactions, and the outbox ignored why the node refused a row.

**Fix.** A row from an unchecked block is removed if none of its parents is known, and the node has lacked an input since a height that is now final. A conflict would be in the index by then, so that block is invalid. This also removes invented transactions. Removing it at the first refusal would lose a payment whose conflict is only in an unfinalized block.

**What failed.** The first version kept the height of the first refusal across reorgs. In seed 52000017 it removed a displaced payment whose conflict became final later, so that payment got 1004 and never `failed`. A reorg now resets the height. It is also taken at the second refusal, because at the first the node can have a block that the mirror lacks. `displaced_payment_fails_by_a_conflict_that_a_reorg_has_moved` runs that seed.

**Cost.** It is still `pending` until the tip of its second refusal is final, and for 14 days if the node refuses it as nonstandard first.

**Tests.** `side_block_leaves_no_payment_from_before_the_anchor_pending`, which was an expected failure.
