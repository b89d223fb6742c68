# The end of a suspension cancelled a later lock

**Found by** an independent tester (a model).

**How it showed.** A suspended staker locked more coins for 180 days. When the suspension ended, that new output stopped counting, and the old one, which ends sooner, kept its share.

**Cause.** The released amount was taken from the outputs in the order of their hashes. By reading, the suspended amount also passed to a later lock when the suspended one ended.

**Fix.** From protocol version 4, the ledger records the outputs that are locked during a suspension. The amount is taken from the others, in the order in which their locks end. One of those that stops counting takes its share of the suspension with it.
The first form used only the order of the locks. An independent tester (a model) showed that a short top-up then ended the suspension of the older output.

**Cost.** An existing network must approve version 4.

**Tests.** `end_of_a_suspension_leaves_later_locks_whole` and `end_of_a_later_lock_leaves_the_suspension_of_an_earlier_one`.
