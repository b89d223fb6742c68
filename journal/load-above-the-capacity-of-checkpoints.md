# Nodes accepted more transfers than checkpoints can hold

A model found it while it searched for the cause of a backlog that [did not drain](engine-cost.md) at 60,000 transfers a second.
In an engine test, checkpoints of 4,096 transactions finalize about 750 a second. Offered 2,000 a second for 150 s, the node refused none, finality lagged by 93 s, and 156,800 were not final 40 s later.

## Cause

Admission read only the node's queue delay and its mempool. A mined transaction left that backlog, although a height makes at most `max_checkpoint_transactions` final, and takes longer under load.

## Fix

While checkpoints are full and lag by more than three of their intervals, the node's capacity is at most three quarters of their rate. The existing limits on blocks and clients follow from that capacity.
Slow votes or a pause at a low rate fill no checkpoint, and limit nothing.

`load_above_the_capacity_of_checkpoints_is_refused_and_the_lag_is_bounded` fails without the change. Now 140,837 transfers are refused, and all acknowledged ones are final.
The lag cycles between 10 and 44 s, at 6 s per height. The test's first limit of 30 s was a guess below that cycle, and is now 60 s.

## Cost

Clients get 1012 in that state, the busiest first. The signal comes one confirmation delay after the excess, so the lag overshoots by what that delay has admitted.
Whether this was the cause at 60,000 a second is unknown: that run needs 16 nodes with their own cores, and was not repeated.
