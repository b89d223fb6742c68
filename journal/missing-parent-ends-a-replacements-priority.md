# A missing parent ends a replacement's priority

**Found by** an independent tester (a model). pawl acknowledged a payment of an unmined relayed parent, then its replacement, which litecoind had got 1 s earlier. The peer or border node kept the original. After a kill of pawl and litecoind, the original became final and the replacement got 1004, in 6 of 6 runs. 0.3.0 fails too. A build that stored ancestors as a client's passed, so [the end of that rule](acknowledged-child-restored-a-cancelled-parent.md) reopened the fault. The original can also come from an invalidated branch (4 of 4 runs).

**Cause**, from reading. After a start, the stored parent waits 5 s if it is from the border node, and is not due if it is from a peer. The node refuses the replacement for its missing input, which ends `has_unrestored_conflict`. The parent's return does not make the replacement due, so the original is accepted and removes it.

**Still open.** No fix was tried. The tester suggests keeping the priority while a stored ancestor is unrestored, and making a child due when its parent is accepted.

**Test.** `open_defect_replacement_with_a_relayed_parent_survives_a_kill_of_both_processes`.
