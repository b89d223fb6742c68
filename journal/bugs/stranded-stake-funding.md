# A refused lock stranded its payment

**Found by** an independent tester (a model).

**How it showed.** `pawl stake lock --fee-rate 10000` paid the amount into the funding output. litecoind refused the lock with -25, "Fee exceeds maximum". pawl said that the stake was withdrawn, and advised a new file, which paid again.

**Cause.** Every -25 was taken for "already mined", and nothing was tested before the payment was sent. The lock's fee assumes a signature of 73 bytes, so a shorter one puts its real rate above the nominal one.

**Fix.** `work_chain/lock_transactions.rs`:

- Both transactions go through `testmempoolaccept` before the file is written. Litecoin Core 0.21 cannot test a child with its parent, so the lock must fail with exactly `missing-inputs`, which comes after the standardness checks, and pawl counts the unconfirmed ancestors against the default limit.
- No error code is interpreted. The outputs that exist afterwards decide the result, and the message quotes the node.
- The lock is sent without `maxfeerate`, which the payment has passed at the same nominal rate. So repeating the command also completes a file that 0.3.0 left.

A node with a lower `limitancestorcount`, or whose mempool fills between the two calls, can still take only the payment. No RPC reports that limit. The error then names the output, and repeating the command completes the lock.

**Cost.** Three more calls to the node, and one per parent of the payment.

**Tests.** The first three of `testnet/work_chain/stake_refusals.rs`, which fail with the binary of 0.3.0.
