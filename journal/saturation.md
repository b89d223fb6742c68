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
