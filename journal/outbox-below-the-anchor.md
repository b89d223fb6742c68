# The anchor's ancestors are final for the outbox too

Extends `outbox.md`.

## The problem

An independent tester (a model) recovered a network beside a heavier public fork. A payment that was final before the new anchor, and that the fork had too, stayed `pending` in the outbox.
The reader of branches took every block up to the anchor's height for a final one, and the scan never went below the anchor. So it read the upper part of a fork, and compared it with too few blocks.

The same assumption had three more effects, which the simulator then showed:

- The payments of a fork's blocks up to the anchor's height were never read. After a conflict, those are the discarded history's.
- An enforcing node on the discarded history can have a final payment in its mempool. The invalidation evicted it into the outbox.
- A final-only node that has lost blocks can have one too. Its row counted as acknowledged, and so never expired.

## The invariant

No final block has a row or a conflict of one, except those that the scan's cursors name. Each source names the last final block that it had, and that block may precede the anchor.

## Options

| Option | Verdict |
|---|---|
| Skip a branch that forks below the anchor | No wrong status, but it drops the payments that only the fork has. The tester's script expects those after a recovery, and gets them. |
| Ask the enforcing node whether an output is unspent | A paid transaction with spent outputs looks like a conflicted one, and no conflict is named. |
| Index the transactions from the fork to the anchor | Permanent storage, and conflicts would need the scan anyway. They have no checkpoint either, so `final` would have no proof. |
| **Follow the branch to its fork, and scan from there** | Chosen. The headers below the anchor were already fetched on demand, and the enforcing node is never pruned. |

A row enters before that scan has passed, so it would be `pending` for a moment. It answers 1015 instead, unless it is acknowledged or in the mempool.
An acknowledged row needs no such state: the enforcing node accepts it only on the pivot tip, and the final-only node's mempool is now read only once its chain has the anchor. That also spares a scan of the whole chain while such a node syncs.

The mempool cache had the finalized height as its checked height, although the node can be behind it or on a dead branch. It now has the node's own common block with the mirror, which also ends evicted rows whose conflict was final above the anchor.

## What remains

A node stores a side block without validating it. So a miner who spends a block on repeating a transaction from before both the fork and the anchor makes that transaction `pending` for 14 days. It cannot become `failed`, since nothing else spends its inputs.

After the loss of a data directory, a payment whose conflict was final before never becomes `failed`: the node refuses it, so it gets no row. The fix of either defect is an index of spent outputs, or a scan of the whole chain that any miner or client could start. Both have a test in `docs/known-issues.md`.

## Wrong guess

My first tests ended in 1015, and I looked for a reader that waited for headers. Two checkers of the simulator had stopped the run: neither expects a node to leave the chain of the anchor. The tests now restart the node first, as a recovery does.
