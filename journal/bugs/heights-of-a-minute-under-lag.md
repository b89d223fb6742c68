# Heights of a minute under lag and equivocation (N102)

**Found by** the review of 0.4.0, with the scenario `lag-with-equivocators.toml`. Of 24 signers, six receive everything 2 to 3 s late, six 4 to 5 s late for 30 s in every 45, and six equivocate.
A height took up to 70 s on idle machines, and could then certify one block.

## Where the time went

`lagging_quorum.rs` is that scenario in the simulator, where 8 seeds had heights of up to 42 s and p99 waits of 37 to 89 s. A trace of every timer, skip and quorum showed five causes.

1. **Few members knew who equivocates.** A member excludes only the double signers that it has seen itself, and each shows itself to three members per round. Those skipped the proposer and ignored its proposal.
   The others waited for their timers, of 7 to 15 s, at each of its turns. Every node had verified the evidence in a block, but the voter never learned of it.
2. **Members without lag had a timer of 0.5 s while a quorum took 2.5 to 5 s.** The latency was capped by the first answer to a ping, which came from another such member.
   They timed out up to 30 rounds ahead, and marked honest proposers as failed or slow (A19). Those marks displaced the true ones.
3. **A proposer that over a third skipped, but no quorum, proposed nothing.** The rest then waited for their timers.
4. **Members without lag sent their votes only to the proposer.** If that one lagged, a step took its lag twice.
5. **A proposer with too few reports proposed one block.** It waited for them for 125 ms.

## Fix

The invariant is that a quorum skips a proposer together or not at all, and that a timer follows the time that a quorum needs.

1. The voter asks its chain once a second for evidence against each member, and marks those for the term. That never waits for the state job. The marks keep their bound of a third of the seats.
2. A latency that lasts for three heights, the *sustained latency*, lifts the cap and suspends A19. It counts only above 1 s, and one fast height ends it.
3. With slow quorums, a skipped proposer waits for one latency and then proposes.
4. With a sustained latency, votes also go to the six backup collectors. The too short estimate had done that by accident, through a retransmission after 1.5 s.
5. A missing report counts for the proposer's newest eligible block. The oldest block remains for reports that contradict its chain.

No message, format or safety rule changed.

## What each part gains

In the simulator, with 12 seeds and a grace of 5 s. Each cell is the mean and the worst over the seeds.

| Build | Longest height | p99 wait |
|---|---|---|
| Before (8 seeds) | 30.4; 42.4 s | 53.2; 89.2 s |
| All parts | 20.9; 31.5 s | 37.4; 47.9 s |
| Without 1 | 32.8; 49.2 s | 46.8; 61.9 s |
| Without the suspension of A19 | 22.3; 35.9 s | 40.5; 50.8 s |
| Without 3 (8 seeds) | 22.0; 28.3 s | 39.0; 47.2 s |
| Without 3, and with the cap of 2 (8 seeds) | 22.2; 32.4 s | 40.9; 49.0 s |
| Without 4 | 23.0; 26.9 s | 42.9; 56.0 s |
| Without 5, which the other parts make rare | 20.9; 31.5 s | 37.4; 47.9 s |
| All parts, with the scenario's grace of 30 s | 20.2; 34.6 s | 36.8; 40.2 s |

On processes, five networks at a time shared four cores of a machine with 32. The load is that machine's one-minute average at the end. The target is 30 s and 40 s.

| Build | Seeds | Longest height, s | p99 wait, s | Load |
|---|---|---|---|---|
| fac1b692 | 1 to 5 | 38.9, 38.5, 38.3, 35.3, 22.4 | 69.3, 61.0, 62.9, 44.2, 38.2 | 55 |
| The fix | 1 to 5 | 20.0, 18.0, 25.2, 21.6, 27.9 | 36.8, 34.4, 35.0, 36.6, 34.9 | 70 |
| The fix | 7101 to 7105 | 18.3, 16.4, 18.5, 19.3, 18.2 | 34.9, 33.2, 34.0, 39.2, 32.1 | 74 |
| An earlier build, which also ended split rounds | 1 to 5 | 18.6, **34.5**, 18.0, 18.3, 22.8 | 34.1, 33.7, 37.2, 35.1, **40.2** | 50 |

The two misses of the earlier build can happen to the fix too. The height of 34.5 s was the one at which the lag and the equivocation began: it lost round 0, and then a round to an equivocator without evidence.

## The floor

Once the equivocators are excluded, each quorum needs signers that lag by up to 5 s. They must receive a proposal, a prepare quorum and a commit quorum, and a lagging proposer also its certificate. So a height
without a failed round takes 14 to 19 s. A deposit that just misses a proposal waits for two heights and its block's lag, which puts the p99 at about 35 to 40 s.

A proposer against which no evidence exists yet costs the timer of those signers, up to 15 s, before such a round. That height can exceed 30 s. A shorter timer was not tried: a step under an honest proposer that lags takes up to 10 s.
A member that equivocates only as a proposer leaves no evidence, because proposals are unsigned. With such members the longest height is 25.7 s in the mean of 8 seeds and 32.1 s at worst, against 27.1 and 38.8 s before.

## Cost

In the simulator, two seeds each, the p50 and p99 waits are the same to 0.01 s before and after in these cases:
calm and with a third of the seats dead, both with 25 signers and with 100 signers on 2% of a core each; a silent, a slow or a threshold-slow third; and up to 5 s of lag at all signers.
With 33 malicious signers of 100 on 2% of a core, the p99 went from 16.7 and 18.6 s to 16.9 and 18.6 s.

Faulty collectors of three consecutive heights can now raise the timer for the next proposer, to three times the delay that they got away with. A double signer loses its turns as proposer for the term.

## Tried and dropped

| Attempt | Result |
|---|---|
| Longer timers first, as lead 9 of the design review suggests, by way of the sustained latency, without 1, 3 and 4 | Worse: heights of up to 104 s, since each faulty round then lasts longer. I did not build the lead's carried backoff count, which lengthens the same timer. |
| Ending a round at once if its Prepare votes are so split that no quorum is possible | No gain: 20.9 s with and without it, and 27.2 against 25.7 s with equivocating proposers alone. Most members see too few votes. |
| Marking the proposer of every round that a quorum ends after its proposal | Worse: 22.7 against 20.2 s, and a p99 of 38.4 against 36.8 s. |
| Votes to the backup collectors after one slow height | 20.0 against 20.2 s, which does not justify the load after a single slow proposer. |

**Tests.** `finality_keeps_up_while_a_quarter_equivocates_and_half_lags` had heights of 26 to 49 s and p99 waits of 40 to 62 s without the fix. The agreement crate has
`proposer_without_reports_covers_the_eligible_blocks`, `double_signer_proposes_no_checkpoint` and `proposer_that_less_than_a_quorum_skips_costs_no_timeout_on_slow_links`, which all failed too.
