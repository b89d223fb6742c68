# The inclusion rule

> Partly replaced by [The rolling requirement](rolling-requirement.md).

Commit ff91ae7 replaced this design by the [rolling requirement](rolling-requirement.md). Rule numbers here are those before it.

Problem: a majority miner can keep every deposit from becoming final without breaking P1 to P5. The target is 5 delays at p99 against a 70% miner.

## The starting design missed the target

It named a required block and let weight choose among the *entry blocks* that include it. It held against the five modeled strategies, though `withhold` reached 4.9
delays. Two new miners beat it:

- **`stall`, 6.5 delays (9.8 at 90%).** Displacing a block just before it is eligible costs one delay of honest work the first time, two the second, and so on, so 70%
  pays for three in a row. A requirement needs a checkpoint, which needs an eligible block: three restarts. Entry blocks compete by weight: three more.
  The model's `restart` missed this because it let the honest blocks on its last fork become final.
- **`flood`, 5.5 delays.** A live block references a reusable dead fork of 2,046 blocks. Honest blocks reference that block, so their epochs are full, no later honest block can
  reference them, and they die after 180 s, before they are overdue.

## Options

| Option | Result |
|---|---|
| Refuse a proposal without a requirement in the first rounds | Not built. It stops only a malicious proposer's omission, and neither of the two stalls. |
| Favor the incumbent fork by its pivot time | Not built. Any local threshold lets a timed release split the honest nodes, and on paper each split costs the attacker what a restart costs now. |
| Choose the entry block with the lowest hash | Not built. The attacker withholds many and releases them in descending order. |
| Route the pivot chain through the required block | Removes the second stall, and the entry-block code. The first stall remains: 4 delays at 70%, as for `restart`. |
| Also let a checkpoint repeat its pivot to open the requirement | **Chosen.** The committee no longer needs the miner's consent, so the wait barely depends on the hash share. |

The last two were measured only together. Details:

- The score is a sum of ages, not "covers the oldest", because a flood of older leaves would spend a requirement on one leaf. A block's past is the union of its ancestors' epochs, so one
  traversal scores all candidates, and the half-epoch limit that `flood` exploited is gone.
- Pivot times are added so that a malicious proposer cannot force a one-block fork that merely references the tip. My first version counted displaced branches too; by arithmetic
  that could have reverted a fork that had legitimately won.
- My first version also made a block overdue at 210 s in all cases, so every reorg deeper than the grace would have opened a requirement, often with a repeated pivot. A block
  in the past of the tip now gets a second delay. That costs one delay against `merging_restart`, which I wrote to exploit it, and keeps the pivot increasing in ordinary operation.
- Miners keep blocks that were dead on arrival to a quarter of an epoch, which defeats `flood`.

## Measurements

Measured in the simulator: production engines, 9 signers with 300 seats and one miner, 180 s delay, 30 s grace, 2 blocks/s, 40 ms links,
0.5 deposits/s. A wait runs from submission to verified credit, in delays. The malicious seats send false reports and propose useless
requirements. Each row is 2 seeds of 3,600 s (`flood`: 1 seed of 1,200 s); no checker reported a violation. The current rule was measured at commit eb91602,
and the starting design's entry blocks at dd998e5.

    cargo run --release -p pawl-sim --example attack_figures -- 0.7 2 3600 STRATEGY

With 70% of the hash rate:

| Miner | Malicious seats | Deposits final | p50 | p99 | Max | Entry blocks: p50 | p99 | Max |
|---|---|---|---|---|---|---|---|---|
| `censor` | 0 | 3635 of 3635 | 1.59 | 2.16 | 2.24 | 1.63 | 2.21 | 2.27 |
| `censor` | 99 | 3635 of 3635 | 1.59 | 2.16 | 2.21 | 1.63 | 2.20 | 2.26 |
| `withhold` | 0 | 3635 of 3635 | 1.24 | 2.90 | 3.00 | 2.82 | 4.87 | 4.97 |
| `withhold` | 99 | 3635 of 3635 | 1.28 | 2.92 | 3.00 | 2.80 | 4.91 | 5.00 |
| `flip` | 0 | 3635 of 3635 | 1.25 | 2.01 | 2.05 | 1.83 | 2.94 | 2.98 |
| `flip` | 99 | 3635 of 3635 | 1.24 | 2.03 | 2.06 | 1.83 | 2.95 | 3.03 |
| `restart` | 0 | 3635 of 3635 | 1.05 | 2.00 | 2.04 | 1.94 | 3.92 | 4.00 |
| `restart` | 99 | 3635 of 3635 | 1.05 | 2.00 | 2.04 | 1.94 | 3.92 | 4.00 |
| `merging_restart` | 0 | 3635 of 3635 | 1.93 | 2.97 | 3.01 | not run | | |
| `merging_restart` | 99 | 3635 of 3635 | 1.93 | 2.97 | 3.01 | not run | | |
| `bush` | 0 | 3635 of 3635 | 1.05 | 2.00 | 2.04 | 1.50 | 2.97 | 3.03 |
| `bush` | 99 | 3635 of 3635 | 1.05 | 2.00 | 2.05 | 1.58 | 2.97 | 3.03 |
| `early_publish` | 0 | 3635 of 3635 | 1.05 | 2.00 | 2.04 | 1.58 | 2.97 | 3.03 |
| `early_publish` | 99 | 3635 of 3635 | 1.05 | 2.00 | 2.05 | 1.50 | 2.97 | 3.03 |
| `decoy` | 0 | 3635 of 3635 | 1.58 | 2.16 | 2.22 | 1.64 | 2.27 | 2.38 |
| `decoy` | 99 | 3635 of 3635 | 1.57 | 2.16 | 2.21 | 1.63 | 2.27 | 2.38 |
| `stall` | 0 | 3635 of 3635 | 1.05 | 2.00 | 2.04 | 2.17 | 6.48 | 6.87 |
| `stall` | 99 | 3635 of 3635 | 1.08 | 2.59 | 2.98 | 2.17 | 6.49 | 6.88 |
| `flood` | 0 | 608 of 608 | 1.58 | 2.15 | 2.20 | 2.65 | 5.45 | 5.48 |
| `flood` | 99 | 608 of 608 | 1.59 | 2.16 | 2.18 | 2.66 | 5.45 | 5.48 |

With 90% (1 seed):

| Miner | Malicious seats | Deposits final | p50 | p99 | Max | Entry blocks: p50 | p99 | Max |
|---|---|---|---|---|---|---|---|---|
| `stall` | 0 | 1748 of 1748 | 1.09 | 2.05 | 2.10 | 3.58 | 6.87 | 7.00 |
| `stall` | 99 | 1748 of 1748 | 1.09 | 2.05 | 2.10 | 3.73 | 9.82 | 10.00 |
| `merging_restart` | 0 | 1748 of 1748 | 1.99 | 3.06 | 3.17 | not run | | |
| `merging_restart` | 99 | 1748 of 1748 | 1.99 | 3.06 | 3.17 | not run | | |

I expected the 99 seats to add several delays by omitting requirements. They added little under either rule at 70%, perhaps because they omit only half of the
time and hold a third of the turns.

Two mistakes in the tests: `bush` at first delayed nothing, because a node keeps 8 offers per peer and dropped most leaves of a frame; the regression test now
requires each miner to delay a deposit. And the censor's bound of 2.5 delays failed with a 40 s delay (2.77), where a lucky honest lead of about 20 s is half a delay;
that case now runs with the real 180 s.

## Review of the changed checks

The rule changed two checkers and one test. A model that wrote none of the changes checked them.

- **P2, a repeated pivot: needed, but too loose.** It skipped height 1, and it knew only *whether* a block was required. The history now records the block. From height 1, P2 checks that a repeated pivot
  opens a requirement and credits no deposit, that a required block was mined and strictly descends from the pivot, and that an open requirement is never replaced.
  It cannot check that a requirement was due or was closed correctly, because the history has no references between blocks.
- **P5, genesis as a pivot: too loose.** With P2's gap, a checkpoint 1 that named genesis and opened nothing passed every checker, where the old P5 had refused it. The exemption now holds at height 1 only, on P2's terms.
- **The censor at 180 s: right, but it lost coverage.** The bound of 2.5 delays is stated for the default delay. If luck explains the 2.77, the excess over `2D + G` should not scale with `D`, and it does not:
  the longest wait of each of five seeds exceeded it by 0.7 to 12.1 s at 40 s, and by 0.3 to 12.7 s at 180 s. But the move dropped the short case and halved the run to three delays.
  The test now runs six delays at 180 s with the bound of 2.5, and also at 40 s with a bound of 3.0, below the 3.5 of the other miners.

## The balancing miner

`balance` keeps two forks at equal weight, while the network delays blocks by 8 s between two groups of signers. Votes are not delayed. The network serves
the miner until 8 delays after the last deposit. The setup is otherwise as above, at 70%; the malicious seats abstain.

| Rule | Run | Malicious seats | Deposits final | p50 | p99 | Max |
|---|---|---|---|---|---|---|
| Without I8 | 1 seed of 1,200 s | 0 | 608 of 608 | 11.88 | 14.95 | 14.99 |
| Without I8 | 1 seed of 1,200 s | 99 | 608 of 608 | 11.94 | 15.02 | 15.05 |
| With I8 | 1 seed of 1,200 s | 0 | 608 of 608 | 2.22 | 3.30 | 3.33 |
| With I8 | 1 seed of 1,200 s | 99 | 608 of 608 | 2.36 | 3.70 | 3.77 |
| With I8 | 2 seeds of 3,600 s | 0 | 3635 of 3635 | 2.26 | 3.33 | 3.66 |
| With I8 | 2 seeds of 3,600 s | 99 | 3635 of 3635 | 2.37 | 3.78 | 4.04 |

Without I8 the waits match the length of the attack, 14.7 delays. The rows with I8 predate the bounded retransmission of A13.

| Option | Result |
|---|---|
| Open a requirement after rounds have failed for `G` | Not built. After a healed partition rounds can fail for `D`, so an ordinary heal could repeat the pivot. |
| Accept any live block that is old enough | Not built. A malicious proposer could require an empty child of the checkpoint in each deadlock. |
| Wait for `D + G` of failed rounds, and score candidates by ages alone, from the checkpoint | **Chosen.** All groups compute nearly the same scores, and the required block must cover the old blocks. |

## The rebalancing miner

Failed time started again at each height. `rebalance` exploits that: every `D + 2G/3` it moves one group of signers to a new fork under the first block of the other group's fork. That empty block
becomes final a delay later, and the groups disagree above it. My first version moved every `D` and reached only 4.1 delays, because both groups then had overdue blocks at the same moment.

| Rule | Commit | Malicious seats | p50 | p99 | Max |
|---|---|---|---|---|---|
| Failed time per height | e338237, before a rebase | 0 | 2.23 | 4.94 | 5.26 |
| | | 99 | 2.60 | 5.20 | 5.44 |
| Failed time carried over | The same, with only that change | 0 | 2.16 | 3.95 | 4.16 |
| | | 99 | 2.42 | 4.23 | 4.43 |
| Failed time carried over | c468a67, with other changes to the voter and to relay | 0 | 2.25 | 3.99 | 4.41 |
| | | 99 | 2.53 | 4.69 | 5.04 |

Each row is 2 seeds of 3,600 s. Under the old rule the attack ended only when lag made blocks overdue for both groups.

The carry is limited by the lateness of the oldest unfinalized block in the tip's past, so it is zero in ordinary operation. A reset at the first height without a failed round would let the miner
finalize two blocks in a row. Blocks outside the tip's past do not count, because a miner can keep one there forever. A requirement resets the carry.

I expected 3.4 delays and set the new test's limit to 4; with 99 abstaining seats it measured 4.46, as under the old rule. The trace showed why: signers that have just been moved have no eligible block and run no
round timer, so rounds stall instead of failing, and only 20 to 80 s of a 200 s height counted. They resume when blocks are overdue, which gives `4D + 2G` plus the last rounds. The limit is 4.6, which the old rule
misses with 4.88. Running the timer in that state should remove up to a delay. It is not built, because it could make an ordinary healed partition trigger I8.

## Rare honest blocks

Seeds 62442 and 97338 had two causes. Each fix alone fails `rare_honest_blocks.rs`.

- **A bypassed block was deleted** at an age of `D` to `2D`, unless another honest block had referenced it by then. At 0.1 honest blocks per delay, without retention, `withhold` censored 12 honest blocks in a row.
- **The 2 s wait of I6.** With `D` below 2 s, the censor's fork was always about to be eligible, so no proposer repeated the pivot, and the next checkpoint bypassed the overdue block. I had not expected this one.

| Option | Result |
|---|---|
| Require the block before a checkpoint bypasses it | Not built. One late block of a minority would revert a delay of the heavier chain. |
| Remember only the age of deleted blocks | Not built. It opens a requirement, but nothing in the score distinguishes the next honest block from the censor's. |
| A miner references its own bypassed blocks | Not built. The wait would depend on one miner's rate and not on that of all honest miners. |
| Choose only among candidates that cover an overdue block | Not built. A miner can keep an old block that honest miners cannot reference (I7), and would then win every requirement with one block. |
| Retain every block that was live on arrival | Not built. After a partition, or a race with a certificate, honest miners would reference the dead heavier fork, and other nodes would fetch it. |
| Retain blocks that lost by weight some time before the checkpoint, and reference them first | **Chosen** (I9). |

A retained block is overdue while no live block covers it. The old I3 would then have required the censor's tip, again and again, and an honest block would have had to wait for that requirement to close. So the best
candidate must now also cover an overdue block. The comparison is still with all candidates.

Result, over 10 strategies, 90% with `D` = 1.6 s and 99% with `D` = 6 s, and 5 seeds: the slowest deposit of a run was credited within four delays of the second honest block after it in 96 runs, and of the third in 4.
At the default parameters the p99 of the eleven earlier strategies rose by at most 0.02 delays, except for `bush` with 99 seats, from 2.00 to 2.50; `stall` with 99 seats fell from 2.59 to 1.99. I did not trace those two.

Two tests failed on the first version, and the code was changed: a checkpoint after a pause visited 4,096 bypassed blocks (now 512), and a template left out retained blocks beyond the first 16.

## Limits

- While a requirement is open, the committee and not the heaviest fork decides the pivot chain up to the required block. A malicious proposer can open one after any reorg deeper than 15 s,
  though only for a block that scores almost as high as the best.
- A block that a checkpoint kills within `min(D, G) / 2` of leaving the pivot chain is not retained. A miner can arrange that with a fork that it has kept almost eligible, but it has to
  give each such fork a delay on the pivot chain first. I have not built that miner.
- A miner can keep its own blocks stored behind a dead fork that honest miners may not reference, let their ages grow, and outscore the honest candidate once. By arithmetic, 10% of the hash rate needs about 800 s
  for that. The requirement then makes those blocks final. I have not built it.
- A miner that staggers several reusable dead forks, with carriers on a chain that it published early, might still break the references between honest blocks. I have not built it.
- A proposer whose failed time exceeds `D + G` proposes only under I8, which a signer with less failed time, such as one that has restarted, does not accept. That probably explains two of about 20,000 seeds (401268 and 401450 on commit 6bcfb1e), whose
  healed phases took 145 and 90 s: rounds of 30 s failed until a repeated pivot was certified. Both were within their timeouts. Alternating with ordinary proposals should avoid it, and is not built.
- Only `balance` and `rebalance` control the network, with one fixed delay and two groups. No malicious proposer in the simulator exploits I8.
- `fill` measures the rules under full blocks (2.30 delays at most, as with empty ones), but the simulator charges nothing for their verification.
