# The failure scenarios before release 0.4.0

All runs are on processes, with commit 0dde0570, 300 signers and the 180 s delay, once each. [attacks.md](../docs/attacks.md#results) has the runs with 2,000 nodes on 8 machines.
This entry has those on one machine, where they had 20 of 32 cores, beside builds and tests. Waits are p99, beyond the delay.

## `split-votes` under the rules of version 5

| Run | Blocks lag | Votes lag too | Longest gap | Defense |
|---|---|---|---|---|
| 0.3.0, 1,000 nodes, shortened | 7.6 s | 25.3 s | 14.0 s | |
| 2,000 nodes on 8 machines | 7.5 s | 27.9 s | 14.0 s | |
| 1,000 nodes; load 500 to 1,200 | Stopped at 426 s, with 11,518 of 12,333 deposits credited | | | None in the first 180 s |
| 333 nodes, beside `signer-faults`; load 170 to 540 | **41.3 s** | **49.6 s** | **31.7 s** | From 61 s on |

The rules of version 5 did not make the scenario worse: 2.6 s is the difference between one run and a median of three shortened ones.

**Fewer relays change this scenario.** With 30 of them, nine in ten of a miner's peers are lagging signers, so the miners probably hear each other late too. Reorgs reached 14 blocks, against 3, and 291 signers proposed defense, the first 31 s after the lag began.
That is the documented start of defense for a fork that splits the signers for the grace. The next pivot block then took 6.6 s on average, and the proposal 14.1 s. Every deposit was credited. I did not separate the topology from the load.

## `signer-faults` on too few cores

| Run | Cores that it got | Result |
|---|---|---|
| 1,000 nodes; load 500 to 2,250 | 12 to 20 | **A collapse:** 4 checkpoints in 560 s, when I stopped it |
| 333 nodes, beside `split-votes`; load 160 to 540 | Part of 20 | All 36,555 deposits credited. Waits of **26.4 s** in the kill and **21.6 s** in the malice |

- **Priorities did not work.** Linux's autogroups give each terminal session an equal share, so `nice -15` did not protect the run, and builds took 8 of its cores while the links formed.
  Simulator seeds under `SCHED_IDLE` in the run's own session still took 12 to 19% of the cores at a load of 500. Suspend such work instead.
- In the second run, single steps of agreement took 3 to 5 s, also at height 5, before any fault. So its misses measure the machine.
- **The collapse outlasted the other load.** From 390 s on the nodes had nearly all 20 cores, the clients got almost nothing accepted, and finality did not resume in 170 s. A signer was 118 pivot blocks behind a relay.
  The scenario's peak needs about 17 cores by the costs in [lease-collapse.md](lease-collapse.md), so little was left for catching up. Whether it would have recovered is not known.
  BLS had 2% of the nodes' time, so this was not the collapse of lease rounds. The kernel had 22%, the mempool and DAG 17%, the allocator 14%, Ed25519 8% and block sync 5%; no function had over 4%.

## The gossip test at its limit

`epoch_sync_does_not_fetch_known_transfers` allows 1.15 copies of each transfer. **It cannot fail intermittently:** five runs, in debug and release builds, gave 1.13579.
But 24 seeds give 1.127 to 1.183, and 13 of them exceed the limit. So any change that shifts its random stream fails it about half of the time.

The margin is not used by what it tests. Of the duplicates in two seeds, 0 and 38 of about 3,000 came with a block's body. The others were the entry node's push of a transfer, and a fetch of the same transfer that another peer had announced.
`node_receives_each_transfer_about_once` has the same limit, and 1.135 to 1.148. Both tests are unchanged.
