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
| Review | A final-only node that had been public kept uncertified blocks, and nothing said so. | `is_final_only_ready` and an error in the log. They are also invalidated, and reconsidered once the last is final: `reconsiderblock` on the first restores its descendants too. |
| Review | A flush had a timeout of 600 s, after which a second scan would start beside the first. A process that restarted within each hour never deleted a body. | No timeout, and a flush at each start. That replaced the special case for the anchor. |
| Review | After a suspension of the machine, an expired lease counted as valid, since B3 read the monotonic clock. | Read the clock of leases. |
| Review | Each sweep walked every inactive branch, one call per block. | The request names the heights of the roots. |
| Review | One part of a block that did not exist held the only slot for large blocks. | A bound on the bytes of all parts, with eviction by trust and silence. |
| Review | A miner can append `OP_NOP` to a legacy input, which hides its sender. | A table of each output's recipient. The address file names older outputs. |
| 320 nodes, after a power loss | Nodes reported a reorg of 118 blocks: a batch of restored blocks ended in a stale sibling. | The pivot chain never shrinks during restoration. |
| A planted bug that 150 seeds missed | The power loss of all machines left the border node running, and it supplied the lost blocks. | It stops too. Seed 0 then catches the bug. |
| Review | A fetched body that the node rejected was the only copy. The later bodies stayed held, and the first was never requested again. | One copy per source, in order of arrival. Rejected and short responses do not restart the links' wait. |
| Review | New links took their turns before an older one, by ascending id, and could starve its blocks. | Turns in order of arrival. |
| Review | A miner whose members had no relay slot for it got no transactions. | It asks them for their templates in turn. Sending a template to each new subscriber would let a flood of subscriptions use up that traffic. |
| Campaign, 2 of 1,200 seeds | A node that had lost blocks was on a side branch above an unexecuted certificate. Its lost blocks waited for that certificate, which waited for the node to be on the pivot chain. | It is enough that the node's branch forks above the checkpoint's block. |
| CI under load | `genesis new --guard` took the survivors' last signature as an upper bound. The lost signer had been a quorum alone for 13 more blocks, so the true anchor was refused and an older one accepted. | `--last-certificate`. |
| CI under load | A scenario's clock started before its nodes had loaded the history. | The start time is chosen after they are up. |

## Evidence of censorship

The inclusion rules forget a transaction that one update finds neither excluded nor consumed. After a reorg, a displaced transaction was in neither the pivot chain nor the last template, which was up to 3 s old.
It also stopped counting as excluded once the only block that named it had died. So lateness started again at each reorg. The one seed of the first test passed by luck.

`bitcoin_figures` at that time, 4 signers, a 70% censor, six seeds:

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

### Probes of stale blocks cost 15 s

The first `litecoin-calm` with 300 signers had a median wait of 16.6 s, where 10 signers on two machines had had about 3 s. Each node's log showed 6,100 changes of its tip for 1,086 blocks.
To decide whether a fork contests the checkpoint, the inclusion rules listed its children, and that list probed every child that the node had not validated.
So each stale block that reached the checkpoint made every signer undo and redo 360 blocks, whose pivot time stood still for up to a tenth of the time.
A small network has almost no stale blocks, the simulator's requests take 2 ms at any depth, and its campaigns bound no wait.

Counting work needs no validation, so it now counts stored blocks. The p99 went from 20.3 to 4.0 s, and the tips changed 650 times.

### Exclusion by outpoint, and by half a template

| Attack | Cause | Fix |
|---|---|---|
| One stale block with 12 transactions of one first input started defense. | The age belonged to the outpoint, and passed from one transaction to the next. | It belongs to the transaction. |
| 460 kB of a censor's transactions hid a deposit. | Only half of the template was tracked. | All of it is. |
| An empty side block hid the honest blocks above it. | Only a child with transactions was probed. | Its descendants are. |

### Fair probes

The [fifth review](fifth-protocol-review.md) starved probes with a decoy that had five competitors: a probe gave up after four, and the decoy returned to the front of the queue.

| Option | Outcome |
|---|---|
| No limit on competitors | Kept. Each costs the attacker a block, and is validated on the way. So every probe resolves its block. |
| Round robin or FIFO | Not built. Invalid decoys can come faster than probes, and the queue's delay then grows until honest blocks are dead. |
| Newest first | Removed. An attacker that withholds its blocks is always the newest. |
| **A random block, alternating with the proposed one** | Chosen. A branch gets the share of the probes that it has of the unvalidated blocks, at any load, and the queue is gone. |

The test with four invalid decoys per honest block also passed before, so only the argument above supports the random choice over the old order.

Any proposer could start a probe by naming a stale block. With one every 3 s and a node that stalls for 300 ms, a block became final 18.9 s after the delay; defense had not started after 1,050 s.
Subtracting that time from ages would have left the wait. A probe gives its block no pivot time, so it is of use only for a required block, which needs evidence. Probes now need evidence too, and the wait is below 5 s.

### Support

Two attacks from the same review, both confirmed at Litecoin's parameters:

| Attack | Before | After |
|---|---|---|
| A censor ties the miner's branch, so a deposit is in one live block. It is in the worse half of the template, and a flood of 30 s per block pushes it out. | Not final after 40 honest blocks; final without the flood | Final |
| The miner holds a conflict that it does not mine, and stale blocks name the signers' transaction. | One block starts defense | Two do not, and four do |

Both came from counting blocks that *contain* the transaction, for as long as it stayed in the template. Support counts their descendants too, survives an absence, and decays with the stored blocks.
The second attack cannot be ruled out: to a signer it equals a censored miner with the same share. A decay of 1/16 leaves a wide margin to the 30% of the fault model.
Wrong guess: I first kept an absent transaction's support only while the template was large. Each honest block then reset it, and defense never started with 150 s blocks.

The price is a later start of defense against a real censor of 70%:

| Block interval | Defense starts, before | After | p99 wait in defense, after |
|---|---|---|---|
| 0.5 s, with a delay of 180 s | 35 to 55 s | 44 to 54 s | 7.9 to 11.0 s |
| 150 s | 811 to 6,333 s | 1,971 to 27,365 s | 1,349 to 2,352 s |

With 150 s blocks the censor lets some honest blocks pass meanwhile. The longest wait before defense was 1,589 to 5,327 s.
A displaced transaction lost its age while its support was below 3. Suspending the age instead cut that wait's median over 28 seeds from about 2,900 to 1,930 s, and defense starts after 2,843 to 13,240 s in the six.
`litecoin-censor` with 18 processes on one machine, the real delay and the interval of 1.25 s had a p99 of 9.2 s in defense, and a longest wait of 37.1 s before it. It was not repeated at full size.

## Data that Litecoin's block hash does not cover

Two nodes of Litecoin Core 0.21.2.1. One got an altered copy of each block, and then the original.

| MWEB | Alteration | Result |
|---|---|---|
| Not active | The integration marker on any transaction | **Stored.** The original is a `duplicate`. The outputs count as peg-outs, so the node later marked a valid block that spent one invalid. pawl's receipts would have had no sender. |
| Not active | An MWEB body or an extension block | Refused, and the original accepted |
| Active | A moved or missing marker, an MWEB body, no extension block, or a bit of the extension's header | Refused, and the original accepted |
| Active | One bit of an input's commitment | **`submitblock` never returns.** The node tries to connect the block in a loop, and had logged 46 MB when it was killed within a minute. |

pawl removes stray markers. It cannot check a commitment without the extension block's state, and a public node has the same defect. Litecoin's later tests expect the node to discard such a copy and accept the original.
Debian has 0.21.4 at most, so I could not find the first release that does; the check asks for 0.21.5.6, the newest that I found named as a fix for MWEB.
Such a node still stores an altered *side* block, which then reaches the mirror. In the model, the signer never followed that branch and never executed its certificate, until B1 had discarded copies fetched again.

## The CPU beside a node

The target is 30 ms/s for every node off peak. `perf` on small networks gave BLS 31% and the kernel 28%, and nothing else above 9%. `strace` showed 21 calls to the node per second, and 30 wakeups by a timer.

Three networks of 16 nodes ran side by side on one machine, with three seeds. The table has the median signer.

| Step | ms/s | Kept |
|---|---|---|
| Before | 31.3, 31.1, 29.3 | |
| 1. `submitblock` and the tip in one request; no read of an announced tip that is known; one request per 200 ms for all peers' transactions, which then share other frames. 12 calls per second remain. | 27.9, 28.5, 25.8 | Yes |
| 2. A cached cookie, no turn for an announcement of an accepted transaction, and the event loop's `timerfd` (idle-cost.md) | 26.3, 25.5, 23.3 | Yes |

The parts of each step were not measured alone. A second comparison had two seeds:

| Step | ms/s | Median wait, s | Kept |
|---|---|---|---|
| As step 2 | 24.6, 21.1 | 1.11, 1.10 | |
| 3. Push transactions to one link instead of two | 23.3, 21.7 | 1.15, 1.03 | No: no gain |
| 4. As 3, with a request per 400 ms | 21.9, 20.3 | 1.22, 1.31 | No: 4 to 11% is not enough, and the wait has no slack with more hops |

At full size, on the same 12 machines:

| Code | Median signer | Busiest node | Wait, p99 |
|---|---|---|---|
| Step 1 | 25.2 | 35.7 | 20.3 s |
| No probes of stale blocks | 25.1 | 35.0 | 4.0 s |
| Step 2 | 24.4 | 35.6 | 5.4 s |

So the target was met by the median and missed by the busiest node. In the last run 8 of the 12 machines had no node above 30, and the worst had 11 to 17% of its time stolen by the hypervisor. Its median went from 23.6 to 31.5 between the runs.
Before finality starts a signer uses about 13 ms/s, so agreement is nearly half of the cost.

The 5.4 s come from one race at the peak: three blocks at one height within 0.7 s, then two at each of the next two heights, and no certificate for 4.5 s. Each hop submits a block and reads it back before it relays it (B1).
Relaying on a valid header alone would shorten such races, but needs scrypt and the difficulty rules in pawl. It was not tried.
A third of the peak's blocks are stale. Step 1 may add to that, since a node then lacks more of a block's transactions; no full-size run precedes it.

### Second series

Side by side on a loaded machine, each change alone.

| Attempt | Measure | Without | With | Kept |
|---|---|---|---|---|
| 5. A signature cache in the test networks' nodes. `-maxsigcachesize=1` had left two entries. | Mean time from a large block's first node to each of 11 others | 207 ms | 137, 127 ms | Yes |
| 6. `TCP_QUICKACK` on RPC connections. Litecoin Core sets no `TCP_NODELAY`, so a block above 8 KiB waited 40 ms at each hop. | Median first hop of a large block, in consecutive runs | 53.7 ms | 11.8 ms | Yes |
| 7. `submitblock`, the tip and `getblock` in one request; a batch of transactions shares a wakeup | Median signer, ms/s | 24.2, 24.7, 25.0 | 24.1, 24.4, 22.0 | Yes |
| 8. `checkpoint_interval` of 1 s | Median signer, ms/s | 22.7, 23.4, 25.0 | 19.6, 21.9, 22.5 | No |
| 9. `checkpoint_interval` of 1.25 s | Median signer, ms/s | 22.7, 23.4, 25.0 | 17.0, 20.2, 19.8 | Yes |

| `checkpoint_interval` | Checkpoints, first seed | Median wait, s | p99 wait, s |
|---|---|---|---|
| 750 ms | 91 | 1.31, 1.56, 1.44 | 3.89, 3.88, 3.29 |
| 1 s | 72 | 1.54, 1.72, 1.47 | 3.53, 3.02, 3.00 |
| 1.25 s | 61 | 1.67, 1.79, 1.74 | 4.36, 3.07, 3.57 |

Attempt 9 is a trade, and no saving per checkpoint: the profile had BLS at 37%, the kernel at 22%, and no other function above 2%. The p99 comes from gaps between blocks, which the interval hardly lengthens.

At full size, with attempts 5 to 7 and 9 and the ordered functions of the release build, on 12 other machines of the same kind (commit c476d92):

| Median signer | Busiest node | Wait, p99 | Stale blocks at the peak | Largest node |
|---|---|---|---|---|
| 18.2 ms/s | 23.9 ms/s | 3.7 s | 9 of 112 | 28.0 MiB |

All three targets are met, in one run. These machines had at most 3% of their time stolen, so a part of the busiest node's gain is theirs; the median's 25% agrees with the attempts above.

The other four scenarios passed at their first complete run, with the code of "No probes of stale blocks". The last 220 s of `litecoin-deep-fork` and of `litecoin-censor` shared the machines with the start of the next scenario.
9,600 seeds of `pawl simulate --bitcoin` passed on that code.

## Recovery

| Option | Outcome |
|---|---|
| Port `genesis recover`, with its history file | Not built. It exists to carry balances, which this chain keeps by itself. |
| An anchor 100 blocks before the last certified one, so that immature coinbase outputs get receipts | Rejected. Certified blocks would be open to a fork for one more delay, and their credits would repeat. |
| New keys for the new network | Impossible. Their locks would follow the anchor. |
| **The last certified block as anchor, with the immature receipts and the guards' hashes in the genesis** | Chosen. The two networks' receipts are disjoint and complete, so a new database needs no migration. |

## Not built

- Blocks are sent whole. Compact blocks would need the mempool in pawl's process, and at 150 s intervals a block's transfer is a small part of the wait.
- The unfinalized blocks' records are in memory. A pause of a day at 2 blocks per second has 170,000 of them; at 150 s it has 576.
- No snapshots: a new node replays every certificate.
