# A flood starved the signers' event loops

An independent tester (a model) repeated the flood of twelve nodes on one core, with 30,000 transfers offered a second. 0dde0570 had no checkpoint for 13 to 21 s, against a limit of 10 s and b94fd333's 2 s.
Figures are measured on processes, on a machine with a load average of 70 to 330. The core's speed varied by a factor of two, so compare only runs of the same time.

## Cause

The kernel shares a core equally among runnable threads. A signer's event loop got 4.6% of it, since the threads that verify signatures for admission had the same weight.
A signer needs more than a relay, so it fell behind the blocks, by up to 12 s. The relays saw short queues, and kept admitting and mining.
Trailing costs more than keeping up: each transfer is then requested for its block, and each link's plan for each missing block is examined again.

The tester's bisection found two steps: 7ddb79e5, which moved admission back to the event loop at this rate, and 08f004db, which doubled the limit on a block.

## Attempts

| Change | Longest gap per run, s | Final per second | The control beside it |
|---|---|---|---|
| None | 20.6, 20.4, 15.6, 27.4 | 690 to 1,660 | b94fd333: 2.2 and 2.5 s; 2,030 and 2,360 |
| **Kept:** examine one id of eight plans per link, not 64 ids of all | 14.5, 11.2 | 1,750, 1,950 | b94fd333: 2.5 s; 2,360 |
| That, and half the limit on a block | 4.8, 14.2, 10.1, 12.5 | 880 to 1,140 | b2390cf9, before the doubling: 4.7 to 6.8 s; 1,010 to 1,160 |
| That, and whole bodies if half is missing | 15.7, 8.6 | 1,020, 1,220 | |
| That, and no body verified on the event loop | 11.9, 6.0 | 1,030, 1,430 | |
| That, and one member limits a miner while finality is 3 s late | 16.2, 14.4 | 810, 1,030 | b94fd333: 4.5 s; 1,160 |
| That, and the RPC's threads at nice 5 | 20.2, 18.4 | 1,150, 1,240 | b94fd333: 4.4 and 5.1 s; 1,880 and 2,020 |
| That, and all job threads at nice 5 | 4.1, 4.9 | 1,540, 1,640 | The same |
| **Kept:** that, and only admission at nice 5 | 1.1 to 1.7 in 8 runs | 940 to 1,140 | b94fd333: 3.4 to 4.9 s; 1,430 to 1,540. The second row: 8.5 to 22.3 s; 870 to 1,130 |
| Admission at nice 1 | 3.3, 2.8, 8.8 | 1,230 to 1,910 | b94fd333: 3.7 to 6.1 s; 1,390 to 1,840. Nice 0: 5.9 to 10.3 s; 1,200 to 1,810 |

**Wrong guess: flow control was too lax.** A node hears two or three of the four members, so one fast signer lifts its limit (S17). But a stricter rule held the miners near 500 transfers a second, and the slow signers still lost ground.
That rule is in bc076bc5, which by mistake also has the trace of transfers with an unresolved conflict, and does not compile.

## Invariant and price

On a saturated core, new transactions yield to the event loop. The overload then appears as admission's queue delay, which already limits clients and blocks (S11).

**The flood finalizes about 30% less than b94fd333,** and no less than before the change. Nice 2 and 3 gave the same rate as 5 in one run each. Nice 1 gave more, with gaps near the limit.
**Twelve further runs at nice 2 to 5 failed,** with at most 620 a second and gaps of 3 to 25 s, and so did three of b94fd333's five beside them. Six had a load average above 600.
The others ran on cores that further tests could use, which I take for the cause without having measured it.
Batches of up to 27 transfers are verified on the event loop as before, so a lone deposit is not affected.
