# Undoing the first deep reorg, and contests as evidence

> Partly replaced by [Disputes as evidence, and an attack on the defense rules](disputes.md).

It partly replaces [the repairs to the inclusion rules](inclusion-repairs.md), under which one deep reorg always won. [Disputes](disputes.md) replace its contests.
Waits are the longest beyond a 180 s delay, under a 70% miner. They are measured in the simulator unless stated, on a shared machine.
The commit "Experiment with the evidence for reorgs, contests and slow blocks" has the variants as environment variables.

## Problem

A withheld fork cost deposits 190 s, and balancing 224 s. On processes they cost 183 and 216 s. The floor is about 9 s, the gaps between honest blocks.
New miners made it worse: full blocks were excused for 60 s, so a censor that filled them cost 103 s, and its fork 145 s.

## Invariant

Outside a window, no transaction loses more than the grace without the committee acting, and a displaced chain that has served more than the grace is restored.

## The changes

| Change | Without it | With it |
|---|---|---|
| The whole lateness is evidence, and allows a restoration | `withhold` 190 s | 10 s |
| Two close forks that both grow for `2G/3` are evidence | `balance` 224 s; `rebalance` 221 s | 47 s; 54 s |
| An excluded transaction is evidence at `3G/5` | `censor` 34 s (an earlier review's figure) | 20 s |
| A full tip excuses only a transaction that needs room in a body | `full_censor` 103 s, with all earlier rules | 31 s |
| The root stays below a restorable chain, and a signer refuses to rule that chain out | `late_balance_100` 127 s, at a grace of 20 s | 71 s |
| A proposer drops a reorg that is too old to undo | Halves that are split for 45 s: 76 s, at a grace of 20 s | 47 s, at 30 s |
| A delay of at most `10M` tolerates the first reorg | The overload test, whose delay is 1 s: a p99 of 12 s after the burst | It passes. |

- **My own miner broke the first form.** It withholds a fork of equal weight, and shows it to half of the signers. The fork's honest blocks repeat the deposits, so after 10 s the root had passed them, and the wrong fork was required.
  Either half of the repair sufficed in those seeds. Unit tests show that a slow committee needs the first, and a malicious proposer the second.
- **One-sided evidence hurt.** After a partition, only the losing half had evidence. By reading, its proposals gave it work, so rounds failed and their timer doubled to 30 s.
- The search for a contest visits at most 16,384 blocks, and only while 30% of the recent blocks do not raise the tip.

## The grace

| Grace | `censor` | `copy_27`; `copy_55` | `rebalance` | False starts in 4 runs: a 70% miner is cut off for 15 s; 25 s; 45 s | It lags by 5 s | A censor with 25% |
|---|---|---|---|---|---|---|
| 15 s | 12 s | 7; 7 s | 40 s | 2; 4; 4 | 4 | 1 |
| **30 s** | 20 s | 32; 10 s | 54 s | 0; 1; 4 | 0 | 0 |
| 60 s | 41 s | 32; 56 s | 73 s | 0; 0; 0 | 0 | 0 |

30 s stays: it is the longest of the three that comes near the targets. The table has 2 seeds. I first tried 20 s with one threshold for everything. It met them too, but a 70% miner with a lag of 5 s then always started defense.
`withhold` costs 7 to 10 s at each grace.

| Contest: least blocks, time, weight | `balance`; `rebalance`; `late_balance_100` | False starts with 2.5 s links, of 4 |
|---|---|---|
| **16, 20 s, 2/3** | 47; 54; 72 s | 0 |
| 16, 20 s, 4/5, at a grace of 20 s | 59; 58; 71 s | 0 |
| 8, 20 s, 2/3, at a grace of 20 s | 47; 48; 50 s | 4 |
| 8, 30 s, 2/3 | 57; 61; 68 s | 2 |
| 12, 24 s, 2/3 | 51; 55; 70 s | 1 |

## False starts

[attacks.md](../docs/attacks.md#false-starts) has the table. Each new start is a case in which a deposit had already lost 18 s or more, or in which a third of the hash power builds a rival fork. A signer cannot tell those from the attacks above.
My minority `fork` miner never gives up a losing fork, so it understates what a small miner achieves.

## Slow blocks

Beside Litecoin, with 150 s blocks and a 70% censor, in 32 seeds. The runs have 60 to 150 block intervals, so the longest waits compare only roughly.

| Rules | Start of defense: median; latest | Longest wait: median seed; worst |
|---|---|---|
| Before | 3,007; 19,447 s | 2,360; 4,264 s |
| The first reorg alone | 3,278; 9,739 s | 2,019; 5,095 s |
| **Also: an overtaken block has full support** | 1,433; 5,492 s | 1,594; 2,920 s |
| The same, with 2 blocks for evidence in place of 4 | 1,022; 3,670 s | 1,700; 3,345 s |
| Permanent defense, the bound of any rule that always requires an uncontested tip | 115; 429 s | 1,754; 3,113 s |

An overtaken block was uncontested for 15 s before its rival arrived. So the protection of uncontested blocks is used as evidence, and binds nothing early. The wait is then that of permanent defense.
A censor that answers each honest block at once overtakes none: its latest start fell only from 6,445 to 5,496 s. A censor with 10% started defense in none of 32 runs of six hours.

## Misses

| Target | Result | Cause, and what was tried |
|---|---|---|
| Every miner within 60 s | `late_balance_100`: 72 s; `rebalance`: 61 s in 8 seeds | By a trace of one seed, the split network first causes an honest fork of 30 s with under 16 blocks, which is no evidence. The contest adds to that. Eight blocks give 50 s, and false starts on slow links. |
| A public censor within 25 s | `censor` 20 s in 2 seeds, 28 s in 8, and 27 s on processes; `flood` and `full_censor` 30 s | 18 s, plus the gaps until an honest block names the deposit and until one is required. A grace of 15 s meets it, with the false starts above. |
| p99 of 10 s in defense | 8 to 12 s; 14 s under `balance` | The gap between honest blocks is 7.7 s at the p99. Nothing was tried. |
| Latest start beside Litecoin, 3,600 s | 5,492 s; 3 of 32 seeds are late | Honest miners first have to find a block and lose it. Two blocks as evidence nearly meet it, but every ordinary stale block would then start defense, and the wait does not improve. |
| Four stale blocks start no defense | Open | A censor that answers each honest block at once [looks the same](bugs/stale-blocks-start-defense.md). |

On signers with 0.5% of a core, undoing a reorg of 11,000 transfers delays the first checkpoint to 12 to 65 s after it, from 5 to 35 s. Deferring the proposal under saturation did not help, because saturation is detected later.

## The bound that I can argue

With timely links, unsaturated signers and an honest block every `g` seconds, a deposit loses less than `G` before evidence. A deeper reorg is undone within a few rounds, and an honest block follows within `g`.
So the wait is at most about `G + 2g`, plus agreement. A balancing miner adds the time for 16 blocks on each fork, the lag of its network, `2G/3` and three round changes, once per window.
It can evade the contest by starving a fork of blocks, and the earlier bound of `D + G` then holds. Nobody but me has tried to break these rules yet.

## The parameter

`tolerated_reorg_count` shares four bytes with `min_confirmation_count`. A further byte changed the id of every version 5 chain, and with it every simulated run.
Under those other ids `standby_replaces_the_active_node_within_the_documented_time` failed for seed 0, with either value of the parameter. [The simulator caused that](bugs/three-intermittent-tests.md).
