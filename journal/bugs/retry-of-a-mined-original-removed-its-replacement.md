# The retry of a mined original removed its replacement

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model), before a release. A fork mined the original of an acknowledged replacement, and the client sent the original again. After the displacement, the original became final. Also, an acknowledged coinbase got 1001 instead of 1004 after its displacement.

**Cause.** Every mined copy that a client sent was retained, in place of its conflicts.

**Fix.** A coinbase is not retained, nor is a transaction that a client's entry or its ancestor has replaced since the start.

**Cost.** A false positive of the filter of discarded entries can make pawl keep an earlier replacement in place of a mined later one.

**Open.** A restart of pawl forgets which of the two is the replacement. And the acknowledgement of a mined child does not remove the conflicts of its mined ancestors, so a displacement can lose it. No fix of either was attempted.

**Tests.** `mined_copy_is_not_retained_if_it_is_a_coinbase_or_a_replaced_payment`, `mined_copy_does_not_remove_a_replacement_with_an_acknowledged_child`, and `open_defect_child_acknowledged_in_a_block_survives_the_conflict_of_its_parent`.
