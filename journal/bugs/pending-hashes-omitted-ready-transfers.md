# `pawl_getPendingHashes` omitted ready transfers (N98)

**Found by** an independent tester (a model). One transfer that needed a pending credit hid all earlier transfers of its sender.

**Cause.** The listing used the mempool's count of ready entries, which is a lower bound in constant time, and 0 once a sender's total exceeds its balance.

**Fix.** The listing visits the entries anyway, so it applies rule L14 to each. The other users of the count only estimate load.

**Test.** `ready_transfers_are_listed_although_a_later_one_needs_a_pending_transfer`.
