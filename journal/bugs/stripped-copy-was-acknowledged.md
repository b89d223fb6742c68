# N64: a withdrawal whose copy was stripped was never delivered

**Found by** an independent tester (a model). With `rpcserialversion` on the final-only node it stayed `pending`, also after `pawl_sendTransaction` had acknowledged its complete bytes.

**Cause.** Three assumptions: that this node needs no check of its serialization, that a verified copy is never improved, and that a hash in the outbox suffices for an acknowledgement.

**Fix.** The check covers every node. A tip can lack witnesses, so each copy is also compared with its mempool entry. A verified copy joins the earlier ones, which repairs the rows of 0.4.0, and only equal bytes are acknowledged without the node. I rejected letting the newest copy replace the old one: anyone can extend an MWEB part with an input, and then spend that.

**Cost.** pawl does not use a final-only node with that setting. Other bytes for an acknowledged hash can now get 1013.

**Tests.** `node_that_strips_a_payment_supplies_no_copy_and_gets_no_final_block`, `verified_copy_joins_an_earlier_one`.
