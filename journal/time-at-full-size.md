# Where the time goes at full size

One run of `scenarios/thousand-machines.toml` on commit 3785db55: 10,000 nodes with 300 signers, the 180 s delay, and four sites 80 to 200 ms apart.
**It had 500 machines with two cores, because 1,000 were not available.** No two signers shared one. All 20,333 deposits were credited once.
[runs-of-0.4.0.md](runs-of-0.4.0.md) has the other runs, and [time-at-capacity.md](time-at-capacity.md) the same table for 100,000 transfers a second.

    scripts/tabulate_time.py host-* --interval 190 300 --interval 305 355 --interval 485 540 --interval 540 600 --interval 812 865

## The table

Columns are the intervals in which checkpoints became final. Times are seconds beyond the delay, measured on processes.

| | Calm | 95 seats dead, peak arrives | The peak's deposits | A 70% pool withheld | 99 seats malicious |
|---|---|---|---|---|---|
| Deposits; checkpoints with a new pivot | 1,171; 128 | 530; 49 | 5,459; 66 | 6,898; 38 | 640; 34 |
| **A deposit's wait: median; p99** | **1.93; 4.19** | **2.49; 4.21** | **1.97; 4.31** | **2.63; 10.39** | **2.91; 5.27** |
| **The limit** | 0.90; 2.64 | 0.94; 2.74 | 0.93; 3.44 | 1.51; 8.83 | 0.90; 2.89 |
| Times the limit | 2.1; 1.6 | 2.6; 1.5 | 2.1; 1.3 | 1.7; 1.2 | 3.2; 1.8 |
| *Its stages: mean of all; of the slowest 1%* | | | | | |
| Until a pivot block has it | 1.08; 4.03 | 1.19; 3.28 | 1.05; 3.84 | 2.57; 10.20 | 0.93; 0.93 |
| From that block's delay to the first vote | 0.34; 0.09 | 0.39; 0.05 | 0.41; 0.32 | 0.15; 0.05 | 0.43; 0.99 |
| Until the first certificate | 0.47; 0.44 | 0.85; 0.86 | 0.53; 0.53 | 0.52; 0.47 | 1.60; 3.65 |
| Until the verified credit | 0.10; 0.12 | 0.14; 0.15 | 0.10; 0.08 | 0.10; 0.09 | 0.11; 0.11 |
| *The median checkpoint, from its pivot's delay: half of the machines; 90%; the last* | | | | | |
| Prepare signed | 0.21; 0.27; 0.37 | 0.34; 0.39; 0.75 | 0.40; 0.46; 0.62 | 0.23; 0.31; 0.50 | 0.29; 0.34; 0.69 |
| Commit signed | 0.39; 0.44; 0.51 | 0.66; 0.71; 0.88 | 0.59; 0.63; 0.73 | 0.44; 0.48; 0.61 | 0.73; 0.78; 0.98 |
| Sign signed | 0.54; 0.59; 0.65 | 0.95; 0.99; 1.11 | 0.75; 0.82; 0.88 | 0.60; 0.65; 0.78 | 0.95; 1.01; 1.19 |
| Final at signers | 0.70; 0.75; 0.94 | 1.22; 26; 28 | 0.92; 0.99; 1.23 | 0.78; 0.89; 1.18 | 1.27; 1.39; 1.85 |
| Final at the 9,700 other nodes | 3.7; 4.5; 7.0 | 3.8; 5.2; 7.4 | 4.1; 6.1; 7.4 | 3.6; 4.9; 7.3 | 4.5; 6.5; 8.0 |
| *% of a machine's cores: the median machine; the 90th percentile* | | | | | |
| Computing in pawl, with its system calls | 9; 12 | 16; 20 | 10; 13 | 9; 11 | 9; 11 |
| Sending: the tunnels between machines | 6; 8 | 8; 10 | 6; 7 | 6; 8 | 6; 7 |
| Waiting for the disk | 0.6; 0.8 | 0.4; 0.5 | 0.5; 0.8 | 0.4; 0.6 | 0.4; 0.6 |
| Taken by the hypervisor | 4; 22 | 5; 32 | 6; 29 | 9; 30 | 8; 33 |
| Idle | 72; 80 | 60; 72 | 69; 79 | 69; 80 | 69; 80 |

The shares are of whole intervals, from `/proc/stat` every 10 s, and not of single checkpoints. The rest of the 100% is interrupts and the machine's own services.
pawl's share is a lower bound where processes ended.

**The limit** is the time from each submission to the next pivot block of that run, plus 0.53 s. That is one mean link (54 ms) to the miner, one link to two thirds of the seats (68 ms) for the block,
five of those for the three votes through a collector, one link to the exchange, and 10 ms for pairings and syncs. Votes to all would save two links and cost 300 times the messages.

## What they wait for

The machines are mostly idle. They wait for the miners' next block, for timers that batch, and for links. Of the calm mean of 1.99 s:

| Cause | Seconds | The limit's share | What stands in the way |
|---|---|---|---|
| The next block | About 0.5 | 0.5 | The chain's rate. It is most of the slowest 1%, and 8.3 s at p99 while the pool withholds. |
| The deposit's way to that miner, and blocks that are merged later | About 0.55 | 0.05 | A node forwards a batch every 200 ms, to two links. Forwarding at once saved 0.4 s at the median in the simulator, for 4.4 times the frames ([relay.md](relay.md)). |
| The block's way to the signers, and the pause between checkpoints | 0.34 | 0.07 | `checkpoint_interval` of 750 ms. Without it the wait falls by 0.14 s, and every node verifies 28% more certificates ([figures-before-0.4.0.md](figures-before-0.4.0.md#the-checkpoint-interval)). |
| Agreement | 0.47 | 0.35 | Five links |
| Delivery | 0.10 | 0.06 | One or two links |

So the p99 is within twice the limit in every column, and the median is not. Both settings trade CPU time on all 10,000 nodes for it, and the median is 1% of a deposit's 182 s. They were left as they are.

With 99 malicious seats, the slowest deposits wait 3.65 s for the agreement: silent and equivocating proposers cost round timeouts. That is the only column in which the protocol makes the tail.

## Why the last were last

- **Other nodes are 3 to 7 s late on purpose.** A node without a key and without a client defers the sync after which it reports a checkpoint. The exchange's nodes do not.
- **The last signers are on slower machines.** From 90% to the last is 0.2 to 0.5 s. In the calm interval, the five machines with the largest shares of that tail had 25% of it, and the hypervisor took 41 to 52% of their time, against a median of 4%.
- **The 26 s are the killed signers,** which catch up after their restart.
- **That tail is off the critical path until seats are missing.** A quorum is the fastest 201 of 300. With 95 dead it is the fastest 98% of the rest, and the agreement takes 0.85 s instead of 0.47.
  On machines with 222 nodes each, where the slow ones were also saturated, it took 2.81 s, and with exactly 201 seats left one height took 25 s ([runs-of-0.4.0.md](runs-of-0.4.0.md)). A vote cannot be moved to another machine or repeated there, so only a spare seat or a faster machine helps.
