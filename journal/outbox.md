# An outbox that only finality empties

Replaces rule B20, and with it these entries: `cancelled-payment-paid`, `cancelled-payment-displaced-its-replacement`, `acknowledged-child-restored-a-cancelled-parent`, `ancestors-conflict-displaced-an-acknowledged-payment`,
`announced-replacement-skips-the-mempool-save`, `failed-mempool-save-was-acknowledged`, `replacement-of-a-discarded-entry-skipped-the-mempool-save`, `stored-payment-counts-as-a-replacement`, `mined-replacement-kept-the-cancelled-payment`,
`missing-parent-ends-a-replacements-priority`, `mweb-backoff-restores-a-cancelled-payment`, `non-final-replacement-loses-to-the-cancelled-payment`, `resumed-branch-read-paid-a-cancelled-payment`, `retry-of-a-mined-original-removed-its-replacement`,
`retention-conflicts-and-copies`, `distant-conflict-leaves-a-payment-pending`, `reorged-payment-reported-unknown`, `payment-in-a-missed-border-fork` and `relayed-payment-after-a-crash-of-the-miner`. The length of that list was the problem.

## The problem

B20 stored every transaction that it saw, and deleted one when the mempool accepted a conflict. That promised a cancellation which no Bitcoin-family chain can give, and each race between two answers of the node needed another rule.
An independent tester (a model) then ran full blocks for the first time: of 33,600 displaced payments 23,800 were never mined again, and of a burst of 20,000 only 14,465 reached the next node. Litecoin Core also refuses the cancellation that the manual described.
No seed had seen any of this, because `pawl_sendTransaction` ran in an RPC handler, and the model node had no fees, lock times or limit on announcements.

The invariant is now: every acknowledged or displaced transaction ends `final` or `failed`, and only final state gives either answer.

## Decisions

### How a row learns that it has failed

| Option | Cost | Verdict |
|---|---|---|
| Ask the node (`gettxout`), as before | Up to 5,000 calls per query | The answer is reversible, and names no conflict. |
| A permanent index from each final input to its spender | Estimated 140 bytes per transaction, on every node, forever | The simplest logic, but storage is already 2.3 KB per transaction, and an upgraded store would need the scan anyway. |
| A `checked_height` per row, as the design note has it | A write per row and block | Not built. |
| One cursor over the final blocks, and an index of the rows' inputs | Nothing while the outbox is empty | Built. |

A row from a fork can conflict with a block that the cursor has passed, so it queues a rescan. With one cursor, a growing border fork would reset it at each block and starve the new blocks, so the rescan has its own range, and pauses in proportion to its size.
The mirror's own dead blocks need no rescan: the scan waits for them instead.

### What an untrusted block may claim

My first version took a coinbase's height from its position in the branch, and failed an integration transaction by that height too. Neither the position nor the marker is covered by a hash, so a lying border node, or one invalid block, could have made any transaction `failed`.
Now a row fails only by its own bytes: its inputs, or for a coinbase the height in its script. For the same reason, a client's copy of a mined transaction is never trusted with an MWEB part, whose forged inputs would fail the real one. That case answers 1015.

### Border forks are read after all

An earlier attempt was undone because a fork's double spend could displace an acknowledged payment, and its size evicted deposits. The first is now only a preference, which the acknowledged row wins; the second cannot happen, since nothing is evicted and a full origin leaves its blocks in the node.
A row per coinbase and a marker per block broke the bound on storage in `fork_of_20000_blocks_reaches_no_enforcing_node`. So empty blocks of the border add no row, and a branch keeps one cursor, plus one per 128 blocks.
Deleting the parent's cursor then gave its second dead child a wrong fork height; that height now comes from the scan.

### The note's "all others are a cache" was not enough

An invalidation evicts lock-timed payments from every enforcing node at once, so no link has them to repair from. Four existing tests need them back. So the cached transactions that a restart, reorg or invalidation removes enter the outbox, with their own capacity.
An ordinary eviction does not, or the outbox would be a second mempool again. Restoring them in the order of arrival brought back a replaced MWEB payment, which an existing test caught; of conflicts only the newest enters.

### Repair sends whole lists

Bucket digests would save little: two listings are seconds apart, so most buckets differ under load, and they lose the order of parents. 100,000 hashes are 3.2 MB per 50 s (calculated).
There is no set of refused hashes, because a refusal for a lock time must be retried. Each fetch lengthens the pause before the next round instead.
I kept the polling of templates, although repair overlaps it: for a miner without relay slots it takes a tenth of the inclusion grace, and repair up to a minute.

### Smaller points

- Expiry uses certified time, so a wrong clock expires nothing. A row with a child never expires, which protects ancestors at any distance without a search.
- A row whose lock height is above the tip is not submitted, and counts as not refused. So a replacement that a shorter chain has made non-final keeps withholding its original.
- The note has `pawl_forgetTransaction` for the operator, but the RPC has no credentials. It is off unless the config allows it.
- An acceptance counts only if the mirror has the node's tip. Otherwise a parent that was mined during the call would be in no row and no stored block. I found this by reading; no seed did.

## Results

The machine was shared, with a load of 40 to 90 on 32 cores, and each figure is from one run.

| Check | Result |
|---|---|
| The tester's reorg of full blocks (N3) | Every transaction of the 24 displaced blocks is mined again. |
| The tester's burst (N4) | 20,000 of 20,000 reach the next node in 34 s. |
| The tester's cancellation (N5) | The control passes. The cancellation itself is no longer promised. |
| The tester's random faults, seeds 7101 to 7103, 120 s each | All pass, with 1,464 payments. |
| `pawl simulate --bitcoin`, 2,000 seeds from 6000000 | All promises held. |
| Three planted bugs in the outbox | `Delivery` finds each within two seeds. |
| A planted acknowledgement before the sync | 100 seeds miss it, and a scripted power loss finds it. |

Not measured: throughput, and a fork of hundreds of full blocks.

## Wrong guesses

- Four of the first 300 seeds ended with a `pending` row, and I searched the scan for a missed conflict. All four had a lock time from a displaced fork of 700 blocks, which no block could yet satisfy. The checker's timeout now starts at that height. It is also the best argument for a final-only wallet.
- Three scripted tests failed after a rebase without any fault of the outbox. The simulator draws request times and block times from one generator, so each new request changes the blocks. Each test relied on its seed: on a long gap, on the absence of a long tie, and on the node that a lock was sent to. They now script that.
- I expected less code. Without tests it grew from about 3,500 lines to 3,630, of which repair, the migration and the operator's methods are about 400.
