# Signers dropped their evidence while 512 stake transactions were pending

**Found by** an independent tester (a model). A member signed two checkpoints of one height while 512 accounts each had a pending lock, and kept its stake.

**Cause.** A signer submits its evidence once. The mempool refused it, because it shared the limit on transactions that cost pairings with locks.

**Fix.** Transactions without a nonce may exceed that limit by 512, also from peers. A block takes them first. The mempool holds one report per staked key, so filling the reserve with evidence forfeits 512 stakes.

**Cost and limit.** Up to 2 MB of the mempool's capacity. A signer [now repeats](refused-evidence-was-not-repeated.md) a submission that is refused.

**Test.** `evidence_is_admitted_and_mined_while_locks_fill_the_capacity_for_pairings`.
