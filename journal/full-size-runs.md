# Full-size runs of the new store, relay and protocol version 2

All on processes, on machines with 8 cores. Traffic passes through tunnels, and nodes get at most about 6 of a machine's cores. Waits are p99, beyond the delay.

## `peak-attack`, 13 machines

| Code | Wait | Checkpoint gap | Pivot gap | Non-signer CPU at peak, ms/s | Note |
|---|---|---|---|---|---|
| 626f18d | 1,881 of 8,723 credited | 93.8 s | 7.8 s | | |
| 626f18d | 3,003 credited | 38.9 s | 81.5 s | | |
| Before version 2 | 16.4 s | 8.7 s | 6.7 s | 69 | Late start |
| 38e00c3 | 27.6 s | 8.2 s | 7.8 s | 71 | |
| e546e10 | 18.2 s | 8.9 s | 7.2 s | | |
| e546e10 | 15.7 s | 10.4 s | 9.1 s | | |
| A: one partial request per pass | 16.5 s | 12.0 s | 10.0 s | 65 | Probably a late start |
| A | 17.0 s | 9.8 s | 8.1 s | | |
| B: A, extra batch delay up to 400 ms, second peer after 4 s | 18.0 s | 16.2 s | 14.5 s | 65 | Probably a late start |
| C: two requests, extra batch delay from 150 to 400 ms, second peer after 4 s | 15.6 s | 10.8 s | 10.4 s | 67 | |

In a late start the traffic began while the nodes were still connecting, and the deposits of the first 20 s waited longest.

A profile of one machine showed about 70 µs per transfer and node. Of all CPU time, 25% went to the verification threads, mostly in batches below 95 signatures, 36% to the engine's own code, mostly in hash table
lookups, and 6% to libc. A, B and C, all on bf39b29, enlarge the batches. They save up to 9% of the CPU, and none reaches 15 s. A and C's batch delay also fail the simulator's overload test: the wait after the burst is
9.8 and 7.2 s against 5. None is kept.

In the 27.6 s run, a burst to 1,700 transfers a second saturated every machine. The mined rate fell below 1,000 a second while only 731 transfers were deferred. A likely cause, not tested: ids that are
announced and not yet requested are a queue that rule S11 does not measure.

While the pool withholds, 0.6 blocks a second are public, so mining alone leaves gaps near 10 s.

## Signer faults need more CPU than before

| `signer-faults` | Machines | 99 seats killed | 99 malicious seats | Signer CPU, ms/s |
|---|---|---|---|---|
| 626f18d | 4 | 4.5 s | 7.8 s | |
| 38e00c3 | 4 | 11.7 s | 17.0 s | 26.8 |
| 626f18d | 6 | 4.6 s | 6.7 s | 23.9 |
| bf39b29 | 6 | 4.7 s | 9.8 s | 29.2 |
| e546e10 | 6 | 5.5 s | 5.8 s | 30.2 |

This is a regression, and its cause is not found. On four machines the long heights follow the restart of 99 signers and the start of the bad shares, when the CPU is saturated.
`restart-then-malice` behaves alike: 15.7 s on four machines (38e00c3) and 6.6 s on six (bf39b29).
`quorum-loss` ran only on four (bf39b29): the first certificate came 14.3 s after 150 signers returned, and the backlog waited 41.3 s. The simulator, with few signers, gives 5.7 s.
Candidates: the cost of attestations after a start, the shorter timers of rule A19, and the thread switches of jobs.

## The other scenarios

`calm`, `split-votes`, `handoff-reorg`, `censor`, `outscore`, `slow-proposers` and `committee-capture` ran on 38e00c3; `shallow-fork`, `rolling-restart` and `signer-move` on bf39b29.
`deep-fork` ran on six machines on e546e10. On four (38e00c3) its wait was 7.9 s, and it missed two limits: 1.12 s to the last refusal, and 34.8 MiB on the restored node, where 626f18d's predecessor had 28.3.

## Campaigns

| Commit | Seeds | Failures |
|---|---|---|
| 38e00c3 | 40,000 | `UnsyncedVote` on repeated votes; two blocks dated late by the simulator; quorums whose clocks were behind by more than the trusting period |
| bf39b29 | 24,000 | None |
| e546e10 | At least 81,900 | One censor without defense (`stalled-tip.md`), five of `LedgerAudit` during a sync, one of `Approval` (`approval-check.md`) |
| f9a6607 | 100,230 | None |
