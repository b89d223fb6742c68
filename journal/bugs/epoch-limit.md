# Bounding an epoch's transactions

## Problem

A checkpoint of several epochs was limited to 65,536 transactions, but one epoch was not: 2,048 blocks of 2 MiB. Its receipts are computed in
memory and stored as one value, so about 700 full blocks would exceed SQLite's limit on a value and stop every node, at every restart. This was
found by reading; the crash was not reproduced.

## Options

The figures are calculated, for a miner with 70% of 2 blocks a second and a delay of 180 s. Only the chosen option was built.

- **An epoch above a limit of transactions is dead,** like one above `max_epoch_blocks`. This was the plan, and it breaks the inclusion rule. A required
  block moves one epoch per delay. The miner makes 252 full side blocks in that time, and 10 fill an epoch of 131,072 transactions. Honest miners merge
  oldest first, so the backlog ahead of an honest block grows without bound.
- **A checkpoint that ends inside an epoch.** It changes the checkpoint format, the DAG and every verifier.
- **Receipts in chunks.** It removes the failure in SQLite, but not the 28 million receipts that a signer executes in memory before it votes.
- **Skip all transactions after the first 131,072.** The miner grinds small hashes, sorts first, and displaces every honest transfer.
- **An equal quota per body (chosen, rule L18).** The DAG, fork choice and the inclusion rule do not change. Short bodies execute whole, and long ones share the rest.
  A skipped transaction already returns to the mempool. A miner applies the same quota to the blocks that it references, so it repeats what they will lose.

## Cost

In an epoch of 420 full blocks the quota is 312 transactions. Honest blocks, 30% of them, then carry about 39,000 per requirement, which is 110 to
190 a second. A higher rate waits until the attack ends. Bodies are still read whole, so an epoch's time remains linear in its bytes; its memory does not.

The tests use 11 full blocks: the limit holds in the final and the latest state, a deposit behind them is final, and the excess is mined again. No
simulated miner fills its blocks, so the quota has not been run together with the inclusion rule.
