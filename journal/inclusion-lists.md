# Inclusion lists: a rejected design

Problem: a review found four defects in rules I1 to I7, which keep a private tracker and score branches. Was there a simpler design without them?
One was prototyped on 43bdc43, outside this history. The rules were [repaired](inclusion-repairs.md) instead.

## The design

A checkpoint could list waiting transactions for a pivot height a few seconds ahead. A block at that height was dead if a listed transaction could still take effect after it, as in Ethereum's
FOCIL. That needed no evidence, because a needless list costs nothing. Reorgs were answered separately: a late *height* opened a window in which checkpoints required a recent pivot block, with no score.

## Results

Simulator, a 70% miner, a 180 s delay, 99 malicious seats, two seeds. Each cell is the longest wait beyond the delay in seconds, over the whole run. The last column has five repairs, of which
the largest were listing a transaction again, a minimum distance between the tip and a list's height, and displaced pivot time as evidence.

| Miner | Rules of 43bdc43 | Lists as proposed | Lists repaired |
|---|---|---|---|
| A censor that ignores lists | 38 | 31 | 23 |
| A censor that includes exactly the lists | 38 | 812 | 27 |
| Flips below the listed height | 38 | 57 | 71 |
| Rolling reorg | 44 | 536 | 54 |
| `withhold` | 181 | 181 | 182 |
| `balance` | 336 | 947 | 278 |
| `outscore` | 56 | 977 | 46 |
| `fork_80` | 84 | 161 | 156 |
| The honest miner lags by 20 s | Never final | 7% never final | 84 |
| 150 s blocks | 14,613 | 2,331 | 2,331 |

## Why not

- A second deep reorg always won, since nothing restored a displaced chain: `staged_reorg` took 258 s against 85 s.
- It harmed networks without an attacker. With 2.5 s links the p99 rose from 50 s to 113 s, and 1 s links started defense.
- A list was a weapon. Before the repairs, proposers that listed fresh transactions at a low height killed 32% of honest blocks.
- A miner that kept the chain short made lists queue: a p99 of 22 to 30 s, against 10 to 11 s.
- Lists bind fork choice before the delay without evidence, and the repaired rules were no shorter.

A third design was sketched and not built: a list constrains only the next required block, names no height, and kills no block. It is the one to try if the present rules fail again.

## What was kept

`rolling_reorg` and `shallow_flip` are two of the prototype's miners, without their knowledge of lists. Its third, which minimized the chain's growth, equals `preempt` when there are no lists.
