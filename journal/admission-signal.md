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

The first round had one flood and one burst per heuristic.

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
| The exemption of awaited nonces, and the counts per sender | | | No |

The second round ran on the finished design. These are means over 8 seeds of the 15-fold burst; *recovery* is the second from which waits are normal.

| Without | Recovery, s | Longest gap, s | Copies | Kept |
|---|---|---|---|---|
| Nothing | 51.6 | 5.6 | 1.60 | |
| Spaced retry hints | 56.8 | 6.2 | 1.57 | Yes |
| The saturated node's rule for the first hop | 55.7 | 6.4 | 1.69 | Yes |
| The gossip pause while a block downloads | 49.9 | 5.5 | 1.95 | Yes |
| Sharding | 52.1 | 6.1 | 1.61 | Yes: in its own test a transfer is in 11 blocks without it |
| The rate of execution in the capacity | 51.6 | 5.4 | 1.61 | Yes: a backlog at 25,000/s does not drain without it |
| The cap on partial requests | 50.4 | 4.7 | 1.70 | Yes, for the copies; the evidence is weak |
| The age limit of the latest state | 50.7 | 5.3 | 1.69 | Yes: it bounds memory while finality pauses |
| The random order of a limited block | 51.2 | 4.2 | 1.65 | Yes, on the first round's evidence alone |
| The slow decay of the minimum age | 51.3 | 5.1 | 1.68 | Yes: see below |
| The nonce distance in the backlog | 49.8 | 5.2 | 1.74 | No |
| The retention of the high rate | 50.4 | 5.2 | 1.66 | No |
| The random order among equal ranks | 50.0 | 5.6 | 1.59 | Yes: see below |
| The shards of a saturated miner | 50.9 | 5.9 | 1.59 | Yes: see below |
| The priority levels | 47.2 | 5.3 | 1.66 | Yes: see the floods |

**Three of the deletions were wrong together.** The decay, the order among equal ranks and the saturated shards cover for each other. Without all three, the copies stayed at 1.6,
until unrelated changes to block sync and selection raised them to 2.0 (1.6 to 2.8), and the overload test failed. With them restored, the same seeds gave 1.7 (1.5 to 2.2). Which change was the cause is not known.
A minimum age 1.5, 2 and 3 times as long gave 1.7, 1.6 and 1.6, and was not adopted. On the final code, 16 seeds gave 1.5 to 2.4 copies, gaps of at most 6.6 s and normal waits from second 45 to 54. The test's bound of 2 copies holds for its seed, and three or four of the 16 exceed it.

Floods of 30,000/s on an idle machine, six runs each:

| Without | Final/s | Longest wait, s |
|---|---|---|
| Nothing | 1,348 to 1,537 | 4.8 to 6.4 |
| The rate of execution | 1,474 to 1,612 | 4.9 to 5.2 |
| The decay, the distance, the retention, the order among equal ranks, the saturated shards and the first-hop rule | 1,378 to 1,627 | 4.2 to 6.5 |
| The priority levels | 1,342 to 1,619 | 5.8 to 8.1 |

The levels were deleted too, and restored. On three busy hosts, with 18 alternating runs each, the longest wait had a median of 12.1 s with them and 14.4 s without, and ranged from 8 s to over 30 s for both. Only the agreement of the two series supports them.
 Single floods without the backlog limit gave 85/s, and without the block limit 406/s and 45 s. The wait was 36 s without the floor, and 20 s without the minimum age.
With four floods on one busy machine, the waits were 10 to 24 s for every variant.

Counting announced short ids in the backlog gained nothing, and was not kept.

## Floods against the best rate

Two machines ran every rate, two runs at a time, before the four rules were restored. The median of final transfers per second, and the range of the longest wait:

| Offered per second | Runs per machine | First machine | Second machine | Longest wait, s |
|---|---|---|---|---|
| 1,500 | 2 | 1,486 | 1,243 | 2.7 to 6.6 |
| 2,000 | 2 | 1,482 | 1,267 | 6.0 to 9.6 |
| 3,000 | 2 | 1,604 | 1,622 | 6.3 to 10.8 |
| 10,000 | 4 | 2,044 | 1,436 | 5.4 to 11.0 |
| 30,000 | 4 | 2,172 | 1,523 | 4.4 to 11.8 |

The two floods keep at least 89% of the best median, and the worst single run 63%. In 5 of their 16 runs a deposit waited more than 10 s. One run at 3,000 had a gap of 12.6 s between checkpoints.

Senders that follow the hints (`overload-rate`, six alternating runs on three machines) got 1,220 to 1,680 a second from 43bdc43, and get 1,100 to 2,060 now. The median of the longest gap between checkpoints rose from 2.9 to 5.3 s.

## A refused client tries other nodes

The signal is local, so one saturated machine refuses transfers that the others have room for. In `peak-attack` on 13 machines, the load generator retried at the refusing node, and the busiest sender's nonces were accepted up to 60 s late.
It now tries two other nodes first, if they have no current retry hint. Without that condition, `overload-rate` finalized a median of 1,070 a second in six runs, and with it 1,290; other changes lay between the two builds. The flood's senders are a separate script, and did not change.

## Well-connected nodes

In the burst, the four signers have 11 links and the others 4 to 7. With 45% of their time spent on announcements and the inclusion rules, they process half as many transfers as the others mine, and no signal
of a miner shows that. Over 6 seeds, the worst one had normal waits from second 70 and 2.6 copies. At most two gossip batches for a saturated node gave 56 s and 1.9. No gossip request while a block downloads gave 55 s and 1.6, and was kept.
A seventh schedule still took until second 67.
