# N160: a repeated peg-in paid a `failed` MWEB withdrawal

**Found by** an independent tester (a model) who attacked the fix of N62 and N63, beside Litecoin Core 0.21.2.

**How it showed.** A withdrawal inside MWEB was `failed` after another payment had spent its input. The customer funded the MWEB part of its deposit a second time, and the withdrawal was then mined. A valid withdrawal from the second coin entered the mempool and got error 1011, which 0.4.0 had acknowledged.

**Cause.** The index of final spends treated a spent MWEB output id as spent for good. Litecoin accepts an MWEB part again once its outputs are spent, and it then creates the same ids.

**Fix.** This was the second wrong proof of failure in MWEB, so the invariant changed: only outpoints prove anything. A record no longer has MWEB inputs, so `decide_state` cannot fail a payment with an MWEB part. A row whose MWEB input is spent stays in the outbox, and is delivered if that input returns. It leaves an origin that is half full, which now includes the final-only node's.

**Rejected.** Deleting the index entry when a block creates the id again fixes only the 1011: the earlier `failed` would still have been false. Keeping `failed` because the repeater pays for the second payment weakens the promise.

**Cost.** pawl never tells an exchange that it may pay an MWEB withdrawal again. A cancelled one is submitted every 8 s, within the shared retry rate, until it is forgotten or the outbox is half full.

**Two further leads of that tester,** checked by reading and left as they are:

- An unmined second funding of a final peg-in reads `final`. pawl cannot tell it from the original of N63, whose recipient is paid. The manual now says that both are one payment, and it has no deposit proof.
- A block's copy of a transaction with an MWEB part but no peg-in can fail. Its hash covers only the outputs outside MWEB, which can then never exist. Litecoin Core's mempool refuses such a transaction as `kernel-mismatch`, and its wallet builds none.

**Tests.** The model node now accepts a spent MWEB output again, and `--bitcoin` seed 53000071 then failed without the fix. `payment_whose_input_is_spent_is_pending_and_is_paid_once_that_input_is_created_again` and `payment_from_an_output_that_was_created_again_is_acknowledged_and_paid` use it, and `withdrawal_whose_input_is_spent_is_paid_once_its_peg_in_is_repeated` uses real nodes.
