# Runs at full size and on many machines

What each round of runs showed, including the ones that were spoiled. The current figures are in `docs/performance.md` and `docs/attacks.md`.

| Run | Result | What followed |
|---|---|---|
| `signer-faults`, first | No checkpoint for 170 s; signers at 245 MiB | Duplicate body downloads and retransmission to all members; see `overload.md`. |
| `signer-faults`, second | Killed seats 8.9 s; malicious seats 60.6 s | See below. |
| `signer-faults`, 100 machines | 60 s in both windows | Invalid: a machine was lost, so 102 seats were down and there was no quorum. |
| `quorum-loss`, three runs | Backlog after the heal 45, then 4.5, then 3.0 s beyond the delay; first certificate after the return 3.9, 14.6, 5.05 s | The first gain is from relaying transactions behind a nonce gap. The third run also had twice the machines, so it does not isolate a change. |
| `throughput`, 4 machines | Fell to 2,300 transfers a second after 125 s and stayed there | Mempools full of nonces behind gaps. The limit went from 32 to 256 MiB. |
| `throughput`, 12 machines | p99 3.9 s, still with the 32 MiB limit | So the larger limit has no measured gain of its own. |
| `machines`, first | Host 0 aborted after its power loss | The runner resubmitted stake transactions. Fixed, and the second run passed. |
| `hour` | Disk full after 56 minutes | 250 nodes need more than 8 GiB. It also cost the 10,000-node run the output of the same eight machines. A second run, on disks of 24 GiB, passed. |
| `restart-then-malice`, first | 59.3 s, within its bound, and no equivocating proposal, so it exits 1 | The stall left two checkpoints in the window. The scenario was not changed or repeated. |

## The 60 s of `signer-faults`

Wrong guess: each collector bisects 99 bad shares, at 0.6 s each, on machines that are already busy. That predicts a stall whose length varies with the machines. But the stall
was 58 s on four machines, and the wait was 60 s on a hundred, where checkpoints kept coming. The killed seats had been down for 55 s, and a restart costs its downtime on every unfinalized block.
While 99 *other* seats abstain, the quorum needs the restarted ones, whose blocks are eligible 55 s late. With the malicious fault one delay after the restart (440 s), the
same binary gave 8.0 s on one 32-core machine, with 6,215 deposits in the window. An independent review accepted the new timing only if the peak lasts through the fault. The scenario
now does that, with the same limits, and gave 9.3 s in its one run. The review also asked to keep the old timing as a scenario of its own, with a bound of 65 s: that is `restart-then-malice`.

## Changes without a measured gain

- Fat LTO with one codegen unit: 14.4 and 14.9 ms/s against 15.1 and 14.9 at peak, on 100 processes and a loaded machine, for a build of 7.6 minutes against 2. Rejected.
- Syncing checkpoints lazily on every node made the simulator's P3 checker see finality during a quorum loss (seed 15), because no node reported on time. Signers now sync at once, and only nodes
  with no key and no client wait. Its gain was not measured alone.

`crowded-machine.md` continues with 2,000 nodes on 32 cores.

## Release 0.1.0: 2,000 nodes on one machine

    pawl testnet run scenarios/standard.toml --output-directory run

An otherwise idle machine with 32 cores and one virtual disk. All 9,334 deposits were credited. CPU is that of the median node.

| Window | Wait: p50; p99 | Pivot wait, p99 | CPU of a signer; of another node |
|---|---|---|---|
| Off peak | 2.1; 4.0 s | 1.5 s | 23.2; 7.6 ms/s |
| Peak | 2.8; 5.3 s | 1.9 s | 25.5; 12.0 ms/s |
| Whole run | 2.7; 5.2 s | 4.6 s | 17.7; 6.6 ms/s |

Those medians add up to 28 of the 32 cores at peak. The peak also needs much of the disk's bandwidth, so the result depends on what else the host runs. The scenario exits 1 for its three missed targets.

A shorter run compares commits. Its 20 s delay makes the peak's deposits final during the peak, which is harder:

    pawl testnet run scenarios/standard.toml --output-directory run --start-at $(( $(date +%s) + 70 )) --set 'chain.confirmation_delay="20s"' \
      --set 'duration="150s"' --set 'traffic.duration="100s"' --set 'traffic.peak={start="60s",end="100s",factor=10}' \
      --set 'windows.off_peak={start="22s",end="38s"}' --set 'windows.peak={start="60s",end="100s"}'

Three runs with random seeds, alternating with the `baseline` tag, whose runner gives all nodes equal priority. Median, and range in parentheses.

| Measure | `baseline` | 0.1.0 |
|---|---|---|
| Off peak: wait, p99 | 3.8 s (3.5 to 8.1) | 3.5 s (2.8 to 3.6) |
| Peak: wait, p50 | 13.1 s (11.8 to 16.4) | 3.4 s (3.1 to 3.5) |
| Peak: wait, p99 | 22.2 s (21.6 to 23.3) | 5.7 s (5.2 to 5.8) |
| Peak: pivot wait, p99 | 21.2 s (20.0 to 21.7) | 3.6 s (3.4 to 3.7) |
| CPU of a node that does not sign: off peak; at peak | 10.2; 13.9 ms/s | 7.8; 12.0 ms/s |

`runs-of-0.4.0.md` continues with 10,000 nodes and 1,000 machines.
