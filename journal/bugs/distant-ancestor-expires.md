# A distant ancestor of an acknowledged payment expires

**Found by** an independent tester (a model), by reading.

**Cause.** The search for an acknowledged descendant stops at 128 entries, so an ancestor with more descendants could expire or be evicted.

**Fix.** An entry is also kept if a child uses the clients' capacity. That covers the ancestors that were in the mempool at the acknowledgement, or stored at the start.

**Cost.** One more lookup of the entry's children per eviction or expiry.

**Open.** An ancestor that is stored later, as from a displaced block, still depends on the search. An unbounded search would make the eviction of a long chain quadratic.

**Tests.** `distant_ancestor_in_the_client_capacity_does_not_expire`, and `open_defect_distant_ancestor_from_a_displaced_block_does_not_expire`.
