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

## Figures of `docs/performance.md`

These left the page because the code that they measured was replaced, or because they are from a build of 0.3.0 or earlier and were not repeated. The text is that of 7608a9ae, and the commits are those of `git blame`.

### Relay, with a third of the nodes killed

A build of 0.3.0 (1a3c4f6c, 7004b54b), before [signed leases](signed-leases.md) and [the fetch queue](fetch-queue.md).

    pawl testnet run scenarios/relay-failure.toml --hosts FILE --digest ...

2,000 nodes with 300 signers on 6 machines with 8 cores, and a 20 s delay. At peak, 567 relays and 99 seats are killed. Three runs credited all 5,111 deposits.
The table has the median run, and the range in parentheses.

| Measure | Measured |
|---|---|
| Wait before the peak, p99 | 3.7 s (3.7 to 6.2) |
| Wait after the kill, p99 | 5.0 s (4.6 to 5.1) |
| CPU off peak, median node that does not sign | 6.8 ms/s (6.7 to 6.9) |
| CPU off peak, median signer | 24.4 ms/s (23.8 to 24.7) |
| Sent after the kill, median node that does not sign | 23 KiB/s (18 to 24) |
| Sent after the kill, median signer | 213 KiB/s (193 to 225) |
| Memory, largest node that does not sign | 29.4 MiB (29.4 to 29.8) |

The measured nodes had three outbound links and passed no member's block to each other, so the default's CPU time and traffic are somewhat higher. With 200 nodes, a `checkpoint_interval` of 1.5 s saves a further quarter of the CPU time, and adds 0.4 to 0.7 s to the median wait.
The journal compares [relay designs](member-relay.md) and [ways to cut the idle cost](idle-cost.md).

### The checkpoint interval

A build of 0.1.0 (979e7f4b). The method is that of the [comparison with GRANDPA](../docs/performance.md#agreement-against-grandpa).

    cargo run --release -p pawl-bench --example compare -- --voter-counts 30 --block-count 400 --checkpoint-intervals 0ms,500ms,750ms,1s,2s

| `checkpoint_interval` | Mean wait | p99 wait | Certificates/s, which every node verifies |
|---|---:|---:|---:|
| 0 | 0.65 s | 0.95 s | 1.45 |
| 500 ms | 0.66 s | 0.97 s | 1.42 |
| 750 ms (default) | 0.79 s | 1.21 s | 1.13 |
| 1 s | 0.94 s | 1.47 s | 0.91 |
| 2 s | 1.49 s | 2.46 s | 0.50 |

The journal compares [collectors with votes to all, and overlapping heights](agreement-speed.md), and [relay policies](relay.md).

### Sixteen machines

Builds of 0.3.0 or earlier (d02b4d45, 20fc56fd, eba2f736). They admitted and executed on the engine's thread, which [the state job](state-job.md) replaced.

    pawl testnet run scenarios/throughput.toml --hosts FILE --digest --set 'traffic.duration="300s"' --set 'duration="495s"' \
      --set 'faults.outage.start="240s"' --set 'windows.steady={start="185s",end="300s"}' --set 'sites.round_trips_ms=[]' ...

Sixteen nodes have a machine with 4 virtual cores each, in four sites up to 200 ms apart, and a further machine runs the clients. The target's nodes have 8 cores, and its traffic lasts 10 minutes.
There are 10 million accounts, a 180 s delay, 10 blocks/s, 131,072 transactions per checkpoint and 5 minutes of skewed traffic. CPU and memory are the highest of any node while transfers both arrive and become final.

| Measure | Target | Measured |
|---|---:|---:|
| Transfers per second | 100,000 | **25,000** |
| Credited once, of 7,530,000 | All | All |
| Nodes that keep up | 16 | **15** |
| Wait, p99 | 10 s | 7.8 s |
| Deposits' wait, p99, while a signer's node is killed for 30 s | | 4.5 s |
| A proof, p99, from the busy client machine | 20 ms | 9.5 ms |
| A page, p99, from the same | 20 ms | **23 ms** |
| CPU per transfer | | 58 µs |
| Memory | | 1.9 GiB |

- **A node that falls behind fetches at most 7 MiB of blocks per link and round trip** (S20). The measured build fetched 1 to 3 MiB in all. One relay ended 80 checkpoints behind, which fails the check of P6 and is a [known issue](../docs/known-issues.md).
- **Past the capacity, throughput falls.** Offered 35,000 a second, seven of these nodes fell behind after a burst and stayed there.

Three nodes have one signer, no added latency, the default size limits, and 10 minutes of 25,000 transfers a second, which is their target. At 4 blocks/s each has a machine with 8 cores. At 2 blocks/s all share one.

| Traffic | Blocks/s | Final per second | Wait, p99 | Target | CPU per transfer | Memory |
|---|---:|---:|---:|---:|---:|---:|
| Skewed | 4 | All | 9.6 s | 10 s | 49 µs | 1.5 GiB |
| Uniform | 4 | All | 4.7 s | 10 s | 51 µs | 1.9 GiB |
| One sender | 4 | All | 4.3 s | 10 s | 37 µs | 1.3 GiB |
| Skewed | 2 | 25,500 | **81 s** | 10 s | 45 µs | 2.2 GiB |

The wait is the greater of the deposits' and the other transfers'. Where all became final, each was credited once. A transfer writes 0.7 to 1.2 KB.

- At 2 blocks/s this rate fills 90% of the blocks. Even an ideal queue then has a p99 wait of about 12 s, and [rank](../docs/protocol/ledger.md) leaves the backlog to the busiest senders.
- The last row's machine ran out of disk after 12 of 15 million credits, so its wait is that of the first 7 minutes' deposits. With uniform traffic on one machine, the nodes accepted only about 23,600 a second.
- In the first row's run, `pawl deposits --all-addresses --defer-indexes` on SQLite read from 25 ms away, and was at most 3 checkpoints behind.

### Overload before the windows of nonces

All precede [the windows of nonces](nonce-windows.md) (08f004db). The tables on processes are from builds of 0.3.0 (69c900d0, ea1645af). The simulator's figures are from a development build of 0.4.0 (29e8a895), before the fetch queue.

Links that are full cost more: in the simulator, four miners with 600 kB/s each finalize 130 to 800 of the 3,000 transfers a second that their links carry, with gaps of 6 to 12 s (8 seeds). That was a known issue. [The journal](flow-control.md) has those runs, and the figures without flow control.

    pawl testnet run scenarios/overload-rate.toml ...    # also overload-recovery

Twelve nodes share one virtual core at 20 blocks/s, and finalize about 1,400 transfers a second at best, the mean of two runs at 3,000 offered. In a *flood*, 2,000 senders ignore retry hints for 34 s, while 26 other senders make one deposit each.

| Load | Runs | Measure | Target | Measured |
|---|---|---|---|---|
| A flood of 10,000 a second | 3 | Final per second in the last 24 s, median | 1,130, which is 80% of the best | 1,180 |
| The same | 3 | Longest wait of a deposit | 10 s | 3.9 to 9.2 s |
| A flood of 30,000 a second | 3 | Final per second in the last 24 s, median | 1,130 | 1,240 |
| The same | 3 | Longest wait of a deposit | 10 s | 5.1 to 6.4 s |
| `overload-rate`: 4,500 a second, from senders that follow the hints | 3 | Final per second | 1,350 | **870** to 1,560 |
| The same | 3 | Longest gap between checkpoints | 10 s | 1.9 to 3.9 s |

These figures depend on the core's speed, and the machine was busy with other work. The slowest of the six floods finalized **1,030** a second, and the slowest of five more **460**.
[The journal](admission-signal.md) has each rule's effect.

The next rows ran on two virtual cores, and the first two on four.

| Condition | Runs | Measure | Target | Measured |
|---|---|---|---|---|
| 1,600 transfers a second; blocks lag by 3.2 s and votes by 2.5 s | 3 | Wait of the last deposits, p99 | 22 s | 18.9 to **22.3 s** |
| The same with 100 transfers a second | 3 | The same | | 17.4 to 22.2 s |
| 600 transfers a second; votes lag by 1.8 s | 3 | Refused transfers | 0 | 0 |
| A node that does not mine holds 20,000 acknowledged transfers | 3 | Time until all are final | 6 s, twice that of new ones | 1.4 to 2.3 s |
| Checkpoints repeat their pivot block, and 60,000 transfers are not final | 5 | CPU of a signer | 65 ms/s | 26 to 42 ms/s |
| 16 nodes in four sites, 10 blocks and 600 transfers a second; blocks lag by 0.6 s | 2 | Blocks that hold a transfer | | 1.7 to 2.0 |

The 17 nodes of the first row need two cores at their peak, and with only two the wait is about 30 s. **The repeated pivot failed in one run of ten,** which the table omits: it had no checkpoint in the measured window, and a signer used 212 ms/s.

    cargo run --release -p pawl-sim --example overload_figures 0.083 15 8

In the simulator, twelve nodes on one core get 400 deposits a second, and 15 times as many from second 8 to 14. These are 8 seeds.

| Measure | Target | Measured |
|---|---|---|
| Longest gap between checkpoints | 10 s | 2.0 to 3.6 s |
| Blocks that hold a deposit | 2 | 1.3 to 1.5 |
| Second from which no deposit waits over 5 s | 54 | 51 to 52, in 4 seeds |

### A deep fork at peak load

A build of 0.3.0 (ab108fdb, 7004b54b), before protocol version 5 and the fetch queue.

    pawl testnet run scenarios/peak-attack.toml --hosts FILE --digest ...

1,000 nodes with 300 signers on 13 machines with 8 cores, 1,200 other transfers a second, and a fork of more than 200 full blocks. The machines are near CPU saturation.

| Measure | Target | Measured |
|---|---|---|
| Wait, p99 | 10 s | **11.9 s** |
| Longest gap between checkpoints | 10 s | **10.1 s** |

All 8,723 deposits were credited. While the pool withholds, only 0.6 blocks a second are public, so the floor of the wait is about 9.6 s.

### Crediting

A build of 0.3.0 (978deaad), before the crediting service was rewritten. With the command and the machine of [Crediting](../docs/performance.md#crediting), PostgreSQL with `--defer-indexes`, `max_wal_size = 8GB` and `shared_buffers = 4GB` stored a million transfers at 99,000 a second, and at 98,000 in the slowest of three runs.

With 10 million rows and a cold page cache, `pawl deposits` needs this long from its start:

| Until | SQLite | PostgreSQL |
|---|---:|---:|
| Its first new credit, slowest of three | 0.08 s | 0.5 s |
| It has found one missing row | 19 s | 2.6 s |

The next rows are from development builds of 0.4.0 (1936ca62, 37ca63de, 57fd604b), with the methods that the page gives. Since then, a restart waits for one read of the address file, and crediting stops while a descriptor's addresses are registered.

| With 10 million addresses | SQLite | PostgreSQL |
|---|---:|---:|
| From a file: restart, until a checkpoint is stored; worst of three | 0.19 s | 0.47 s |
| From a descriptor: longest stop of the cursor during the registration, and before | 0.74 s, 0.32 s | 11.5 s, 0.35 s |

The 11.5 s did not recur in a later run, in which no statement took over 0.4 s. With 100 million addresses on SQLite, a restart took 0.11 s, a second instance stopped the cursor for 0.22 s, and `register --unused` took 145 addresses a second with one per command. The Bloom filter was not run at that size.

These details of the same runs still hold, and left the page for its length:

- With 10 million addresses, the slowest `register --unused` took 0.07 s on either database.
- With 2,000 addresses, a payment's pending row took 0.28 s on SQLite and 0.16 s on PostgreSQL, and 0.35 s and 0.39 s in the slowest of ten.
- On the built-in chain at 2,000 credits a second, `--pending-deposits` changed the median time to a checkpoint's first row by at most 1 ms, on either database.

### Reads under load

A build of 0.3.0 (978deaad), before [shared readers](shared-readers.md) and the state job.

    scripts/sample_reads.py RPC_URL 35    # beside a run of scenarios/throughput.toml with these sizes

Three nodes on 8 cores each finalize 25,000 transfers a second among a million accounts. A client on one node's machine makes 15 calls a second of each method, open-loop, for random final deposits.
The verified stream and `pawl deposits --all-addresses` read from the same node. The figures are the worst of three runs.

| Call | p50 | p99 |
|---|---:|---:|
| `pawl_getDepositProof` | 2.8 ms | 9.2 ms |
| `pawl_getDeposits`, 1,000 a page | 5.7 ms | 13.8 ms |

In those runs, `pawl wallet balances` read a million balances from 25 ms away in 5.7 s. Each equaled the balance that the credited transfers imply at its checkpoint.

### Commands

Builds of 0.1.0 to 0.3.0 (979e7f4b, 90e89769).

One run each under `time`, on 2 cores of a busy machine, so these are upper bounds.

| Command | Input | Time | Memory |
|---|---|---:|---:|
| `demo` | | 41 s | 28 MiB |
| `testnet init` | 4 nodes | 0.3 s | 21 MiB |
| | 2,000 nodes | 2.2 s | 23 MiB |
| | A million accounts | 15 s | 195 MiB |
| `genesis new` | A million balances | 2.2 s | 195 MiB |
| `genesis check` | The same | 1.8 s | 58 MiB |
| `key new` | scrypt, slow on purpose | 0.9 s | 267 MiB |
| `wallet new` | | Under 0.01 s | 11 MiB |

## The standard load on 32 cores

A build of 0.3.0.

    pawl testnet run scenarios/standard.toml --output-directory run --start-at $(( $(date +%s) + 70 )) --set 'chain.confirmation_delay="20s"' \
      --set 'duration="110s"' --set 'traffic.duration="80s"' --set 'traffic.peak={start="40s",end="80s",factor=10}' \
      --set 'windows.off_peak={start="22s",end="38s"}' --set 'windows.peak={start="40s",end="80s"}'

2,000 nodes share one otherwise idle machine. The 20 s delay makes the peak's deposits final during the peak. Three runs credited all 4,888 deposits.
The table has the median, and the range in parentheses.

| Measure | Target | Measured |
|---|---|---|
| Wait, p99 | 4.5 s | **6.4 s** (6.3 to 8.0) |
| Pivot wait, p99 | 2 s | **4.7 s** (4.3 to 5.6) |
| CPU off peak, median signer | 12 ms/s | **20.7 ms/s** (20.0 to 21.3) |
| CPU off peak, median other node | 4 ms/s | **6.5 ms/s** (6.4 to 6.7) |
| Memory, largest node that does not sign | 32 MiB | 21.3 MiB (21.1 to 21.4) |

With its own 180 s delay and `outbound_peer_count = 3`, on 4 machines with 8 cores, the scenario's p99 wait was 5.8 s. It exits 1 for the wait and the pivot wait.
