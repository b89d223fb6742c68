# K26: a final payment got error 1004 after a recovery

**Found by** the developers of 0.4.0, by reading.

**Cause.** A recovered network starts with an empty store, and indexed nothing up to its anchor.

**Fix.** With a `recovery` in the genesis, the scan of final blocks extends 14 days below the anchor, and gives their transactions and kernels a position in checkpoint 0. Coinbases get none, because the newest mature later. Until the scan has ended, an unknown hash gets 1015. The same scan finds the conflicts of those days, so a payment that is sent again gets its `failed` back.

**Rejected.** The node's wallet would tell any RPC client which payments are the exchange's, and `txindex` is optional.

**What remains.** Older payments. The genesis does not name the halted network's anchor, and its chain id is released, so the only other bound is the whole chain.

**Cost.** One read of 14 days of blocks, and as much index as 14 days of operation add. Neither was measured at a public chain's size.

**Tests.** `payment_from_before_the_anchor_of_a_recovery_is_found`, and the expected failure `open_defect_payment_from_15_days_before_a_recovery_is_found`.
