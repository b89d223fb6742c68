# Certified blocks, reconciliation by output, and bundles

## Problem

An independent tester (a model) had 85 coins of credits and 79.9999 in the wallets, and no table explained the difference. Rows had no block. An auditor needed one call per credit, and got script hashes without a total.

None of the rejected options below was built, so their costs are argued.

## The block of a row

Today's receipts did not suffice. A checkpoint can cover several blocks, and a coinbase has its receipt 100 blocks after its own.

| Option | Result |
|---|---|
| The checkpoint's pivot block | Verified and free, but differs from the wallet's block in those cases. Chosen only for the built-in chain, where several blocks can have a transaction, and receipts are on the critical path. |
| Ask a node before the commit | The node's word, and a new way to delay a credit |
| Ask afterwards, and update the row | A reader that follows `id`, or a webhook, would see null. |
| The height in the memo | A memo has 128 bytes, of which 116 can be in use. The hash would not fit. |
| A list of blocks in the checkpoint | It grows every certificate, which every node relays. |
| **An optional `block` in the receipt, from version 5** | Verified at the commit and in each proof. It adds 44 bytes to a leaf, and the store keeps it once per run of receipts. |

The simulator's checker now compares each receipt's block with its own record.

## Reconciliation

The trial proposed a table of spends. Receipts name only a payment's first input, so that would have needed all inputs in the protocol, and would still not show fees in MWEB, or who owns change. The wallet knows those. So the command reads the wallet, and the service stores only its first and last block.

**Invariant:** each output that a wallet has received or paid, and each credit, enters exactly one explanation, and the statement adds up to a balance that does not come from those outputs. A comparison of totals would let two errors cancel, and a balance summed from the history would make the check circular.
So the closing balance is `getbalances` less the later transactions. A seeded test compares 50 random periods with its generator's totals, and the guide's test uses real wallets.

What Litecoin Core 0.21.2 does, as seen on regtest:

| Behavior | Handling |
|---|---|
| A transaction whose outputs are all change is in no listing, but pays a fee. | `txcount` shows that some are missing. They are found as parents of unspent outputs and of payments. |
| A payment out of MWEB is listed twice: under its kernel, with a `mweb_out` of zeros, and as an output of the block's last transaction. The balance counts the second. | The first is ignored. |
| Nothing links the wallet's own payment out of MWEB to that output. | They are matched by block, recipient and amount. |
| A replaced transaction is listed, with its fee, and has 0 confirmations until its replacement is mined. | Only the mempool's transactions count. |
| An unsent transaction adds no output to the balance, but its inputs are spent. | Its inputs are added back. An MWEB input has no visible amount, and ends as `wallet_balance`. |

An independent tester (a model) found three wrong answers, all where I had let the listing or a row stand in for the transaction. An unlisted credit in the wallet's own payment counted as change, whatever its index and amount. A payment to a bare key, which the wallet lists under an address, was a missing row. A coinbase without a row, or a row with an impossible block, fell between periods.
My seeded test had planted faults only in the whole range. Now each difference between listing and rows is decided by the transaction's outputs, and the invariant has a second part: **each fault is in at least one of any consecutive periods.**

With 120,000 entries, the command took 28 to 50 s, of which it computed for 1.5 s. The rest is the wait for the node's wallet, which is the limit. A stored opening balance would spare the old history, but would be the input that nobody checks again.

## Bundles

| Question | Chosen | Rejected |
|---|---|---|
| Content | One certificate per checkpoint with credits, and a path per credit | A whole proof per credit, which repeats the certificate and the records. All receipts of the period would prove completeness, but their size follows the chain's traffic, and the auditor would need the address list. |
| Repeated entries | Positions must ascend, which takes constant memory. | A set of keys |
| Truncation | A last line with the count, which `export` writes only after it has verified the others | A digest, which whoever removes a line can compute again, like the count |
| The unit and the address format | From the genesis, which hashes to the trusted chain id | A name in the header. A bundle of a test network could then claim to be of the main one. |
| Fetching | The checkpoint's receipts if it has a credit per 256 of them, and otherwise a proof each | |

Measured on processes, on 2 cores of an overloaded machine: 120,030 credits export in 3.5 to 4.6 s, where one call each would take about 200 s at the tester's rate. They verify in 3.1 to 3.9 s and 23 MiB, from 199 MB.
That is 36 µs of CPU per deposit. Its 16 hashes should take under 5 µs, so most of it is probably the strict JSON rules, which read each line several times. I did not profile it.
