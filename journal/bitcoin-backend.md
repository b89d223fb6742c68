# The backend for Bitcoin-family nodes

Problem: enforce certificates on a node that has no notion of them, loses up to an hour of blocks in a crash, and validates a branch only when it switches to it.
Figures are from the simulator with model nodes, unless they say otherwise.

## Design

- **The node's active chain is the pivot chain.** Computing fork choice in the mirror would have needed difficulty rules and the node's tie-breaks. pawl only decides which blocks the node gets.
- **Each request follows from the node's tip and the mirror.** There is no separate code for a restart, a reindex, a lighter certified branch or an empty node: all are "find the newest known block of the active chain, then act".
- **The mirror reads every block back from the node.** It costs one call per block. `submitblock` ignores trailing bytes and answers `duplicate` whatever the witnesses are, so a peer's bytes could not be trusted even after acceptance.
- **Dead branches are marked only before an active block is invalidated.** Marking each as it dies costs a scan of the node's block index per stale block, and the marks do not survive a crash anyway.
- **The `bitcoin` crate, with 20 lines for Litecoin's transaction flag.** The `litecoin` crate is a release candidate, and would parse the extension block, which no rule reads. A parse error there would stop every node.
- **Stake updates are outcomes, not proofs.** Evidence contains checkpoints, so a checkpoint cannot contain evidence; and a hash would oblige every syncing node to fetch the proof.
- **An absolute lock cannot be renewed before it ends,** and stops counting 14 days earlier. Only a covenant could avoid that gap, so a key's outputs add up instead.

## Defects found

| Found by | Defect | Fix |
|---|---|---|
| Campaign, 1 of 300 seeds | A node kept mining while its pawl was paused. Those blocks died unread, and `invalidateblock` returned only the last 10 blocks' transactions. | Read an invalidated branch back from the node. |
| Six seeds of the censor instead of one | Defense often never started; see below. | Read the template after each reorg, and remember that a transaction was mined. |
| Reading the code | A dead branch whose tip is invalid was not marked, and a probe exposed its valid part. | Mark every dead branch. |
| Reading the driver | A peer could name 128 large blocks in one request to the node. The reply exceeded the driver's limit and ended the session. | Read a peer's blocks two at a time. |
| Real nodes, killed | Nodes that had fetched the anchor's ancestors lost them all, since the first flush came after an hour. | Flush when the node has blocks that the mirror lacks. |

## Evidence of censorship

The inclusion rules forget a transaction that one update finds neither excluded nor consumed. After a reorg, a displaced transaction was in neither the pivot chain nor the last template, which was up to 3 s old.
It also stopped counting as excluded once the only block that named it had died. So lateness started again at each reorg. The one seed of the first test passed by luck.

`bitcoin_figures`, 4 signers, a 70% censor, six seeds:

| Block interval | Delay | Defense starts, before | Defense starts, after | p99 wait in defense, after |
|---|---|---|---|---|
| 0.5 s | 18 s | 50 to 141 s; not in 300 s in three seeds | 8 to 23 s | 6.3 to 12.0 s |
| 0.5 s | 180 s | Not in 800 s in any seed | 35 to 55 s | 8.0 to 10.4 s |
| 150 s | 600 s | 2,212 to 29,852 s; not in 36,000 s in one seed | 1,343 to 5,801 s | 1,702 to 2,770 s |

With 150 s blocks the honest miners find one every 500 s, whose p99 is 2,300 s. The rules add little to that.

## Probes

An honest block extends the tip, so most nodes connect it before the censor displaces it. Probes matter only if the censor wins that race. 7 signers, a 70% censor, 0.5 s blocks:

| Censor | Delay | p99 wait with probes | p99 wait without |
|---|---|---|---|
| Publishes its blocks when they lead | 180 s | 9.1 to 9.9 s | 9.3 to 11.6 s |
| Delivers a withheld block ahead of each honest one | 18 s | 7.8 to 13.0 s | No end: deposits were still waiting after 300 s |

At first a probe stopped the whole pivot clock. At the limit of a tenth of the time, that adds 18 s to a delay of 180 s. It now stops only the blocks that it displaces.
With requests of 2 ms, the racing censor and a delay of 180 s, the median went from 4.8, 4.3 and 4.4 s to 4.2, 4.4 and 4.0 s, and the p99 did not improve.

## Not built

- Blocks are sent whole. Compact blocks would need the mempool in pawl's process, and at 150 s intervals a block's transfer is a small part of the wait.
- The unfinalized blocks' records are in memory. A pause of a day at 2 blocks per second has 170,000 of them; at 150 s it has 576.
- No snapshots: a new node replays every certificate.
