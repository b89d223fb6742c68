# An unreachable node blocked the automatic rescan

**Found by** an independent tester (a model).

**How it showed.** Beside a pruned node, an added address got no earlier deposit, and `--until-height` did not exit.

**Cause.** The rescan waited for its first checkpoint, which the unreachable node might have. Ignoring that node would lose deposits whenever an archive restarts.

**Fix.** The rescan reads what the answering nodes retain. The cursor stores that a part is left, and the rescan is repeated once the other nodes answer, and at each start.

**Cost.** The retained part is read twice.

**Test.** `unreachable_node_delays_only_the_pruned_part_of_an_automatic_rescan`.
