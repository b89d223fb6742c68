# A pruning skipped a deposit that was already final

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

**Found by** an independent tester (a model). Nothing was logged.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The nodes were cut off from the signers. | Their stale height counted as current. | The height of a node with `is_partitioned` is ignored. | `pruning_ignores_the_height_of_a_partitioned_node` |
| The local clock was 60 s behind. | A later certified time ended the wait. | That time must be over 10 minutes later. | `clock_lag_does_not_make_a_pruning_due` |

**Cost.** If no node is current, or one overstates its height, a pruning takes 10 minutes.

**Open.** Nodes that have not yet detected their lag still give too low a height, and a clock that is over 10 minutes behind still ends the wait.
Always waiting for a later certified time would cover the first, but no pruning would then complete during a pause or in protocol version 1. That was not built.
`open_defect_pruning_skips_no_deposit_if_every_node_lags_unknowingly` shows it.

A pruning also cancels an address's pending automatic rescan, and a warning names the address. Completing that rescan was built and undone, because it [credited the income of a foreign address](remedy-credited-foreign-address.md).
`open_defect_pruning_does_not_cancel_the_automatic_rescan_of_an_address` shows it.
