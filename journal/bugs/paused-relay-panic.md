# A paused relay panicked once, and the cause was not found

A relay that was paused for 10 s at 38,000 transfers a second panicked in one of three runs of a change that was then reverted ([engine-cost.md](../engine-cost.md#sixteen-machines-and-the-node-that-stays-behind)). Its log was lost.

## Attempt

The reverted change was applied to the current code again, in a release build with overflow checks and backtraces.
Four nodes in four emulated sites were offered 38,000 transfers a second among 200,000 accounts, at 10 blocks/s, and a mining relay was paused for 10 s.
**No node panicked in 11 runs**, nor in one run of 0.3.0 at 25,000 a second.
The nodes and the traffic shared seven cores, in some runs also with tests, so this is not the original setting, which had five nodes.
Two of the runs ended with deposits that were not yet credited; each run ended 3 s after the last deposit could first be final.

Reading found no reachable overflow, index or `expect` in the reverted change, the rest of block sync, transaction gossip, the load monitor, the mempool, the memory layer of the latest state or the store's writer.

## State

It is not known whether the current code has the fault, and no test shows it. The reverted code is not back: [the fix for the backlog](../backlog-download.md) is another.

## On 0.4.0

Block download has since been [replaced](../fetch-queue.md). Five nodes in four sites were offered 38,000 transfers a second, and a mining relay 200 ms away was paused twice for 10 s, in a release build with overflow checks.
**No node panicked in 24 pauses of 12 runs,** on 20 shared cores, and every transfer became final. A fault in one pause of three would have shown; the original cause stays unknown.

This is also the setting in which [a node stayed behind](../engine-cost.md#sixteen-machines-and-the-node-that-stays-behind): it lacked 14 to 108 blocks 27 s after its pause. It was now current after 0.9 to 3.0 s each time. Sixteen machines are not measured again.
Both rows have left the known issues.
