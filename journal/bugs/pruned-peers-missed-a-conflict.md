# Pruned peers missed a conflict that both retained

**Found by** an independent tester (a model). Two nodes with a retention followed two sides of a fork across a handoff. Once linked, neither entered `conflict`.

**Cause.** The binary search of rule R3 starts at height 0. It soon asked for a height that the peer had pruned, and the empty answer ended it.

**Fix.** An empty answer raises the search's lower bound, as a height that the node itself has pruned already did.

**Cost.** None: a search still takes a logarithmic number of requests, and at most one pairing.

**Test.** `pruned_nodes_find_a_conflict_before_a_retained_handoff`.
