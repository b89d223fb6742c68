# One of several nodes decided a payment (N54, N55, N56, N57, N58, K17)

**Found by** independent testers (models).

| Id | How it showed | Cause |
|---|---|---|
| N54, N55, K17 | While the honest node was paused, a lying one gave exit 0 for an unpaid withdrawal or lock, and 6 for a paid one. | A node that was silent for 2 s, not current or pruned counted as agreeing. |
| N56 | One node decided `--wait=mined` against a current one. | That level returned at the first report. |
| N57 | Behind a balancer, `--wait=mined` ended with no block above the payment. | It subtracted the tip heights of two calls, which reached different nodes. |
| N58 | A cut-off pruning node was said to disagree. | Its error 1007 was taken for a current answer, although the send had got 1001. |

**Invariant.** An outcome rests on a proof, or on the same report from every listed node. `compare_reports` is the one place that compares them, for payments and stake transactions alike. The depth of a block comes from one answer of `pawl_getDag`.

A later tester showed N57 on one node, after a reorg that moved the block to a later epoch (N136). The same answer covers it.

**Rejected.** A majority of the answering nodes still lets a liar decide with two listed. A record that the listed nodes agree on would give a proof without `--committee`, but needs them all to answer first, so it gains nothing when one is down.

**Cost.** Without `--committee`, a listed node that is down keeps the command from succeeding: it exits 1 after 30 s, and the payment is still made. A listed node that has pruned the payment gives 7.

**Tests.** `one_node_decides_nothing_while_another_is_silent_or_refuses`, `mined_payment_needs_two_pivot_blocks_in_one_answer` and `pruning_node_that_is_not_current_contradicts_nobody` fail with the binary of fac1b692. The last replaces N58's script, which expected exit 0 without a proof.
The model had a lying node only beside an honest one that always answers. `outcomes_are_true_beside_one_honest_node_that_fails` removes that condition.

**Changed tests.** `payment_succeeds_although_nodes_are_dead_silent_or_lose_it` has `--committee`, and in the model the nodes of a command without a proof recover after the faults. The test of all pairs of nodes now demands that a command without a proof stays undecided unless both are healthy. All three had asserted success beside a silent node.
