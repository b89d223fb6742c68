# One local signal bounds the backlog and the blocks

## Problem

Admission read three signals: the node's queue delay, its peers' reports, and late checkpoints. Two peers without stake could cut admission to one transfer a second,
late votes made idle nodes refuse transfers, and a flood of 15 times the capacity stopped finality.

## Method

*Flood*: twelve processes share one core at 20 blocks/s, and 2,000 senders ignore retry hints for 34 s. The rate is that of the last 24 s. The wait is the longest of 26 ordinary deposits.
The machine had a load average of 20 to 70 and each figure is one run, so differences under 20% mean nothing. *Burst*: `overload_figures 0.083 15 N` in the simulator.

## Attempts

| Design | Flood at 37,500/s: final/s; longest gap | Burst |
|---|---|---|
| The token bucket on the local delay alone | | The 6-fold burst fails: no node sends a tenth of the load, so none limits |
| The same for every node, with priority by unfinalized nonces | 731; 12 s | Settles 39 s after the traffic; 3.1 copies |
| A capacity from the delay, which bounds backlog, gossip requests and blocks; target 200 ms | 453; 17 s | Stalls |
| The same with a target of 30 ms | 1,326; 1.7 s | Stalls |
| Target 100 ms, full gossip requests, and the minimum age; reorgs no longer count as arrivals | 2,562; 1.4 s | Stalls |
| Also a cache of absent blocks | 2,418; 1.4 s | Settles after 15 s; 1.2 copies |

- **A rate limiter starts too late.** Entry nodes verify at full speed for the 2 s that the delay takes to rise, and admitted 45,000 transfers. A limit on the backlog has no such overshoot in the steady state, and needs no tokens.
- **The wait until a client's transaction is mined was not built as the signal.** A saturated miner mines its own clients' transactions at once, on a branch that nobody else has, and a node without links must accept a backlog although nothing is mined.
  Once blocks are limited, the backlog divided by the capacity is that wait.
- **Small gossip requests were a wrong guess.** They shortened the queues and so hid the backlog, and cost more per transfer.
- **The backlog counts ready transactions only.** With blocked ones, the nonces that would have unblocked them were refused for good.
- **The stalls in the simulator were not admission's.** Nodes with 11 links spent 75% of their time on store reads for the same missing blocks, once per offer and pass.

## Each heuristic, disabled alone

| Without | Flood: final/s; wait | Burst | Kept |
|---|---|---|---|
| Nothing, two runs | 2,418 and 2,460; 6.1 s | 1.2 copies; 20 s | |
| The backlog limit | 72; no deposit in 24 of 26 | | Yes |
| The minimum age | 1,010; 9 of 26 not final | | Yes |
| The floor and the levels | 3,048; 12.3 s, and 4 of 26 not final | | Yes |
| The block limit | 2,779; 7.6 s | 3.0 copies | Yes |
| The random order of a limited block | 2,921; 7.1 s | 2.0 copies | Yes |
| Longer gossip batches under saturation | 2,216 and 2,498; 5.8 s | 1.2 copies; 18 s | No |
| Priority for block messages in the inbox (new) | 2,358 and 2,662; 7.8 s | 1.2 copies; 22 s | No |
| The exemption of awaited nonces, and the counts per sender | | | No: the distance from the first missing nonce replaces both |

Spaced retry hints were measured with the token bucket: 4.0 copies against 3.1 without them. The sharding of L16 has its own test, in which a transfer is in 11 blocks without it.

## Well-connected nodes

In the burst, the four signers have 11 links and the others 4 to 7. With 45% of their time spent on announcements and the inclusion rules, they process half as many transfers as the others mine, and no signal
of a miner shows that. Over 6 seeds, the worst one had normal waits from second 70 and 2.6 copies. At most two gossip batches for a saturated node gave 56 s and 1.9. No gossip request while a block downloads gave 55 s and 1.6, and was kept.
A seventh schedule still took until second 67.
