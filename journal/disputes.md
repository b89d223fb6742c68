# Disputes as evidence, and an attack on the defense rules

This replaces the contest rule of [the first reorg](first-reorg.md), and its table of misses. A model that did not write those rules attacked them.
Waits are the longest beyond a 180 s delay under a 70% miner, measured in the simulator on a shared machine unless stated.
The commit "Experiment with disputes as evidence, and with new miners" has the variants as environment variables.

## Problem

Two close forks that both grew were evidence. An honest miner with 40% and a lag of 5 s makes such forks, and started defense in 12 of 16 runs.
No threshold separates it from a balancing miner: one signer sees the same late blocks and the same weights in both cases. The difference is in the other signers, which all follow one fork beside the honest miner.

**Invariant.** A deposit's wait is its greatest lateness at any member. A member on a fork that will lose cannot measure that yet, and the fork's age bounds it. So a fork is evidence at the same age as a lateness, if members follow both sides.

## Options

| Whose word counts | Result |
|---|---|
| Over a third of the seats disagree | With 99 seats silent, one honest seat on the other fork is a deadlock. |
| No quorum agrees | The 99 claim to agree, and abstain. |
| **Any member disagrees, about a fork of half the weight** | Chosen. A liar can then start defense beside a large fork, which needed no liar before. |

Each change is added to the row above. "Late" attacks start after 200 s, with 99 malicious seats and 4 seeds.

| Rules | `balance`; `late_balance_100` from genesis | Late: `balance`; `stack_balance_26` | Defense beside the lagging miner; with 2.5 s links |
|---|---|---|---|
| Before | 55; 72 s | | 12 of 16; 0 of 32 |
| A dispute that has lasted 15 s | 38; 53 s | 60; 46 s | 0 of 16; 0 of 16 |
| A signer yields to a disputed fork in any round | | 32; 50 s | |
| The fork's age is 30 s, and the dispute has lasted 6 s | | 30; 36 s | 0 of 8; 1 of 32 |
| **The same with 10 s** | 37; 48 s | 32; 33 s (2 seeds) | 2 of 32; 1 of 32 |

- **Every earlier figure began at genesis,** when no block is eligible. Later, a signer gave up its fork only after three round changes, and each height ended with an older block before that.
- My search for forks first forgot side blocks that were not yet deep enough to reach their fork point. Under a lag of 8 s one half never reported, and `late_balance_100` cost 95 s.
- The two remaining starts beside the lagging miner are forks that won after 31 s or more, which is a first deep reorg. With 2.5 s links, the signers were really split for 30 s, and that run's wait was 70 s in place of at most 50 s.
- The price: a censor with 40% starts defense in 2 of 8 runs in place of all, and so adds 29 s in place of 14 s.

## Attacks that worked

| Attack | Before | Cause | Repair | After |
|---|---|---|---|---|
| `heavy_leaves_150`: a withheld fork with large side blocks | 154 s | The budget for execution ran out before the displaced chain, so the proposer required the fork. Filler in the displaced chain did the same, in a unit test. | The tracker remembers what each earlier pivot block consumed. | 11 s |
| `stack_balance_26` with 99 silent seats | 129 s | Some signers prepared a requirement that others refused. Rounds then failed until a block was eligible, and each silent proposer cost 30 s. | The backoff restarts at the first eligible block. | 61 s |
| `full_censor` and `full_fork_70` against one busy sender | 83; 76 s | A full tip excused a transfer that followed an unfinalized one, although a reference consumes it. | Only a transfer that needs room in a body is excused. | 22; 9 s |
| Seven malicious proposers in a row, at the release of a fork | Up to 156 s, by the rules | The tolerance doubled with each failed round, and those take half a second. About one term in seven has such a run. | It counts only up to the time for which the signer has been alert. | Refused in a unit test |
| A fork whose first block is public early, and a member that reports it | Up to a delay, by the rules | The limit on yielding used that block's age. | It uses the duration of the dispute. | Refused in a unit test |

No malicious signer of the simulator plays the last two.

These did not work: several forks from one block, each just below the grace (`stack_26_26`, `stack_4_of_20`); pauses below each threshold (`censor_pause`, `balance_pause`); and switching (`censor_copy`, `balance_censor`).
Nor did windows of 6 minutes with a handoff every 20 heights, in which attacks meet the end of defense and handoffs at every phase. [attacks.md](../docs/attacks.md) has the figures.

## Misses

| Target | Result | Cause, and what was tried |
|---|---|---|
| Every miner within 60 s | `stack_balance_26`: 61 s in one of 8 seeds from genesis | The deposit was 36 s late at one signer and 28 s at others. By reading, rounds fail while they disagree on eligibility, and the doubled timer then costs about 20 s at a silent proposer. |
| A public censor within 25 s | 20 s in most seeds, 30 s at worst; 22 s on processes | 18 s, after the gap until an honest block names the deposit. At 15 s the worst is 26 s, but a miner with 10% then gives signers evidence in a unit test. Counting only the time of the exclusion, from 12 s, gave 36 s: honest blocks hold the tip for seconds between reorgs. The commit "Experiment with counting only the time of an exclusion as evidence" has that. |
| p99 of 10 s in defense | 9 to 12.5 s; 8.0 s on processes | The gap between honest blocks is 7.7 s at the p99. A displaced block was required once it was 2 s late. At 1 s, which is now the rule, `preempt` falls from 10.5 to 9.7 s and `censor` from 9.9 to 8.4 s. At 0.5 s, `dilute` and `full_censor` gain nothing. |
| Latest start beside Litecoin, 3,600 s | 7,946 s; 3 of 32 seeds are late. The earlier rules now give the same figures. | Defense cannot start before honest miners find a block and lose it, and four more follow. In the three late seeds no deposit waited over 1,615 s, against 2,384 s in the worst seed, so a late start is not a long wait. The earlier entry has the options; I tried none more. |
| Four stale blocks start no defense | Open | Counting one block per height, or only timely ones, would pass the test. The attacker would then race one honest block per height, which [equals a censored miner](bugs/stale-blocks-start-defense.md). Reports do not help, since all signers agree. Not built. |

## The bound that I can argue

Let signers be unsaturated, let blocks take `d` between them, and let honest blocks come at most `g` apart. Outside a window, a deposit loses under `G` at each signer without evidence. Then one of these holds:

- It loses more at all signers. They require the displaced chain or the next honest block: `G + g`, plus `d` and agreement.
- It loses more at some. The others see the fork after `d`, and accept after `4M` of reports: `G + d + 5M`, plus `g` for the first block. That is 48 s plus `g` here.
- A malicious proposer requires a fork with a lead of up to `G` in place of the restoration: `2G + g`. No simulated run combined that with an earlier loss of `G`.

Saturation adds up to 60 s. So does a full tip, if the miner also makes honest blocks unreferenceable; no miner here does both.
