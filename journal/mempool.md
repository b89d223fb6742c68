# A mempool that follows effects

## Problem

A busy sender's nonces arrive out of order, concurrent blocks repeat transactions, and a miner can include nonce n + 1 alone, so that it is
skipped. Removing a transaction when a block includes it would lose it in each case. There are no fees to rank by, and a reorg may return more
transactions than the mempool holds.

## Decisions

- A transaction leaves only when the latest state has used its nonce. Undone and skipped transactions come back from the stored bodies.
- What does not fit goes to an overflow table in the store, which drains ahead of new submissions.
- A full mempool evicts by rank; see [mempool-eviction.md](mempool-eviction.md). That replaced a first-in, first-out overflow queue and a limit of half of the capacity for blocked transactions.
- A miner first executes the blocks that its references add. Otherwise, under a censor, each honest block would repeat the whole backlog: at 11
  transfers a second and 200 s, 330 KB a block (calculated).
- `failed` is derived at query time from a stored (sender, nonce) and the final nonce, so finalization searches for no losers. These rows are never deleted.
- Batch verification takes its coefficients from a hash of the whole batch, so it needs no randomness of the host.
- A transfer of 0 is valid, since a refusal would leave a gap in its sender's nonces and a transfer to oneself is just as free. Without fees, anyone with
  one unit can fill blocks; transactions are then mined by rank.

## What failed

- "Ready" first meant "no gap, and funded". Seed 205 of the model test, with a mempool of 8 transfers, ended with an applicable transfer that was never mined.
  Reading the code gave two ways for ready transactions to become stuck and hold the mempool full until they expired, which also stopped the overflow queue: a
  skipped stake transaction before them, and a competing transaction that spent their funds. Now whatever follows a pending stake transaction is blocked, and a full mempool
  executes its content and evicts what does not take effect. Both cases have a test, and seeds 0 to 999 pass in all three configurations.
- After a reorg, the later nonces were moved to the overflow queue before the returned earlier ones. They came back first and held half of the capacity, so
  208 transfers were not mined within 40 blocks of 8. Eviction now comes last.
- Expiry ran when the tip height was a multiple of 64, which a node that updates once a second can miss. It now runs when the height crosses one.

## Can the tests fail?

Four bugs were planted, one at a time, and the model test caught each with its default 16 seeds: no new execution after a term change, an undo that restores a
pruned version, a snapshot that ends inside an epoch taken as complete, and no replay of receipts at a restart.
