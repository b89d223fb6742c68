# An upgraded database reported a stall before its first checkpoint

**Found by** a model, from the code.

**How it showed.** After an upgrade, `awaiting_block` stayed 0 until the next checkpoint, so `PawlDepositsStalled` could fire between two Litecoin blocks.

**Cause.** Only a new checkpoint stored the block interval.

**Fix.** A used database without an interval takes that of the `--committee` record at the start. There is no cost.

**Test.** `upgraded_database_awaits_a_block_before_its_first_checkpoint`.
