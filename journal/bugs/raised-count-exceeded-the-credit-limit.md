# Raising the count of confirmations exceeded the credit limit (N127)

**Found by** an independent tester (a model). After `--min-confirmation-count` went from 2 to 12, 12 coins lacked 12 confirmations under a limit of 5.

**Cause.** A checkpoint's entry is deleted once it has the stored count, so nothing counted it against the higher one.

**Fix.** A raise records the cursor's pivot block. Until that has the new count, the whole limit counts as used.

**Rejected.** Summing the recent rows of `pawl_credits`: older rows have no block, and a coinbase's block is not its checkpoint's.

**Cost.** Once, new deposits wait for up to the new count of blocks, and `unconfirmed_amount` shows the limit.

**Test.** `raised_count_admits_no_credit_until_the_earlier_ones_have_it`.
