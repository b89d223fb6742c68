# A node that started from a snapshot had no proof for an earlier record (N138)

**Found by** an independent tester (a model). With `--committee`, a paid withdrawal exited 7 on every repetition, although the record was valid and the node honest.

**Cause.** The node had the handoffs only from its `trusted_checkpoint` on. A client's record can be a trusting period older.

**Fix.** The invariant: every node has the handoffs of the evidence period. The node already fetches that period's leaves (N11). It now also requests each missing handoff, with the message that a snapshot sync uses for the trusted checkpoint, so released peers answer it. It stores one whose hash is the leaf and whose signature verifies, and closes the link otherwise.

**Cost.** Up to 336 handoffs of 17 KB after a snapshot, at one per tick. Until they have arrived, the command still exits 7.

**Test.** `node_fetches_the_handoffs_before_its_trusted_checkpoint`.

## What remains (K19)

If another transaction has the nonce, the wallet needs that transaction and its proof. Receipts have no nonce and nodes no index by nonce, so that takes a new index and a new method. I did not build them.
