# Stale blocks start defense, and a real censor starts it late

**Found by** a model, in simulations with 150 s blocks. The first is still open. [Overtaken blocks](../first-reorg.md#slow-blocks) have since shortened the second, and its test passes.

**Why no rule fixes both.** In one history, honest miners mine a transaction and a censor displaces their blocks. In another, a conflict keeps that transaction out of the honest miners' mempools, and an attacker mines the same side blocks at the same times.
A signer has the same blocks and the same mempool in both, but should defend only in the first. So whatever number of blocks starts defense against a censor, an attacker can give up as many. And the time until honest miners find that many has no bound.

**Attempt.** The support that counts as evidence (rule B15) was varied, with 32 seeds of a 70% censor each.

| Support | Two stale blocks start defense | Four do | Runs without defense after 4.5 hours |
|---|---|---|---|
| 1 | Yes | Yes | 0 |
| 2 | Yes | Yes | 0 |
| 3 | No | Yes | 3 |
| 5 | No | No | 4 |

Each value meets at most one of the two targets, so it stays at 3.

**Tests.** `open_defect_four_stale_blocks_with_a_pinned_transaction_start_no_defense` and `open_defect_defense_with_150_second_blocks_starts_within_270_minutes_for_every_seed`, which are expected to fail.
