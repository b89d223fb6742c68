# One local signal bounds the backlog and the blocks

> Partly replaced by [Miners follow what the members store](flow-control.md).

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

## Blocks before gossip

A node that lagged verified one block at a time, and each waited behind all queued batches of gossip. The pause of gossip and the slow decay of the minimum age had treated the symptoms.
Batches now have threads of their own. The simulator gives a block's job half of the core that the foreground leaves, as two threads would get.

A second fault inflated the capacity: a reorg's undone transactions were not subtracted across updates, so one node counted 82,802 executions of 51,840 transfers.

The 15-fold burst, with traffic until second 58. The rows with four seeds build on each other, but their seeds and other commits differ.

| Design | Seeds | Normal waits from second | Longest gap, s | Copies |
|---|---|---|---|---|
| Before | 10 | 45.5 to 52.2 | 3.0 to 8.2 | 1.37 to 1.73 |
| [Ranges by block share](miner-overlap.md), with limits that allow for slow blocks | 4 | 49.2 to 53.3 | 3.4 to 7.5 | 1.54 to 2.25 |
| Also separate threads for batches | 4 | 45.2 to 51.0 | 3.0 to 4.4 | 1.38 to 1.64 |
| Also without the pause and the decay | 4 | 45.1 to 46.3 | 2.2 to 3.7 | 1.47 to 1.55 |
| Final: also a constant deadline, half the block limit, and the draw by rank | 16 | 45.9 to 48.0 | 2.1 to 4.7 | 1.28 to 1.42 |

The test's traffic now ends at second 58 instead of 90. Second 42 is out of reach: the 48,800 deposits up to its last window take 65 µs each on a twelfth of a core, which is 38 s of CPU, and nearly all arrive after second 8.
Longer gossip batches, a window on all requests and a smaller floor each left the 65 µs unchanged.

## Floods with the allowance for copies

Multiplying the block limit by the expected copies made floods worse: longer blocks spread more slowly. On a busy machine, deposits waited 13 to 17 s, against 6 to 7 s before.
A sweep on a machine without other work ran ten floods at once. Each cell is one run: the median and the longest wait, in seconds. The host was contended during the second column.

| Design | 10,000/s | 30,000/s |
|---|---|---|
| No allowance, shared threads | 2.8; 4.8 | 5.8; 9.5 |
| The allowance | 3.7; 5.8 | 6.3; 12.2 |
| The allowance, and a target delay of 50 ms | 2.8; 4.1 | 4.2; 7.6 |
| The same without the pause and the decay | 1.7; 2.6 | 4.8; 10.8 |
| The same, and a floor of 64 times the limit for first transactions only | 1.8; 3.5 | 3.3; 6.1 |
| The allowance, no pause or decay, and half the block limit | 2.0; 4.0 | 3.4; 7.5 |

Half the block limit and the higher floor were kept. The lower target delay also halves the backlog limit, and so refuses clients of a node that keeps up. The longest waits were mostly refusals of the deposit itself, while the limit was at its lowest.

The final code against the earlier one, side by side on two cores each, at a load average of 70 to 110:

| Offered per second | Build | Final per second | Longest wait, s |
|---|---|---|---|
| 10,000 | Earlier | 1,279, 1,784, 1,400 | 6.9, 7.8, 7.8 |
| 10,000 | Final | 1,577, 1,179, 1,141 | 9.2, 3.9, 6.1 |
| 30,000 | Earlier | 1,512, 1,119, 1,315 | 7.3, 9.6, 13.0 |
| 30,000 | Final | 1,239, 1,366, 1,033 | 5.6, 5.1, 6.4 |

The medians of the rate are 6 and 16% lower, within the spread of either build. Release 0.2.0 finalized at most 68 a second at 30,000, and a deposit waited 40 s or more.

## The order of a limited block

A random order let 10,000 accounts of one unit keep out a deposit of 10⁶ units. The strict order of ranks let 16 richer accounts do so, since a limited block can be that short. A draw weighted by the rank passes both tests.

## Slow heights

The suspected regression did not reproduce: the wait follows the CPU that the 17 nodes get. They need about 1.9 cores at the peak. Before any change here, they gave 27 to 32 s on two cores, and 17.7 to 20.7 s on four.
The build that had given 17.5 to 23 s was not rerun.

A height takes 10.5 s there, since the proposal and three votes each lag by 2.6 s. A deposit that just misses a checkpoint waits 18.4 s, plus the time from the last pivot block to the cutoff, which is up to 6 s.
So the 22 s depend on where the window of 6 s falls among the checkpoints, also with little traffic.

| Attempt | Cores | Wait of the last deposits, p99, s | Refused transfers |
|---|---|---|---|
| Before | 2 | 28.0 | 10,886 |
| No limit at all, beside that run | 2 | 23.5 | 0 |
| Limits that allow for slow blocks, and separate threads; the cores also ran builds | 2 | 31.2, 35.8 | 7,624, 3,622 |
| Before | 4 | 20.7, 19.1, 17.7 | 2,617, 3,062, 423 |
| Final, alternating with those | 4 | 18.9, 22.3, 19.8 | 238, 543, 0 |

The backlog had counted transactions whose blocks were still spreading, so nodes refused clients from a queue delay of 25 ms. The allowance removes most refusals, and does not shorten the wait.
In the run of 22.3 s, the first deposit that missed its checkpoint was sent only 0.2 s before the pivot block. Release 0.2.0 took 48 to 61 s.
With 100 transfers a second, three runs gave 17.4, 21.4 and 22.2 s.

## Runs that failed on the final code

- The flood of 30,000 a second with a fixed bound of 900 final transfers a second gave 833, 1,320, 1,219, 459 and 953. The earlier build gave 1,517 and 414.
  The runs of 459 and 414 were on the same virtual core, each while the other build passed on another; the machine was busy.
- The repeated pivot under a censor with 65% failed in one of six runs, on two cores: no checkpoint fell in its window, and 10,008 transfers were refused. Its logs were lost, and two more runs of that seed passed.
  A saturated signer excuses lateness for 30 s (rule I3), which would explain it, but that is not confirmed.

`overload-rate` finalized 1,277, 870 and 1,557 a second on the final code. The earlier build gave 1,092 beside the last of those runs.
