# An evicted relayed parent leaves a payment unmined

**Found by** an independent tester (a model). A full mempool or expiry removed an acknowledged payment and its relayed parent while the peer was offline. The payment was `pending` after 20 more final blocks in 3 of 3 runs, although pawl stored both. This is a regression of [keeping an ancestor's origin](acknowledged-child-restored-a-cancelled-parent.md). 0.3.0 answers 1004.

**Cause**, from reading. `is_due` is false for a peer's accepted transaction unless pawl has recorded a loss of the mempool, and the node reports no eviction.

**Still open.** No fix was tried. The payment is mined if the peer stays online, or if `pawl_sendTransaction` got the parent too.

**Test.** `open_defect_acknowledged_payment_survives_an_eviction_of_its_relayed_parent`.
