# N322: a crash of the border node ended a divergence

**Found by** an independent tester (a model) who attacked the fix of K106.

**How it showed.** The killed node lost its unflushed fork. Until it had fetched that again, a payment with 6 public confirmations was `failed`, and `border_state` was `agreed`.

**Cause.** Any reading without a fork ended the divergence, also one of a node that was merely behind.

**Invariant.** The public chain leaves a fork only for more work. So a divergence now ends, or moves to a later fork, only once the border node's chain has more work than its fork ever had.

**Cost.** If the public network abandons a heavier fork by `invalidateblock`, the divergence lasts until the certified chain overtakes it, or pawl starts once without its border node.

**Tests.** `border_node_that_loses_its_fork_ends_no_divergence`. The test under random faults now accepts a lost fork if the model's node has really had it, and is not yet longer. The simulator's checker accepts a withheld `failed` while the reported fork has the most work.
