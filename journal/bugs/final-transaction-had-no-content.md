# N82, K26: a final transaction had no content

**Found by** an independent tester (a model) for a peg-out, and by reading for a block below the newest 64 of its checkpoint. `pawl_getTransactionContent` answered 1004.

**Cause.** The method searched 64 blocks with `getrawtransaction`, and a block has only the kernel of a payment from MWEB coins.

**Fix.** A receipt names its block, so that one is read. Before version 5, all blocks of the checkpoint are searched. A transaction without a receipt, or one that its block has only as a kernel, has no `outputs`, as while it is pending.

**Cost.** `block_hash` is null for a final kernel.

**Tests.** `peg_out_has_content_in_each_status`. `payment_from_before_the_anchor_of_a_recovery_is_found` reads the content of a payment below 70 blocks that were mined at once.
