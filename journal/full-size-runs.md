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

After the repairs to inclusion, on 216a5c9 (before the signer executed its own block to find excluded transactions), one run each:

| Scenario | Machines | Result |
|---|---|---|
| `censor` | 4 | 11,334 of 11,334 credited; first attack 44.3 s; p99 in defense 11.5 s |
| `outscore` | 1 | 9,333 of 9,333 credited; p99 12.1 s |
| `committee-capture` | 1 | At most 67 seats in 525 terms |

## Campaigns

| Commit | Seeds | Failures |
|---|---|---|
| 38e00c3 | 40,000 | `UnsyncedVote` on repeated votes; two blocks dated late by the simulator; quorums whose clocks were behind by more than the trusting period |
| bf39b29 | 24,000 | None |
| e546e10 | At least 81,900 | One censor without defense (`stalled-tip.md`), five of `LedgerAudit` during a sync, one of `Approval` (`approval-check.md`) |
| f9a6607 | 100,230 | None |

## Release 0.2.0, as `docs/attacks.md` had it

One run of each at full size, on machines with 8 cores, with the sites' latency added by the runner. Above 16 nodes per core, honest relays ran at a lower priority.
No run violated a promise, and every deposit that the pool did not double-spend was credited once. A figure in bold misses its target, and makes that scenario exit 1.
Four machines are near CPU saturation at the peak of 1,000 nodes.

| Scenario | Machines | Measure | Target | Measured |
|---|---|---|---|---|
| `calm` | 4 | Wait | 5 s | 3.9 s |
| `split-votes` | 4 | Wait while blocks lag | 15 s | 9.0 s |
| | | Wait while votes lag too | 30 s | 25.6 s |
| | | Longest time without a checkpoint | 30 s | 13.9 s |
| | | Distinct tips among the signers, median | 3 or more | 7 |
| | | Checkpoints during the block lag | | 207 |
| | | The same with "each signs its own block" | | 38 |
| `handoff-reorg` | 4 | Handoffs, with equal committees on every node | 5 or more | 56 |
| | | Discarded registrations that got a seat | 0 | 0 of 6 |
| | | Least time between a reorg and a handoff | 10 s | 2.0 s |
| `deep-fork` | 6 | Pivot blocks that the fork would displace | 200 or more | 227 |
| | | Announcement to the last refusal | 1 s | 0.5 s |
| | | The same for 20,000 blocks, p99 | 1 s | 0.5 s |
| | | Bodies fetched | 0 | 0 |
| | | Memory growth of any node | 8 MiB | 3.5 MiB |
| | | Wait | 15 s | 6.7 s |
| | | Restored node: memory | 32 MiB | **33.6 MiB** |
| | | Restored node: verified certificates to leaving the fork | 1 s | 0.2 s |
| `shallow-fork` | 4 | Pivot blocks that the winning fork displaced | 50 or more | 90 |
| | | Deposits that it double-spent, credited | 0 | 0 of 100 |
| `censor` | 4 | Longest wait of the first attack | 60 s | 39.9 s |
| | | Wait in defense | 15 s | 13.3 s |
| `outscore` | 1 | Wait | 20 s | 13.4 s |
| `signer-faults`, two runs | 6 | Wait with 99 seats killed | 10 s | 4.7 to 5.5 s |
| | | Wait with 99 malicious seats | 10 s | 5.8 to 9.8 s |
| `signer-faults` | 4 | Wait with 99 seats killed | 10 s | **11.7 s** |
| | | Wait with 99 malicious seats | 10 s | **17.0 s** |
| `restart-then-malice` | 6 | Wait with 99 malicious seats | 10 s | 6.6 s |
| | 4 | The same | 10 s | **15.7 s** |
| `slow-proposers` | 2 | Wait | 8 s | 7.8 s |
| `rolling-restart` | 1 | Wait | 6 s | 4.9 s |
| `signer-move` | 1 | Wait | 6 s | 3.2 s |
| `committee-capture` | 1 | Most seats of the attacker in 514 terms | Under 100 | 68 |
| `quorum-loss` | 4 | Memory growth of any node during the pause | 8 MiB | 5.0 MiB |
| | | First certificate after the seats return | 5 s | **14.3 s** |
| | | First certificate after the heal | 5 s | **7.8 s** |
| | | Wait of the backlog after the seats return | 10 s | **41.3 s** |

These are in the simulator, with one seed, 80 ms links and a delay of 180 s:

| Case of `signer_figures` | Fault | Target | Wait, p99 |
|---|---|---|---|
| `backlog` | 156 seats are down for 10 minutes. The longest wait after they return: | 10 s | 5.7 s |
| `slow`, `slow-100` | 8 of 25, or 33 of 100 signers propose as slowly as they can. | 8 s | 5.1; 5.2 s |
| `threshold` | 8 of 25 propose just fast enough not to be skipped. | 8 s | 5.3 s |

```sh
cargo run --release -p pawl-sim --example signer_figures -- 1 rolling-restart slow
```

A reorg above the checkpoint has no target for the wait. The blocks that replace a deposit's block serve the
whole delay from their release, so the deposit waits longer by as much as the fork was withheld: up to 69 s in
`handoff-reorg` and 182 s in `shallow-fork`.

A node that does not sign peaked at 28 MiB in `calm`, 29 MiB in `censor` and 37 MiB in `quorum-loss`.

## Release 0.3.0

One run each, with equal priorities. *A* is the code before the relay through members, *B* has that relay, and *C* also has the stale-proposal rule of `slow-proposers.md`, LTO and the dropped change below.
None has the later changes to admission and to the idle cost.

| Scenario | Code | Machines | Wait | Note |
|---|---|---|---|---|
| `restart-then-malice` | A | 5 | 5.3 s | The restart lost two rounds to stale-proposal rejections. |
| `quorum-loss` | A | 5 | Backlog 20.7 s | Three rounds lost in the same way; first certificate after 5.4 s |
| `quorum-loss` | C | 5 | Backlog 17.4 s | Three heights of 2.8, 2.8 and 7.0 s after the first certificate, while 150 signers catch up on shared cores. One still had three round changes. |
| `rolling-restart`, `signer-move` | B | 1 | 3.1 s each | |
| `calm`, `deep-fork`, `signer-faults`, `slow-proposers` | C | 4, 6, 5, 2 | 4.1, 7.3, 8.4, 7.4 s | |
| `standard` | C | 4 | 5.8 s | The slowest deposits met a gap of 3.1 s between blocks, after 1.4 s in which they had not reached the miners. |
| `split-votes` | C | 4 | 18.3 s; 36.5 s with vote lag | **Worse than 0.2.0.** See below. |
| `split-votes`, busy, 300 signers | B | 7 | 352 s | The machines were 97% busy, and entry nodes refused the busiest senders. |
| `split-votes`, `handoff-reorg`, busy, 100 signers | C | 4 each | 37.5 s, 63.0 s | |
| `shallow-fork`, busy | B | 6 | 287 s | Saturated from the reorg until the traffic ended |

**`split-votes`.** The mean wait for the next pivot block rose from about 0.9 s in other scenarios to 3.0 s, and the signers held 12 tips where 0.2.0 had 7. The scenario delays every block that a signer receives.
Blocks now reach the other miners through members, so that delay looked like the cause. That was a guess. In the simulator, with signers 0 to 5 s late, flooding gives a p99 of 7.3 s and the relay through members 7.9 s,
so the relay explains only a small part there. 870a6be lowers it to 7.6 s. [The cause](member-relay.md#the-cause-of-the-split-votes-regression) was the relay after all.

### `peak-attack`, 13 machines

The floor is the wait for the next pivot block, whose p99 was 8.2 s at 0.6 public blocks a second, plus about 1.4 s.

| Attempt | Wait, p50 | p99 | Refused at first |
|---|---|---|---|
| B | 8.2 s | 57 s | 15,136 |
| C: blocks and the backlog limit follow the measured block interval, up to 5 s | 8.6 s | 67 s | 10,839 |
| The later admission rules, and a load generator that tries two other nodes at once (not measured apart) | 4.9 s | 11.9 s | 10,907 |

- **Wrong guess:** a block takes the capacity of one nominal interval, so with 70% of the blocks withheld the miners would take less than the load. The change gained nothing and was dropped.
- The order of the history's submissions showed the cause. The busiest sender's transfers were accepted up to 60 s late, and the longest gaps ended at entry nodes of one machine.
  Admission now reads only the node's own queue delay, and the load generator retried at the same node while it held all later nonces of that sender.

### `standard` with a 20 s delay, 32 cores

Three alternating runs of 43bdc43 and 32af55e, with the command of `docs/performance.md`, but the peak from 60 to 100 s. Release 0.2.0 runs its relays at a lower priority.

| Measure | Release 0.2.0 | 32af55e |
|---|---|---|
| Wait, p99 | 6.5 s (6.4 to 7.0) | 5.3 s (4.9 to 6.6) |
| Wait off peak, p99 | 3.5 s (3.0 to 5.3) | 3.1 s (2.8 to 3.3) |
| Pivot wait, p99 | 5.4 s (5.0 to 5.6) | 3.5 s (3.5 to 3.8) |
| CPU off peak, median signer | 27.0 ms/s (26.9 to 30.3) | 18.3 ms/s (16.2 to 19.0) |
| CPU off peak, median other node | 7.2 ms/s (7.1 to 7.5) | 5.2 ms/s (4.7 to 5.4) |
| Memory, largest node that does not sign | 25.0 MiB (24.8 to 25.1) | 29.3 MiB (28.8 to 29.6) |

### `deep-fork` after the functions were ordered

One run of 4aaeb2c with the scenario's own times, but 30 signers and 46 other nodes, on 5 shared cores. The restored node peaked at 31.1 MiB; with 1,000 nodes, earlier code had 35.0 MiB.
The p99 wait was 8.4 s, and 2.6 s for the deposits after the release. While the pool withholds, 0.6 blocks a second are public, so the p99 gap between them is 7.7 s. That gap is the wait, and it hides a difference of 0.6 s between single runs.
The run exits 1 only because it has fewer nodes than the 100 refusals that the scenario expects.

### The two benchmarks with four relay links

4aaeb2c with the default release profile, on one idle machine with 32 cores. `signer-faults` alternated with 43bdc43, in whose second run the host's other tenants took 413 CPU-seconds.

| `signer-faults` | 43bdc43 | 4aaeb2c |
|---|---|---|
| Wait, p99 | 8.5, 10.2, 7.4 s | 5.9, 5.5, 7.1 s |
| Before the kill | 3.2, 7.3, 3.7 s | 4.1, 4.3, 3.2 s |
| 99 seats dead | 9.3, 10.5, 6.2 s | 5.7, 4.6, 6.0 s |
| Their restart | 7.7, 9.7, 6.0 s | 6.1, 6.0, 5.6 s |
| 99 malicious seats | 6.2, 11.0, 7.9 s | 6.0, 5.5, 8.3 s |
| CPU of a signer | 28.2, 28.1, 28.2 ms/s | 22.8, 23.4, 22.8 ms/s |

`standard` ran only on 4aaeb2c, with the peak from 40 to 80 s: 6.3, 6.4 and 8.0 s, and off peak 20.7 and 6.5 ms/s. **That is worse than 32af55e's** 5.3 s, 18.3 and 5.2 ms/s, and about equal to 43bdc43's wait.
The machine and the peak's time differ, so the cause is not established. The fourth relay link is the likely one: it cost a node that does not sign the same quarter in [a side-by-side run](member-relay.md#the-cause-of-the-split-votes-regression), and 2,000 nodes leave the cores no slack at peak.
In every run the slowest deposits met a height that began 65 to 70 s in, soon after the first of the peak's deposits became final.
