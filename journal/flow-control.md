# Miners follow what the members store

> Partly replaced by [A saturated node gives each sender a window of nonces](nonce-windows.md).

This replaces the conclusion of [admission-signal.md](admission-signal.md) that one local signal suffices, and closes the open end of [engine-cost.md](engine-cost.md).
Unless stated, the machine was shared: other compilers and tests ran on all cores, at a load average of 25 to 80. Differences under 20% between runs on processes mean nothing.

## Problem

An independent tester (a model) found two faults with one cause: blocks and admission read only the node's own queue delay.

| Case | Before | Where |
|---|---|---|
| Four mining signers in four sites on 8 cores, which hold 35,000 transfers a second, are offered 70,000 | 3,096 final a second, no checkpoint for 46 s, a reorg of 137 blocks | Processes |
| A miner is offered 10,000 a second, and the signer reads at 1 MiB/s | Deposits waited 75 s | Processes |
| The miner has 70% and a core, and each signer a tenth of one | 23 refused forks in 25 s | Simulator |

## Invariant

What the committee must download to store a miner's new block is bounded: by a window in transactions, and by 1 s in age. Rule S17 has the terms.
It mentions only blocks, their size and acknowledgements, so it holds for any way in which bodies travel.

## Options

| Option | Why not |
|---|---|
| Two constants: 5,000 per block, a backlog of 65,536 | They suit one machine. Our nodes finalize between 1,400 and 70,000 a second. Not run again. |
| A budget in each certificate | It needs signed estimates, comes a delay late, and 99 seats can lower it. |
| Two full blocks that no linked member has stored | A constant again: 20 s for slow signers. One fast or lying member would lift it, also in a committee of four. |
| A window on the miner's own blocks | With 1,700 miners, each has one block in flight, and it limits nothing. |
| Other miners' references as acknowledgements | A censor withholds them, and a sole miner has none. |
| A node's own count of missing bodies | A miner without stake can announce headers and withhold bodies. |

**Who counts.** If over 99 seats lack a block, no quorum can certify it, so that threshold is exact and no minority reaches it. But a miner has links to only two members of 300.
Those are drawn by seats, so they decide as a sample if all of them lack the block. A sample weighted by seats was rejected by calculation: one key with 10 seats would limit 13% of the miners.
A member that is silent counts as down, not as slow, which is why a pause limits nobody. At first, a partition still refused 230 transfers in the 5 s before that silence counts. Congestion now needs a message from after the block became overdue.

**The window** follows the acknowledged rate, as in TCP, so no constant names a machine. It also needs the age: four miners each see only their own blocks in flight, and GHOST leaves each on its own branch while blocks take several seconds.

## What failed

The hardest case was four mining signers whose downlinks carry 600 kB/s, about 3,000 transfers a second, offered 6,000 by clients that send later nonces after a refusal. All rows are from the simulator, and most are one seed.

| Design | Final per second | Longest gap, s |
|---|---|---|
| No flow control | 0 | 11 to 14 |
| The window and the backlog limit | 0 | 17 |
| Also a pipeline of gossip requests that backs off | 106 | 13.5 |
| Also less credit for late blocks, a minimum window of 2,048 instead of 4,096, and the blocked backlog for nonces over 64 beyond a gap | 617 | 12 |
| The blocked backlog for every nonce beyond a gap | 402 | 8 |
| Also no pushes from a congested node (six seeds) | 825 to 1,173 | 4.0 to 5.8 |
| The same without the back-off (two seeds) | 1,037 and 1,314, with twice the lag | 5.5 and 6.5 |
| Requests of down to 128 transactions, instead of 1,024 (not kept; four variants) | 1,429 to 1,805 | 3.5 to 5 |
| A minimum age of 2 s in congestion (not kept) | 992 to 2,044 | 4 to 5.3 |

- **Wrong guess: small blocks would be enough.** A count of bytes by message showed that blocks were a tenth of the traffic. Pushed transactions filled the links, and each round trip of a block waited behind them.
- **The backlog ignored most of what nodes admitted.** After one refusal, a sender's later nonces are blocked, and blocked transactions did not count. Pending transactions grew to 70,000 under a limit of about 10,000.
  They now count against a transaction that would join them, and not against the one that unblocks them.
- **Full credit for a late block made a limit cycle:** a block of 9,700 took 5 s, and its acknowledgement allowed the next of that size.
- **This case keeps only a third of its capacity,** and one seed of six had refused forks at a delay of 6 s. Gossip still competes with blocks on a full link.
- **The simulator's CPU model alone gave no split among equal miners.** At 2 to 5 times the capacity, gaps stayed at or below 5 s. The split needs an overload that the local signal misses, so the test adds the slow links.

On processes, at 70,000 offered, one run each:

| Timeout | Backlog, in seconds of acknowledgements | Final per second | Longest gap, s | Load average |
|---|---|---|---|---|
| 1 s, the first design | 2 | 27,755 | 3.9 | 27 |
| 0.7 s, the first design | 1 | 24,836 | 2.6 | 33 |
| 1 s (kept) | 2 | 20,242 | 2.3 | 58 |
| 1 s | 4 | 18,062 | 2.3 | 62 |

## Blocked transactions: a trade-off

Counting every blocked transaction broke the test of the 15-fold burst. Its clients retry each nonce at a random time, so a busy sender advanced by one nonce per retry while the nodes were idle.
Each cell is one or two seeds in the simulator.

| Blocked transactions count | Burst: normal waits from second | Slow links: longest gap, s |
|---|---|---|
| Never | 48 | 9 to 17, with earlier variants |
| Under any limit | 57 | 4 to 6 |
| In congestion | 52 | Not run |
| In congestion, beyond 8,192 (kept) | 50 | 5 and 5.5, at 776 and 1,013 final a second |
| Beyond 12,288 | Not measured | 9.25 |
| Beyond 16,384 | 47 and 48 | 7.75 and 10 |

## Results

On an idle machine with 32 cores, the five nodes were offered 100,000 a second, about twice the 48,000 that b94fd333 holds. The builds alternated, on processes. The new one is e10774e6, which has other changes too.

| Build | Final per second | Longest gap, s | Deepest reorg |
|---|---|---|---|
| b94fd333 | 35,069; 43,035; 30,050 | 7.1; 4.6; 17.7 | 61; 38; 49 |
| With flow control | 60,284; 60,452; 62,134 | 2.9; 2.4; 3.0 | 18; 13; 19 |

The other rows ran on the shared machine.

| Case | Before | After |
|---|---|---|
| The signer that reads at 1 MiB/s: longest wait, on processes | 75 s | 4.1 and 5.2 s |
| The 70% miner: refused forks, in the simulator | 23 | 0, and 0 in six seeds before the last change |
| 30,000 a second on 8 cores, one run each, before the last change: wait p99; transfers refused at first | 7.3 s; 0.2% | 5.4 s; **1.8%** |
| `overload-rate`, three runs each: final per second; longest gap | 951 to 1,095; 1.3 to 4.2 s | 810 to 1,392; 1.9 to 3.5 s |
| The 15-fold burst, 8 seeds in the simulator: normal waits from second | 46 to 49 | **48 to 50** |

Near its capacity, a network now refuses some transfers once that it used to queue: at 35,000 a second, an early design refused 9% at first, against 0.3%. The held rate was not compared on an idle machine.

### Full links are not solved

The test of that case failed once this change met the others of the release. Its one seed had passed, but the result is chaotic, and the rows above overstate it.
I did not bisect which change moved the seed. These are six to eight seeds a row in the simulator, on 893241ce:

| Variant | Final per second | Longest gap, s | Seeds with refused forks |
|---|---|---|---|
| As it is | 128 to 797 | 5.8 to 12 | 1 of 8 |
| A: every blocked transaction is backlog in congestion | 142 to 1,583 | 4.5 to 9.3 | 1 of 6 |
| The same beyond 2,048 | 212 to 1,300 | 5 to 10.5 | 3 of 6 |
| B: a late response halves the link's requests, down to 128 transactions | 129 to 1,979 | 5.5 to 11.8 | 3 of 6 |
| C: no push on the first hop at a high rate | 302 to 957 | 6.5 to 10.3 | 4 of 6 |
| B and C | 125 to 1,194 | 5 to 11 | 1 of 6 |
| B and C, where 200 ms is late instead of 500 | 919 to 1,457 | 5.5 to 12.5 | 0 of 6 |
| That, and A | 1,110 to 1,846 | 3 to 8.3 | 0 of 6 |

None is kept. The best needs four tuned changes, still misses the test's 8 s in one seed, and A is known to slow the recovery from a burst.
With B and the limit of 2,048, three seeds gave exactly the rate that they have without either, so the harm is probably done in the first seconds, before any signal reacts.
The missing invariant is that gossip never queues ahead of a block or a vote: one window per link for all missing data, with blocks first. Until then the test, with its limits unchanged, is an open defect.

## A client of one saturated node

A node's backlog includes what other nodes admit. So a slow node refused its only client for as long as the network was busy: 69 refusals for 100 transfers in the simulator.
Refusing 4 transfers a second cannot shorten that backlog. A node now admits its clients while they send at most 32 a second, refused attempts included, so a flooded node is unchanged. A cap bounds the sum over many nodes.

## The reported gap

The report's `max_checkpoint_gap_s` was suspected of omitting a stall at the end of a run. It does not: with votes delayed from second 10 to the end at second 30, it was 19.7 s.

## Open

Load above the capacity of checkpoints needed [a rule of its own](bugs/load-above-the-capacity-of-checkpoints.md), since members store it in time.
The timeout does not allow for latency: beyond 1 s, a miner adds about 2,048 transactions per round trip to its 512 a second. A baseline of the round trip cannot tell new latency from new overload.
