# N83: a sent coinbase never left the outbox

**Found by** an independent tester (a model).

**Cause.** An immature coinbase is in a final block, but not in the index of transactions. Its row entered after the scan had passed that block.

**Fix.** The index of final spends has the coinbase of each height, so it gets no row. An old row leaves when the first start indexes its block.

**Cost.** None.

**Tests.** `acknowledged_coinbase_leaves_no_row`.
