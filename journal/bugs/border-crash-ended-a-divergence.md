# N322: a crash of the border node ended a divergence

**Found by** an independent tester (a model) who attacked the fix of K106.

**How it showed.** The killed node lost its unflushed fork. Until it had fetched that again, a payment with 6 public confirmations was `failed`, and `border_state` was `agreed`.

**Cause.** Any reading without a fork ended the divergence, also one of a node that was merely behind.

**Invariant.** The public chain leaves a fork only for more work. So a divergence now ends, or moves to a later fork, only once the border node's chain has more work than its fork ever had.

**Cost.** If the public network abandons a heavier fork by `invalidateblock`, the divergence lasts until the certified chain overtakes it, or pawl starts once without its border node.

**What remains.** An independent tester (a model) broke this invariant three times, and no further fix has been tried. Each has a script in `defects/`.

| Id | Fault | Design |
|---|---|---|
| N360 | The stored work is as old as an outage, and the chain that exceeds it is the one that pawl has just supplied. | End a divergence only once a public peer of the border node has the certified branch, as `getpeerinfo` shows. |
| N361 | A deeper fork replaces the stored work, however little it has. | That design covers it too. |
| N363 | A false `chainwork` is never exceeded. This fix has caused it. It withholds `failed`, so no money moves. | That design needs no stored work. |

**Tests.** `border_node_that_loses_its_fork_ends_no_divergence`. The test under random faults now accepts a lost fork if the model's node has really had it, and is not yet longer. The simulator's checker accepts a withheld `failed` while the reported fork has the most work.
