# Figures that the manual had before 0.4.0

`docs/attacks.md`, `testing.md` and `security.md` had grown by one table per round of runs, and named no build, so a reader could not tell a figure of 0.3.0 from a current one.
They now have one figure per measure, with its build. These are the tables as of 0dde0570. The commit named for each is the one that wrote it down, found with `git log -S`; the measured build precedes it.

## The simulator's figures, repeated on 0dde0570

Release build without LTO, with the commands of `docs/attacks.md`. No run failed a checker.

| Measure | Below | 0dde0570 |
|---|---|---|
| Miners that do not control the network: longest wait; p99 in defense | 35; 11.5 s | The same |
| Balancing miners: longest wait | 61 s | 57 s |
| The same: p99 in defense | 12.5 s | **15.6 s** (`balance`, 99 seats, `start=200`, seeds 2 to 7) |
| 150 s blocks: longest wait | 4,139 s | **5,098 s** (`preempt`, 99 seats); 3,537 s under the other four miners |
| `slow`; `threshold`: p99 | 4.1; 5.3 s | **5.4; 6.4 s** |
| `backlog-slow-cpu` | 14.0 s | **19.8 s** in seed 0, and 11.5 to 15.0 s in the other five |
| Pause of three days: heap; catch-up | 1.5 to 1.8 MiB; 230 s | 2.2 to 2.4 MiB; 225 s |
| Lags of 5 and 15 s, false starts with 8 seeds, the model check's sets of votes | | The same |

The figures in bold are worse. Their causes were not traced: each is the worst of a few seeds, and a change of the protocol changes what a seed does.

## Scenarios on processes

Builds of 0.3.0 (9246f823, eb78eb1f, 65ad9337).

One run of each at full size, on machines with 8 cores, with the sites' latency added by the runner. Nodes had `outbound_peer_count = 3`, one fewer than the default. Four machines are near CPU saturation at the peak of 1,000 nodes.
No run violated a promise, and every deposit that the pool did not double-spend was credited once. A figure in bold misses its target, and makes that scenario exit 1.
[The journal](full-size-runs.md) lists every run.

| Scenario | Machines | Measure | Target | Measured |
|---|---|---|---|---|
| `calm` | 4 | Wait | 5 s | 4.1 s |
| `deep-fork` | 6 | Pivot blocks that the fork would displace | 200 or more | 242 |
| | | Announcement to the last refusal | 1 s | 0.3 s |
| | | The same for 20,000 blocks, p99 | 1 s | 0.3 s |
| | | Bodies fetched | 0 | 0 |
| | | Memory growth of any node | 8 MiB | 3.8 MiB |
| | | Wait | 15 s | 7.3 s |
| | | Restored node: verified certificates to leaving the fork | 1 s | 0.2 s |
| `censor` | 4 | Longest wait of the first attack | 60 s | 44.3 s |
| | | Wait in defense | 15 s | 11.5 s |
| `outscore` | 1 | Wait | 20 s | 12.1 s |
| `signer-faults` | 5 | Wait with 99 seats killed | 10 s | 7.0 s |
| | | Wait with 99 malicious seats | 10 s | 9.9 s |
| `restart-then-malice` | 5 | Wait with 99 seats killed, and at their restart | 10 s | 9.1 s |
| | | Wait with 99 malicious seats | 10 s | 5.9 s |
| `slow-proposers` | 2 | Wait | 8 s | 7.5 s |
| `rolling-restart` | 1 | Wait | 6 s | 3.1 s |
| `signer-move` | 1 | Wait | 6 s | 3.1 s |
| `committee-capture` | 1 | Most seats of the attacker in 525 terms | Under 100 | 67 |
| `quorum-loss` | 5 | Memory growth of any node during the pause | 8 MiB | 5.3 MiB |
| | | First certificate after the heal | 5 s | 3.5 s |

With 30 signers and 42 relays, the restored node of `deep-fork` peaks at 31.1 MiB, against a target of 32 MiB. Without the order of functions, a node that does not sign peaked at 31 MiB in `calm`, and at 36 MiB in `quorum-loss`.

### Shortened, on one machine

These have all 1,000 nodes on 32 otherwise idle cores, and a 30 s delay. `quorum-loss` runs six times as fast, so that the returning signers lack the same 1,200 blocks. Each figure is the median of three runs, with their range.

```sh
pawl testnet run scenarios/split-votes.toml --output-directory run --set 'chain.confirmation_delay="30s"' --set 'duration="148s"' \
  --set 'traffic.duration="85s"' --set 'traffic.peak={start="5s",end="40s",factor=10}' \
  --set 'faults.block_lag.start="5s"' --set 'faults.block_lag.duration="142s"' --set 'faults.vote_lag.start="80s"' --set 'faults.vote_lag.duration="67s"' \
  --set 'windows={block_lag={start="5s",end="40s"},block_and_vote_lag={start="50s",end="85s"}}'
pawl testnet run scenarios/quorum-loss.toml --output-directory run --set 'chain.confirmation_delay="30s"' --set chain.blocks_per_s=12 --set 'duration="160s"' \
  --set 'traffic.duration="106s"' --set traffic.deposits_per_hour=300000 --set 'traffic.peak={start="1s",end="2s",factor=1}' \
  --set 'faults.absence.start="35s"' --set 'faults.absence.duration="100s"' --set 'faults.partition.start="157s"' --set 'faults.partition.duration="1s"' \
  --set 'windows={pause={start="35s",end="135s"},backlog={start="104800ms",end="105s"}}'
```

| Scenario | Measure | Target | Measured |
|---|---|---|---|
| `split-votes` | Wait while blocks lag | 15 s | 7.6 s (7.3 to 8.2) |
| | Wait while votes lag too | 30 s | 25.3 s (25.1 to 26.1) |
| | Longest time without a checkpoint | 30 s | 14.0 s (12.8 to 14.6) |
| | Distinct tips among the signers, median | 3 or more | 9 (8 to 10) |
| | Share of the time in which "each signs its own block" has a quorum | 50% or less | 19% (12 to 24) |
| `quorum-loss` | First certificate after the seats return | 5 s | 2.0 s (1.9 to **8.0**) |
| | Wait of the backlog after the seats return | 10 s | **16.2 s** (15.1 to 19.8) |

The backlog is bound by the shared cores: 150 signers catch up at once, and then every node executes 8,800 deposits.

### On a busy chain

These runs add `--set 'traffic.background={transfers_per_s=1000}'`, and have 37 relays. `split-votes` has 17, and three runs. The same promises held.

| Scenario | Signers | Machines | Measure | Target | Measured |
|---|---|---|---|---|---|
| `split-votes`, shortened | 20 | 5 shared cores | Wait while blocks lag | 15 s | 9.0 s (8.9 to 10.4) |
| | | | Wait while votes lag too | 30 s | 28.4 s (26.1 to **30.1**) |
| | | | Longest time without a checkpoint | 30 s | 14.7 s (13.4 to 15.7) |
| `handoff-reorg` | 100 | 4 | Handoffs, with equal committees on every node | 5 or more | 54 |
| | | | Discarded registrations that got a seat | 0 | 0 of 6 |
| | | | Least time between a reorg and a handoff | 10 s | 0.5 s |
| | | | Longest wait | | 69 s |
| `shallow-fork` | 300 | 6, saturated | Pivot blocks that the winning fork displaced | 50 or more | 74 |
| | | | Deposits that it double-spent, credited | 0 | 0 of 100 |
| | | | Longest wait | | 317 s |

A reorg that wins has no target for the wait. The blocks that replace a deposit's block serve the
whole delay from their release, so the deposit waits longer by at least as much as the fork was withheld.

### Faulty signers in the simulator

```sh
cargo run --release -p pawl-sim --example signer_figures -- 6 slow threshold backlog-slow-cpu
```

25 signers, 80 ms links and a delay of 180 s. Each figure is the worst of 6 seeds.

| Case | Fault | Target | Wait, p99 |
|---|---|---|---|
| `slow` | 8 signers propose as slowly as they can. | 8 s | 4.1 s |
| `threshold` | 8 propose just fast enough not to be skipped. | 8 s | 5.3 s |
| `backlog-slow-cpu` | 13 are down for 10 minutes, and each node has 2% of a core. The longest wait after they return: | 10 s | **14.0 s** |

## Censorship, miner by miner

Development builds of protocol version 5 (7d575b07). The chain with 150 s blocks is from 0.3.0 (274908b0).

Each figure is the worst of those runs, in seconds beyond the delay from the first submission. A row marked * also has 8 seeds. The longest wait is in the first attack, and its target is 60 s.
The p99 is of the deposits sent after defense has started, and is near their maximum. Its target is 10 s, of which the gap between honest blocks takes 7.7 s.
In every run, all deposits became final and no checker reported a violation.

| Miner | What it does | Longest | p99 in defense |
|---|---|---|---|
| `censor`* | Publishes one chain of empty blocks at once. | 30 | 10.6 |
| `decoy`, `partial_decoy`, `outscore` | As `censor`, and offers blocks that seem better than the honest ones. | 23 | 11.0 |
| `flood`, `fan_out` | As `censor`, and fills honest epochs with dead forks, or references one body from many side blocks. | 22 | 10.7 |
| `skip`, `throttle` | As `censor`, but includes deposits so that they are skipped, or late. | 23 | 7.1 |
| `full_censor` | As `censor`, with full blocks of its own transfers. Bodies hold 8 KiB. | 31 | 10.1 |
| `preempt`, `dilute` | Withholds a lead, and displaces each honest block on arrival. `dilute` adds late transfers of its own. | 24 | 11.5 |
| `withhold`, `bush`, `full_fork_170` | Releases a chain, leaves or full blocks just before the first honest block is eligible. | 12 | 5.9 |
| `flip`, `restart`, `merging_restart`, `stall`, `early_publish` | Keeps several forks, and moves each onto the pivot chain as late as possible. | 11 | 5.5 |
| `fork_80`, `fork_110`, `copy_55`, `copy_170` | Releases a private fork at that interval in seconds. A `copy` repeats the deposits. | 12 | 8.1 |
| `staged_reorg`, `staged_decoy`, `aged_spends` | Displaces the same deposits twice, or ages its own transfers before a reorg. | 11 | 6.2 |
| `heavy_leaves_150`, `heavy_chain_150` | Withholds a fork, and makes that or the public chain costly to execute. | 18 | 5.7 |
| `fork_10`, `rolling_reorg`, `shallow_flip` | Displaces the deposits every 10 s. | 35 | 9.9 |
| `copy_27` | Repeats the deposits in a fork every 27 s, just below the grace. | 32 | No defense |
| `stack_26_26`, `stack_26_150`, `stack_4_of_20` | Releases several such forks from one block. | 31 | 8.4 |
| `censor_pause`, `censor_copy` | Censors for 12 s, and then pauses or withholds a fork. | 29 | 6.7 |
| `orphan` | Repeats every transaction in blocks that would displace the whole chain. | 10 | No defense |
| `balance`*, `balance_pause`, `balance_censor`* | Keeps two forks at equal weight, while the network shows each to half of the signers 8 s earlier. The others pause or censor in between. | 39 | 12.5 |
| `rebalance`* | As `balance`, but lets one empty block become final per delay. | 41 | 11.0 |
| `late_balance_100`* | As `balance`, but withholds one of the forks for 100 s first. | 50 | 7.9 |
| `stack_balance_26`*, `stack_balance_12_26`*, `stack_balance_12_150`* | Displaces the deposits just below the grace, and then balances. | **61** | 9.1 |

With `window=360 term=20 seconds=1100`, attacks also meet handoffs and the end of defense. Six of these miners then cause at most 45 s.
With `tolerated_reorgs=1`, a first attack costs 49 s under `censor`, 190 s under `withhold` and 224 s under `balance`.
With 100 blocks/s and a 30 s delay, `outscore` delays no deposit by more than 14.9 s (`rate=100 delay=30 seeds=4 seconds=120`).

These are measured on processes, one run each, with 10 signers and 8 or 9 other nodes, all three at once on 2 shared cores. The delay, the block rate, the sites and the traffic are those of the full-size scenario, shortened under `censor`.

| Scenario | Longest wait | p99 in defense |
|---|---|---|
| `withhold` | 12.5 s | |
| `censor` | 22.2 s | 8.0 s |
| `balance` | 37.7 s | |

## Attacks on defense

The tests `defense`, `defense_evasion` and `defense_limits` of `pawl-sim`, and `defense_evidence`, `pairing_flood`, `funded_flood`, `conflicting_funding`, `reduced_quota` and `unreferenced_blocks` of `pawl-engine`, show these:

| Attack | Result |
|---|---|
| `crowd_out`: as `preempt`, with half a block of pending transfers that outrank the deposit | The deposit is mined within 125 s. |
| A miner with 1% or 10% names transactions that honest miners lack, skip or have no room for | No defense starts. |
| A censor names transfers that only its decoys can consume, or cuts the quota of honest blocks | The deposit becomes final. |
| A censor with up to 80% uses up the limits on references, and floods 70% of each honest block | The deposit becomes final. |
| The same with 69%, and a flood that fills 31 of 32 honest blocks | The deposit is final within three delays. |
| Votes lag by half a delay, or a partition heals whose quorum, if any, had most hash power | No defense starts. |
| One reorg displaces 30 blocks | It is undone. With `tolerated_reorg_count = 1`, it wins and starts no defense. |
| Proposals are dropped for 70 s, and 99 seats then require the block of a 2% miner | No block is displaced (16 seeds). |

## Lagging miners and slow chains

With `lag=SECONDS`, all honest hash power is in one node, and each of its frames takes that long each way, from the first handshake on.
The table gives the longest wait beyond the delay in seconds, from 1 seed of 400 s with 99 malicious seats, under `censor`, `withhold`, `preempt` and `skip` with 70%.

| Lag | `censor` | The worst miner |
|---|---|---|
| 5 s | 65 | 86 |
| 15 s | 174 | 187 |

With `tolerated_reorgs=1` and a lag of 30 s, the longest waits are 430 s under `censor` and 793 s under `skip`.

With a block every 150 s and a delay of 900 s, an honest block takes 500 s on average. The longest wait is 4,139 s, or 8.3 such blocks:

```sh
cargo run --release -p pawl-sim --example attack_figures -- seeds=8 seconds=43200 delay=900 grace=30 interval=150 miners=censor,withhold,flip,restart,preempt
```

With 0.1 honest blocks per delay and a miner with 90% or 99%, each deposit is credited within four delays of the third honest block after it (`rare_honest_blocks` of `pawl-sim`).

## Faulty peers

Builds of 0.3.0 (f4f15b1f), before [the fetch queue](fetch-queue.md).
These figures are from deterministic engine tests with one signer and a round trip of 100 ms (`crates/node/engine/tests/engine/`):

| Measure | Attack | Without it | With it |
|---|---|---|---|
| Sync of 40 minutes of history | 99 members stay silent and reconnect | 1.2 s | 8.3 s |
| Sync under load | 99 members withhold bodies | 5.6 s | 7.1 s |
| Snapshot sync | 99 members refuse slowly | 0.9 s | 2.9 s |
| Time without a checkpoint after 33 MB of dead blocks | 20 links deliver each body just before the miner | 3.1 s | 6.6 s |

Under a flood of dials, a dial without a reservation lasts 2.5 s with a chance of 35 divided by the dials a second.

## A pause of three days

A build of 0.3.0 (129a907a). Five signers, 2 blocks and 1 deposit a second, a delay of 180 s. One signer with 40% of the seats is away, and has to fetch every block when it returns.

| Quarter | Unfinalized blocks | Heap of a signer | Store | Store operations per block |
|---|---|---|---|---|
| 1 | 129,776 | 1.6 MiB | 83 MiB | 22.8 |
| 2 | 259,049 | 1.8 MiB | 167 MiB | 27.3 |
| 3 | 388,452 | 1.7 MiB | 250 MiB | 29.3 |
| 4 | 518,650 | 1.5 MiB | 334 MiB | 29.7 |

After its return, 292 checkpoints credited all 259,450 deposits in 230 simulated seconds, of which 180 are the delay of the last deposit.
The heap is what the engine frees when it is killed, so it excludes the store and the sockets; it is not measured during the
catch-up. The run takes 13 CPU-minutes and 3.6 GiB, because the simulated disks are in memory. `cargo test` runs a pause of two hours.

## Model check

Recorded in 935ffbdf.

| Rounds | Delayed requests | Sets of sent votes | Voter states | In `cargo test` |
|---|---|---|---|---|
| 1 | `Sign`, `Persist` and `Verify` | 2,068 | 6,869 | Yes |
| 2 | None | 255,300 | 7,488 | Yes |
| 2 | `Sign` | 259,284 | 45,860 | No |
| 2 | `Persist` | 259,284 | 67,332 | No |
| 2 | `Verify` | 255,300 | 26,034 | No |
| 3 | None | 26,252,636 | 70,736 | No |

Reductions: time is frozen and timeout quorums are always available; a quorum that the adversary can form is delivered with a fixed
signer set; incomplete tallies are dropped and can be redelivered; a signer may receive an input before that input arose, which only adds executions.

## Fuzzing

Recorded in c6b45a39.

| Run | Inputs | CPU minutes, at most | Failures |
|---|---|---|---|
| `engine`, libFuzzer | 60,751 | 9 | 0 |
| `engine`, random inputs | 25,000, with 10.4 million frames and 292,595 finalized checkpoints | 5 | 0 |
| `decoders`, libFuzzer | 1,888,446 | 6 | 0 |

These are short runs, without a sanitizer.

A counting allocator measures memory. Decoding the worst long list takes at most 3.0 times its wire size. Small messages add up to 1.7 KiB each, and a 0.5 MB frame of empty bodies takes 3.2 MB.
While the chain stands still, 104,000 arbitrary frames do not grow the engine's heap.
