# N320: a coinbase from before BIP 34 made valid withdrawals `failed`

**Found by** an independent tester (a model) who attacked the fix of N263. No release has it.

**How it showed.** A client sent an old coinbase whose extra nonce equals a final height, and its descendants up to the exchange's coin. The next withdrawal got error 1011, and was paid.

**Cause.** Two coinbases that name one height counted as a conflict. That is the only one which no outpoint proves, and it holds only from BIP 34 on. Nothing up to the anchor has a position that could overrule the record.

**Fix.** A client's coinbase gets no record. One from a block off the pivot chain enters only if it names that block's height exactly. On a public network it also needs a witness commitment, which none from before BIP 34 has, because a side block or the border node can supply an old coinbase too. The index has each final coinbase under its real height.

**Cost.** A spend of a displaced coinbase without a commitment gets no `failed`.

**What remains.** On regtest, a miner can plant such a coinbase below the BIP 34 height, and repeat it in a side block of the height that it names. The models' coinbases have no commitment, so no test covers that condition.

**Test.** `coinbase_outside_a_block_of_its_height_fails_no_descendant`.
