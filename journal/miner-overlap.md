# Concurrent miners select the same transfers

## Problem

All miners select by the same rank. With `λ` blocks per second and a relay time `d`, a transfer is in `1 + λd` blocks. A saturated network had 212 MB of bodies for 26 MB of transfers,
and each copy made relay slower still.

## Method

`run_miners` in `pawl-chain/tests/ledger/sharding.rs` is a model on the real mempool and DAG: 300 Zipf transfers a second from 1,000 senders, known to all miners at once, and Poisson blocks
that become known after `d`. No miner sees its own block early, so it overstates the overlap of few miners. One seed; 600 s at 2 blocks/s and 60 s at 20, of which the second half counts.
Each cell is the copies per transfer, then the p99 wait for the first block.

| `λ`, `d` | No shards | Shards, all blocks after 3 s (83becc7) | Shards, halved each second (32dcbb0) |
|---|---|---|---|
| 2, 0.2 s | 1.37; 2.9 s | 1.37; 2.9 s | 1.37; 2.9 s |
| 2, 0.5 s | 2.00; 2.9 s | 1.62; 4.9 s | 1.95; 3.2 s |
| 2, 1 s | 2.95; 2.9 s | 2.19; 5.4 s | 2.85; 3.2 s |
| 2, 2 s | 4.79; 2.9 s | 3.74; 5.6 s | 4.61; 3.3 s |
| 2, 5 s | 10.3; 2.9 s | 9.43; 5.6 s | 10.2; 3.2 s |
| 20, 0.1 s | 2.90; 0.2 s | 1.40; 1.5 s | 1.40; 1.2 s |
| 20, 0.5 s | 11.6; 0.2 s | 8.81; 3.2 s | 1.84; 2.4 s |
| 20, 2 s | 45.0; 0.2 s | 42.3; 3.3 s | 20.7; 2.4 s |

## Options

A block takes a random shard of the senders, so that a sender's nonces stay together. The shard count follows the observed duplicates. A miner can raise those at will,
so the deferral needs a bound that it cannot influence: the transaction's age.

1. **Every block takes a transaction after 3 s.** The wait for a shard is exponential, and all concurrent blocks repeat its tail. That version also counted a block again whenever a reorg executed it again,
   which raised the shard count. The two faults were not separated.
2. **The shard count halves for each second of age.** Chosen. It fails once `d` exceeds the few seconds that a deposit may be deferred.
3. **A fixed shard for each miner.** Not built: miners do not know each other or their shares, and a censor would own its shard.

At 2 blocks/s, removing a quarter of the copies costs 2.5 s of the p99 wait, and the wait is what users see. Option 2 gained 3% there for 0.3 s. So sharding is off below 4 blocks/s,
and at the standard rate the answer to overlap is that a copy is cheap ([transfer-cost.md](transfer-cost.md)).

## Ranges by block share

Option 2 failed at 16 nodes in four sites: blocks took 0.6 to 1 s, so the halvings put a transfer into every shard before its first block had spread. A limited block ignored the shards altogether.

With a rate `h` at which blocks take a transfer, it waits `1/h` and is in `1 + hd` blocks. A rising `h` only adds copies for the same p99 wait, so the rate should be constant, with one late deadline.
Only option 3 beats that trade, because a miner knows its own blocks at once. Its two objections fell: constant miner tags give the shares, and the deadline bounds what a censor's range loses.

*Slow blocks* is 16 processes in four sites on two cores, with 10 blocks/s, 600 skewed transfers a second and a further 0.6 s of lag on every block message. Each figure is one run.

| Design | Copies | Wait, p99 | Refused transfers |
|---|---|---|---|
| Option 2, two seeds | 4.09 and 3.83 | 11.3 and 13.1 s | 1,239 and 811 |
| A constant rate from the concurrency of blocks, at a random position | 2.70 | 7.7 s | 0 |
| The same around the miner's own range | 2.07 | 7.4 s | 0 |

In `miners_with_constant_tags_repeat_less_than_anonymous_ones` (ten miners, 10 blocks/s, `d` = 0.8 s), the ranges alone lowered the copies from 1.94 to 1.48.
In the first model at 20 blocks/s and 0.5 s, the copies fell from 1.84 to 1.58, and the p99 wait for the first block rose from 2.4 to 3.5 s. Both were measured with a deadline of four mean waits.

Rejected:

- **A shard sized by the arrival rate over the ready transactions.** It gave 1.3 to 1.4 copies in the 15-fold burst, but takes any backlog for slow blocks. The p99 wait after a start rose from 1.4 to 2.2 s.
- **An age from the sender's last progress.** 1.31 copies instead of 1.41, on two seeds. It would give up the bound on a transaction's wait.
- **A deadline of four mean waits.** 1.50 copies in the burst, against 1.38 with a constant 4 s (four seeds).
- **A minimum age from the timestamps of received blocks.** No gain: 1.31 copies with it, and 1.32 to 1.33 without. A trace showed that lagging miners caused few of the copies, because their blocks were already limited.
- **Shards at 2 and 3 blocks/s.** Not built, for the reason above. A busy chain with seconds of block lag at those rates still has 6 to 7 copies.

On the final code, two pairs side by side gave 1.70 and 2.00 copies, against 3.67 and 3.90 for option 2. The p99 waits were 7.9 and 7.7 s, against 6.8 and 7.3 s.
Those cores ran nothing else. So the shorter wait in the table above holds only where CPU is short; otherwise the halved copies cost up to a second.
