# Saturation: refuse clients, and keep blocks out of the queues

## Problem

Twelve processes and the runner share one core, at 20 blocks/s and 400 transfers/s, with 6,000/s for 6 s. With transfers already verified and stored once,
7,045 of 50,400 were not final at the end, and the longest gap between checkpoints was 22 s.

## Steps

On processes, on a machine with a load average of 55 to 120, so single runs differ widely. "After" is the p99 wait 22 to 28 s after the burst.

| Step | Longest gap (s) | After (s) |
|---|---|---|
| Short ids, and a rate limiter on the queue delay | 2.3, 2.5, 4.6 | Never credited |
| Target delay of 300 ms; of 600 ms, instead of 150 | 2.6, 7.6; 6.5 | 17, never; never |
| Target of 250 ms, a gain that grows as the delay falls, and a latest state up to 0.5 s old for admission | 12.0 | Never |
| The same, and miners leave out young transactions | 1.9 | 1.7 |
| That age falls slowly, and turns sharding on | 1.5 | 2.0 (11.5 at a target of 150 ms) |
| Longer gossip batches under saturation, and a greater age | 1.4 | 1.4 |

The last step lowered the p99 of the whole run from 25 to 13 s.

Wrong guess: a limiter would be enough. It protected the votes, but at 600 transfers/s the core was still full. Nearly every block had a transaction that some node
had not verified, so blocks waited in the same queues at each hop. They then repeated each other up to seven times, and executing reorgs took 27% of the time.
A block of transactions that every node has already verified passes those queues.

## The signal

The length of the mempool says nothing, because blocks hold far more than a small node can process. Finality lag alone comes a confirmation delay late.
Queue delay is immediate and needs no estimate of capacity. Peers' reports and finality lag carry it to entry nodes that are not saturated themselves.
Full blocks need no signal: the mempool's own limit refuses with a retry hint.

Later findings:

- The node with the most links stayed above the target on gossip alone, and refused all its clients. That stalled every sender with a nonce there. Its own delay now counts only if its clients are a tenth of its load.
- In the simulator, saturation lowered the insertion rate until the limiter switched off.
- A sync pass reads all offers, and ran after each announcement. Nodes with 11 links fell 19 s behind.
- Retries at a fixed hint grow with the clients' backlog, so hints are now spaced.

## Results and open problems

The last section has the comparison with 626f18d. Its capacity is defined by the wait, and is about half of the rate
that a saturated network finalizes. Against that rate, its loads are about 1.5 to 2 and 2.5 to 3.3 times, so it overstates the margin. Single runs on a busy machine went further:

| Offered, transfers/s | Final during the burst | Longest gap (s) | Note |
|---:|---:|---:|---|
| 2,400 | 1,260 | 1.8 | |
| 6,000 | 1,300 | 2.0 | |
| 7,500 | 970 | 3.0 | Before the two fixes from the simulator. Recovery took 273 s, against an ideal 268 s. |
| 10,000 | 560 | 4.6 | Nodes accepted 1,840/s, and 64,000 accepted transfers were not final 20 s after the traffic. |

- In the last row, the accepted transfers probably wait behind refused nonces, which costs little and so raises no delay. This is not confirmed. A refused nonce is exempt
  from the limit only if a pending one lacks at most 16, because otherwise one distant nonce would exempt a whole flood.
- In the simulator, clients keep sending later nonces after a refusal. A burst of 6 times the load passes. One of 15 times is fully credited, but with a gap of 22 s and a later p99 of 44 s.
- The reduced `peak-attack` had a p99 of 27 s before those two fixes, and 10.9 and 15.1 s after. Its nodes use 83 to 95 of their 100 ms/s, and no function but the signatures (24%) stands out.
  While the pool withholds its blocks, 0.6 remain per second, so a gap of 10 s also occurs by chance.

## Figures of that design

    pawl testnet run scenarios/overload-rate.toml ...    # also overload-recovery and transfer-cost

Three runs of each version, alternating, on a dedicated 32-core machine. In the first six rows, twelve nodes share one core at 20 blocks/s.
*Capacity* is the highest probed rate with a p99 wait of at most 5 s. A saturated network finalizes about twice that, with longer waits.

| Measure | Target | Commit 626f18d | Commit 7aa9f99 |
|---|---|---|---|
| Capacity, transfers/s | | 1,000 | 1,000 to 1,250 |
| Final rate at 3 times the capacity, transfers/s | 90% of the capacity | 220 to 250 | 1,900 to 2,070 |
| Recovery from 30 s at 5 times the capacity, under a quarter of it | 128 to 157 s | None within 210 s | 28 to 60 s |
| Longest gap between checkpoints in those two | 10 s | 148 to 213 s | 1.2 to 1.9 s |
| Wait, p99, 22 s after 6 s at 6,000 transfers/s | 5 s | 17 s, or not credited | 1.1 to 1.2 s |
| Longest gap between checkpoints in that run | 10 s | 10 to 22 s | 1.1 to 1.3 s |
| CPU per transfer, a million accounts: mining entry node; exchange's node | 50 µs | 107 to 117; 67 to 72 | **55 to 59**; 41 to 43 |
| Disk writes per transfer, mining entry node | 1.5 KB | 6.3 to 6.8 | 1.3 to 1.4 |
| Checkpoint rate while clients flood two signers with proof requests | 90% | 13 to 25% | 98% |
| CPU off peak of a node that does not sign, among 100 nodes, with a 60 s delay | 6 ms/s | 7.2 to 7.5 | **7.8 to 8.0** |

The costs per transfer are for 110 s at 6,000 transfers/s. Far past saturation the final rate still falls: on a busy machine, it was 1,300/s with 6,000/s offered, and 560/s with 10,000/s.
