# Repairs to the inclusion rules

> Partly replaced by [Undoing the first deep reorg, and contests as evidence](first-reorg.md).

Problem: the rules of 43bdc43 stalled a signer after a large reorg, shut out an honest miner that lagged by 4 s, took load and slow votes for censorship, let one block displace 388, and ignored the block rate.
[Another design](inclusion-lists.md) was no better. Figures are waits beyond a 180 s delay in the simulator, under a 70% miner, from two to four seeds.

## The changes

| Defect | Change | Before | After |
|---|---|---|---|
| An update outlasted its interval, and ran again for every input | The next clock reading measures it, and three times that must pass. Recovery, reads and side blocks are sliced. | Stalls of 166 s and more, on processes | A p99 of 2.0 s from the pivot block |
| The base passed the fork point of every honest block | A block that leaves out the latest transaction must be as old as it is. Roots are deeper by that lateness. | 0 of 35 deposits at a lag of 5 s | All, under 25 miners at 30 s |
| A 1% miner aged one nonce in many short periods | An entry that cannot take effect is dropped | Defense in 83 minutes | None in two hours |
| Slow votes were evidence | Pivot time is capped at the delay only beside a contested fork | Defense after 90 s | None |
| The tolerance removed the limit on depth | It no longer applies to depth. A contested fork is accepted after three round changes. | 388 blocks displaced | At most 32, also in a window |
| Overload was evidence | Saturation or a full tip excuses up to 60 s | Defense in 3 of 4 bursts, on processes | None |
| Ages ran for 30 s per block, and counts suited 2 blocks/s | Ages always run, and the counts follow from blocks per delay | 4.2 hours with 150 s blocks | Under ten honest blocks |

The excuse has a limit because a majority miner can fill its own blocks, or load the signers, for ever.
The block count is at least 2 because a deposit should be final after three honest blocks even with one block per delay. On such a chain a 10% miner can start defense by luck; with six blocks per delay it needs six in a row.
One reorg is now evidence at 75% of the delay and not 50%. Thirty honest blocks of `handoff-reorg-small` take 36% ± 7% of its delay, so the old threshold failed about one run in twenty, by arithmetic.
That made the first attack of `staged_reorg` 127 s instead of 90 s, and was undone: the threshold is 50% again, and needs 192 blocks instead of 128.
The forks of a 30-block reorg by a 70% miner hold 100 ± 15 blocks at any block rate, and 192 blocks take 96 s at the default one.
That model was wrong for processes: on a loaded machine, 3 of 24 runs of `handoff-reorg-small` had evidence. Its delay is 7 s, and spreading the forks adds a second or two to the lateness.
The threshold now adds `2M` for that, which is 4 s, and changes nothing at the default rate.

## Wrong guesses

- Deleting suspended entries altogether. A miner could then reset a deposit's age by making an update incomplete, with 32,768 transfers. They remain for that case only.
- Requiring a block to consume *every* old transaction. Two locks for one key exclude each other, so no block could. Such locks are now not tracked, and the rule names only the latest transaction.
- Capping pivot time did not shorten `balance` at first (317 and 391 s): a brief flip to the other fork counted as the deepest reorg, and hid the lateness that followed. A reorg that is undone now explains nothing. With the three round changes, that gave 244 and 254 s.
- Checking the coverage of a contested fork. Under load its blocks exceed the budget of execution, so the deadlock would never have ended.
- Delaying a miner's requests by 30 s. They time out after 20 s, so it never fetched a released fork. The test now delays them by 8 s, and all else by 30 s.

## Each heuristic, disabled alone

Twenty-two cases, with 0 and 99 malicious seats, and four test files; before the change to `balance` above. The table has the worst effect.

| Disabled | Effect |
|---|---|
| Restoring a displaced chain | `staged_reorg`: 124 to 299 s |
| Advancing the base over pivot blocks | The mean p99 rises by 2.4 s |
| Its shorter wait for a block with transactions | `aged_spends` on a split network: p99 13.5 to 17.7 s |
| Its longer wait for an empty block | `balance`: p99 12.3 to 21.4 s |
| Its condition on reach | `aged_spends`: p99 9.6 to 12.0 s |
| Premature blocks | A lagging miner's deposits are never final |
| Roots deeper by the lateness | A lag of 5 s: 84 to 154 s |
| `H` in place of `L` | `dilute` with a lag of 5 s: 78 to 95 s |
| `L` as the second key | `waits_of_two_reorgs_do_not_add_up` fails |
| Sufficiency | `aged_spends` on a split network: p99 13.5 to 16.5 s |
| The signer's comparison with better blocks | `rebalance`: p99 11.4 to 16.0 s |
| Its comparison of ages | `balance`: p99 11.9 to 17.3 s |
| Its comparison of pivot times | `rebalance`: p99 11.2 to 14.8 s |
| One lateness as evidence | `balance`: 317 to 492 s |
| The cap beside a contested fork | `balance` never ends |
| Tracking referenced blocks | `crowd_out` succeeds |
| The five below | None |

Those five stay, because each answers a case that the 22 lack. That is reasoned, and only a unit test shows the last three:

- Ages that run backward: links take 35 s to time out in a partition, which is more than the grace.
- A full block is sufficient: no other block is, if the backlog exceeds one body.
- Half of the coverage for a side block: malicious proposers could otherwise require one deposit per round trip of a lagging miner.
- The accumulated late time: a miner could otherwise add 29 s to every wait.
- No gain from a displaced chain: one deep reorg must win.

Deleted: the weight as distinct from the lateness, the suspension of ages without blocks, the separate measure with capped pivot time, the tolerance in the depth, and from version 3 the doubling of the window.

## The first attack of a balancing miner

Signers on two forks certify neither. Evidence comes at `D + G` after the fork, and the required block then waits a delay on half of the signers, so 210 s is the floor. The longest wait of `balance` and `rebalance`, with 0 and 99 malicious seats:

| Attempt | Seeds | Longest wait |
|---|---|---|
| Three round changes end the deadlock (above) | 4 | 257 s |
| The round timer's backoff restarts with the evidence (kept) | 8 | 224 s |
| Also a grace of 20 s | 8 | 215 s |

The rounds before the evidence had doubled the timer to 30 s, although the network was fast. What remains above 210 s is the time until a block names the deposit and crosses the 8 s link.
The default grace stays 30 s: it also sets `M`, the time in which honest nodes must see the same blocks, and a chain can choose 20 s.
Counting no pivot time at all beside a contested fork would give evidence at `D`. It was rejected by reasoning: the fork of a healed partition would then start defense without any pause in finality.

## A miner that lags by 30 s

The first test of this delayed requests by 8 s and handshakes not at all. With every frame delayed, nothing became final above a one-way lag of 8 s. The longest wait under `censor`, one seed:

| Lag | Before | Timeouts above a round trip | Also 256 offers per peer | Also offers while behind |
|---|---|---|---|---|
| 8 s | 128 s | 128 s | 95 s | Not run |
| 10 s | Never | 221 s | 132 s | 132 s |
| 20 s | Never | 2,968 s | 296 s | 296 s |
| 30 s | Never | Never | Never | 430 s |

- A node kept 8 offers per peer, and a download takes two round trips. With more than 8 blocks in that time, the next announcement again lacked its past, so the node trailed by up to four round trips for ever.
- A node that was behind fetched only certified blocks. If a download outlasted the interval between checkpoints, it was behind again at its end, and stayed a whole delay below the tip. A lag of 1 s sufficed; the random runs found it too (seeds 877 and 5161085).
- The first form of that repair let the certified download cancel the others, which then started again at once: a busy loop (seed 5162499).
- A longer ping timeout changed nothing.
- With a `max_epoch_blocks` of 8 or 16, one response held fewer blocks than were mined in its two round trips (seeds 6644861 and 6653133). A response now holds at least 256.

Under `skip` at 30 s, nothing became final. The first explanation, that each block has transactions which only a request brings, was wrong. A trace showed three causes:

- The censor's blocks repeat all pending deposits, 82 kB/s in the end, and a download receives 1 MiB per round trip, or 17 kB/s. Short ids do not help, since their responses cover the same bytes.
- A rebuilt block with one unverified signature waited for the round trip of its link's download.
- The miner replaced a peer every two minutes, and lost that link's offers and outstanding requests. A new link takes it three minutes to use.

| Attempt | Runs | Result |
|---|---|---|
| No request for headers that the link has announced | 2 | Nothing final. Not kept. |
| 1,024 offers per link | 1 | At the tip for 20 s. Not kept. |
| Bodies requested ahead from one link | 4 | One never, the others after up to 2,877 s |
| Also verification beside the download, and requests ahead on each link | 2 | One stays at the tip; the other loses it at a rotation. |
| Also no rotation without a lease | 4 | All final, after at most 1,097 s |
| The same, ahead only from chosen peers, so that no other can take a window (kept) | 6 | Five final, after up to 3,910 s; one not after 3,600 s |

**The target is still missed.** The miner now mines near the tip, but defense starts late. The likely cause was not traced: a signer needs two round trips for the dead blocks that the miner references, and the block is dead by then.
Transactions that a signer first receives in a block are not relayed, so the miner's tip alternates between 30 and 90 s of age. Sending them with the announcement was not tried: a censor can exceed any limit on that.

## Block counts

The counts 16 and 128 first meant "derived from the block interval", so that chains of earlier versions would get the repair, and any other value was taken literally. They are now upper limits on the derived counts, which gives the same defaults without the special values.

## A transaction that no honest block can consume

An independent review broke P6 with one block. A flood of top-ups took the 16 pairings of every honest block, and a block named one more lock. The signer's own imitation of the template stopped at a sender's second stake action,
so it saw room for that lock. Its lateness started defense after 31 s, and then grew until no honest block covered three quarters of the weight: under a censor, a deposit was not final after 900 s.

Looking for others of the kind found two more. A miner executed its referenced blocks depth first, and the ledger by hash, so two sibling blocks could skip a nonce that every honest miner believed consumed.
And a referenced double spend could overdraw a transfer that still looked funded at the tip.

| Option | Result |
|---|---|
| Track no stake action | Rejected. A miner could then censor registrations and evidence for ever, and any deposit behind them. |
| Track only what the referenced blocks consume | Rejected. With rare honest blocks, one dies before two further blocks make it evidence. |
| Accept any block once it has waited | Rejected. A decoy is always older than the honest block, and would win each time. |
| Execute the block that this node would mine, in the ledger's order | Kept. It replaces the imitation and the rule on conflicting stake keys. |
| After `3D/4` on one base, leave out what no block consumes (I8) | Kept, so that a difference between mempools costs a delay and not P6. It replaces the limit of `D/2` on premature blocks. |

That limit had also shut out a miner with a lag of 30 s under `aged_spends`, which cost it one more round trip for a body.
One difference between mempools was left: a miner that held a starved lock refused the named transfer with the same nonce. A block's transaction now replaces such a lock.

## The end of a burst

The overload test did not look at defense. With its delay of 1 s, a burst of 15 times the load started defense in 4 of 8 seeds, mostly as the backlog drained: a signer was no longer saturated, and some miners still were.
Saturation now excuses lateness for a further 30 s, within the same limit of 60 s. That gave 0 of 16 seeds.

## Pairings again

A second review gave the miner locks and the signer transfers with the same nonces, so only the miner's pairings were full. A signer cannot know that, so it now tracks a transaction that needs a pairing only in a referenced block, which honest miners execute whatever they hold.

## Transactions that only a censor can consume

A [fifth review](fifth-protocol-review.md) found a third way to make a transaction late that no honest block consumes, and gave each of two decoys one of them, so that no block was sufficient.
Each earlier repair had closed one source of such transactions. This one also limits what any source achieves.

| Option | Result |
|---|---|
| Track no transfer that depends on a pending one | Kept. It closes that source. |
| Above an overdue base, ignore what only the mempool holds | Built, then replaced. It needs honest blocks to reference each other, which a censor can prevent. |
| Above an overdue base, take the best block without a threshold (I8) | Kept, and not enough. A censor with many such transactions spends one per decoy, and the base is never overdue. |
| Judge a block only by what could still take effect after it | Not built. It executes every tracked transaction after every candidate. |
| Stop the age of an uncertain transaction at `D` (I2) | Kept. The next transfer of a funded sender cannot fail on any branch, so it alone has weight after `2D`. |

The price is that the case of two decoys may cost two delays, where the replaced rule cost three quarters of one.

## Honest blocks that no block references

One side block with 500 dead ones cut the quota of every honest block, so W11 now limits the referenced transactions. The review then used up exactly that limit: no honest block could reference another,
and a flood kept the deposit in the second half of each body, which is not tracked. Any fixed limit has this defect, since honest blocks inherit each other's past.

| Option | Result |
|---|---|
| Track the whole template | Rejected by reasoning. A flood that differs between signer and miner would start defense. |
| Track what any live side block holds | Rejected by reasoning. One block at the edge of W12 is never referenced, and stays live for a delay. |
| Track the side blocks of the last four block intervals | Built. Frames in bursts of 8 s defeated it, and so did replayed dead blocks, which took the searched indexes. |
| Let the age of every missing transaction run backward | Built. A Bitcoin deposit that floods mostly keep out of the template was then never evidence. |
| Track side blocks while they are a third of the last live blocks | Built, and passed. By arithmetic, a censor with 70% that also orders the arrivals can dilute them. |
| The same with a quarter, and a backward age only for these | Built. A lagging miner's blocks form chains, and only the first of each holds the deposit. |
| Also counting the descendants of a block that holds it | Kept. It holds against a censor below 75%, and a miner needs 12.5% to sustain an age. |

**Still open:** a censor with 80% halts the deposit, and so does one with 69% whose flood fills three of four honest blocks. Both are forms of the flood that fills every block, at half to three quarters of its size.
No threshold separates them from a small miner whose blocks cannot be referenced. Two designs would need none, and were not built:

- Each body starts with the oldest transactions that a block has named, and signers track those. A transaction must then keep its position in the mempool across a reorg, which it does not.
- Half of the templates, at random, use half of each limit of W11, and signers track every block that could be referenced alone. A fixed choice fails, because the censor can meet any limit exactly.

## Rounds under a balancing miner

The test of `rebalance` passed only within its spread: 25 and 27 s had been seen against a limit of 20 s. The long waits were runs of failed rounds. A proposer in the half that lacked the honest block
proposed nothing, and that half ran no timer, so each such round took 4 s. Signers now tell the proposer which block they would require, and it fetches that block (A12).

## Pruned history

Seeds 9004393 and 8085213 stalled a node of a version 1 chain whose missing checkpoints every peer had pruned. The product defect was that a node pruned before any snapshot could replace that history; it now waits (N1).
A node without a retention still needs a peer that has all checkpoints, so the simulator now keeps one, as the manual demands of operators.
