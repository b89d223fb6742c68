# A censor wins if honest blocks return after the delay (K51, open)

**How it shows.** With a delay of 20 s, the only honest miner is 12 s away each way. The censor's sibling of each honest block is final before that block arrives, so no deposit is ever credited.

## What stands in the way

This is from reading; nothing was built. Three rules each suffice for the failure:

1. A dead block is refused without a request (S5), so no stored block names the deposit, and it is not excluded (I1).
2. With evidence, checkpoints still advance one delay behind the censor's tip. Only a live block can be required (I5).
3. A dead block becomes final only through a live one that references it, and only the same miner would mine that.

So signers must hold finality back until an honest block returns, for up to a round trip of 60 s. They need a reason for that which a small miner cannot forge.
An announcement of a dead block is none: its header can be old, and its short ids are not bound to it without the body, which S5 exists to avoid fetching.
The age of a pending transaction is none either, since every overload has old ones, and would then get another minute of delay.

## Scope

P6 assumes messages within 30 s. A block that returns within 60 s is within three quarters of any delay from 80 s on, so the default of 180 s is not affected. The limit of 4 s on a dial applies to any delay.

**Test.** `open_defect_deposits_become_final_if_honest_blocks_return_after_the_delay`.
