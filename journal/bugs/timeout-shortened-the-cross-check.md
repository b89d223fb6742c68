# A false `final` just before the timeout exited 0

Found by an independent tester (a model). An honest listed node answered each call in 0.3 s.

**Cause.** The other nodes got at most half of the remaining time, and a node without an answer is ignored.

**Fix.** They always get 2 s. If `--timeout` passes first, the outcome is undecided.

**Cost.** With a hung node in the list, an outcome from the last 2 s before the timeout is undecided.

**Test.** `outcome_is_safe_for_every_node_pair_and_decided_with_a_healthy_node`.
