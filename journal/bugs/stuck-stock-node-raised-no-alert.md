# A stock node without new blocks halted crediting silently (N119)

**Found by** an independent tester (a model). The node had the held checkpoint's block with too few confirmations, and got no further one. No alert fired for 4 hours.

**Cause.** The node counted as faulty only if it lacked a certified block. The stream receives nothing while a checkpoint is held, so the service never asked about a later one.

**Fix.** The confirmations show the node's height. If that stays the same for 20 block intervals, the bound that already separates a wait for a block from a stall, the hold is abnormal, and `PawlCreditingHeld` fires.

**Rejected.** Asking about the newest certified block. It would be sooner, but needs a second verified stream, and misses a stuck node while finality is paused.

**Cost.** None. With blocks of 150 s, the alert takes 50 minutes. `/ready` fails from the start of the hold, as before.

**Test.** `stock_node_that_gets_no_more_blocks_is_reported`.
