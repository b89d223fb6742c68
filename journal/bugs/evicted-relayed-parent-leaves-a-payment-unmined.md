# An evicted relayed parent leaves a payment unmined

**Found by** an independent tester (a model). A full mempool or expiry removed an acknowledged payment and its relayed parent while the peer was offline. The payment was `pending` after 20 more final blocks in 3 of 3 runs, although pawl stored both. This is a regression of [keeping an ancestor's origin](acknowledged-child-restored-a-cancelled-parent.md). 0.3.0 answers 1004.

**Cause.** A peer's accepted transaction was submitted only after a loss of the mempool, and the node reports no eviction.

**Fix.** A client's refused transaction is submitted with its stored ancestors.

**Cost.** A replacement of the parent that is sent only to another node must arrive before that attempt.

**Still open.** After a start of pawl, a peer's ancestor waits until the node has accepted it again, because [it may have been replaced](acknowledged-child-restored-a-cancelled-parent.md). The child stays `pending`.

**Test.** `acknowledged_payment_survives_an_eviction_of_its_relayed_parent`.
