# What proves that a payment beside Litecoin has failed

**Problem.** The outbox failed a row when a final block spent any of its inputs, and then failed every spender of its outputs. That is a proof for outpoints, which name their transaction. It is none in MWEB, and two testers made pawl report paid withdrawals as `failed` (N62, N63).

**What a hash leaves open.** From the sources of Litecoin Core 0.21.5.6:

| Who | Can | So |
|---|---|---|
| Anyone | Put an MWEB part into another transaction that funds its peg-in | A conflict outside MWEB does not end the payment. |
| Anyone | Add an input and an output of their own to an MWEB part, by adjusting its two offsets, or merge it with other kernels | One spent input proves nothing, even of a copy that a mempool has accepted. By reading; no test builds such a copy with real keys. |
| A transaction's signer | Create the same MWEB output in another transaction | A failed parent does not end its child. |
| Nobody without the key | Remove an input, or spend it with its signature but without the kernel | We concluded that the part is dead once all inputs are spent without the kernel. That was wrong: see the next row. |
| Anyone | Repeat a mined peg-in whose outputs are spent, which creates the same output ids ([N160](bugs/repeated-peg-in-paid-a-failed-withdrawal.md)) | A spent MWEB input proves nothing, so no payment with an MWEB part fails. |

**Invariant.** `failed` means that no transaction can make the payment. `ConflictIndex::decide_state` is its only source, and reads only final state.

| Option | Verdict |
|---|---|
| Never fail a row whose kernels are in the same block | Fixes N63 only if the inputs are spent first. The customer can wait for a conflict outside MWEB, and fund the peg-in after the second payment. |
| Fail a peg-in without MWEB inputs by its conflict | It would cost the payer nothing, since whoever completes it pays the whole amount. But the recipient can then receive a `failed` payment, so it stays `pending` with the conflict's hash. |
| Report `final` whenever the kernels are final | A customer's deposit with an output outside MWEB would be `final` without that output. Only a transaction with nothing but peg-ins is. |
| Keep undecided rows in the outbox | Anyone could fill it for good. A record of about 100 bytes replaces the row, and its status is computed at each query. |
| Scan the final blocks again for a refused payment | Any client could make the node read the whole chain, repeatedly. |
| **An index of all final spends** | Chosen. It replaces the rescans, decides a payment whose conflict was final before it arrived (K24), and each block is read once. |

**Records of 0.4.0** have only two hashes, so a true one looks like a false one. Counting the records per conflict would identify most plain payments, but not a peg-in from a block. With MWEB they all yield `pending` until the payment is sent again; without it they stay valid.

**Cost.** 64 bytes and the store's overhead for each final input, and one more decoding of each final block. The first start reads all final blocks from the node, in the background. A payment with an MWEB part never fails.

**Two faults of the first version,** which I found by reading it. Rows that never fail let any client fill the outbox for good, with one conflict of their common ancestor. They now leave an outbox that is half full, and stay `pending`. And a client was acknowledged when the node had its hash with an added input, whose owner could then invalidate the only stored copy. That answer is now 1015. The tests are in `crates/lab/sim/tests/bitcoin/outbox/mweb.rs`.

**The model.** It has MWEB in the real serialization, without amounts or keys, and `check_mweb_contract` runs against it and Litecoin Core 0.21.2. Three seeds in seven have MWEB payments. Their rivals bump or refund a peg-in, spend its inputs, or create its change again. The checker reads only which outputs the final blocks have created. With the planted bug that lets every conflict fail a payment, 3 of the 6 MWEB seeds among 20000 to 20013 fail. It does not cover peg-outs, merged kernels, or MWEB blocks on private forks.
