# Slow proposers

Problem: a proposer can finalize one block and hold each of its four messages until just before the timeout. Its delays raise the latency estimate, and so the next timeout.

Simulator, `signer_figures`, 25 signers, seed 0, p99 wait. Each row adds one rule. Calm is 4.0 s, and silent proposers give 4.5 s.

| Rules | `slow` | `threshold` | `lag` |
|---|---|---|---|
| None | 15.7 s | 5.7 s | 34.2 s |
| Skip a proposer whose round took three times the median | 6.0 s | not measured | not measured |
| The median round limits the latency estimate | 4.9 s | 5.3 s | 33.4 s |
| After a slow round, a proposal must cover the backlog | 5.1 s | 5.3 s | 33.4 s |
| No round counts as slow on a slow network | not measured | not measured | 33.3 s |

- The third rule leaves the p99 as it is, and lowers the longest wait of `slow` from 10.0 to 8.1 s. It is for the first turn of each key, before it is marked: with 99 keys of one seat, that is 300 heights.
- **Wrong guess:** 100 signers gave 19.4 s under each of the first three rules, which looked like that first turn. Without the deposits of the first 30 s, and with the attack starting
  30 s after the first checkpoint, it is 5.2 s. The two changes were not separated, but the same maximum of 22.0 s under every rule points to the time in which the network forms.
- Under `lag`, heights with a round change rose from 1 of 192 to 15 of 181 with the third rule, and the fourth did not lower that (23 of 189). The cause was not traced; the wait is the same.

## A backlog is no slow proposer's fault

After a loss of quorum the third rule rejected honest proposals: they cover what a quorum has reported, and restarted signers report late.
Simulator, 6 seeds, with the shorter timer of `faulty-proposers.md`. Mean, and the worst seed.

| Third rule | `slow`, p99 | `slow-100`, p99 | `backlog-slow-cpu`: longest wait after the return | Its heights with a round change |
|---|---|---|---|---|
| As it was | 3.8 s, 4.2 s | not measured | 22.1 s, 26.0 s | 21, 59 |
| **Exempts a backlog older than the slow round plus two thresholds** | 3.8 s, 4.2 s | 4.7 s, 5.0 s | 20.8 s, 25.0 s | 13, 21 |
| Deleted | 4.1 s, 5.1 s | 6.0 s, 8.4 s | 20.8 s, 25.0 s | 13, 21 |

## A stale proposal is timed out, and then prepared

The exemption above was not enough. In `quorum-loss` on 1,000 processes, the third height after the return lost three rounds and 9 s: the 150 restarted signers prepared each proposal, and the 150 others
rejected it. `restart-then-malice` lost two rounds in the same way. When between a third and two thirds of the seats find a proposal stale, neither side is a quorum, and the same holds for the next proposer.

A timeout promises nothing, so a signer now times out at once and prepares after two latencies. A quorum of timeouts replaces the proposer as before; otherwise the height costs those two latencies. The exemption is deleted.

| Third rule | `slow`: p99 | `slow`: longest | Half of 30 signers lag, and one round is slow: longest | Its heights with a round change |
|---|---|---|---|---|
| Rejects, with the exemption | 3.8 s | 5.2 s | 4.7 s | 3.0 |
| **Times out, then prepares** | 3.8 s | 5.2 s | 3.6 s | 1.0 |
| Deleted | 3.8 s (3 seeds) | 5.8 s (3 seeds) | 3.3 s | 0.8 |

Simulator, means of 6 seeds for `slow` and of 8 for the lag. `backlog-slow-cpu` did not reproduce the rejections: it is 13.0 s under both rules.
