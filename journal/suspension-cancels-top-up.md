# The end of a suspension cancelled a later lock

**Found by** an independent tester (a model).

**How it showed.** A suspended staker locked more coins for 180 days. When the suspension ended, that new output stopped counting, and the old one, which ends sooner, kept its share.

**Cause.** The released amount was taken from the outputs in the order of their hashes. By reading, the suspended amount also passed to a later lock when the suspended one ended.

**Fix.** From protocol version 4, the amount is taken from the locks that end first, and an output that stops counting takes its share of the suspension with it.
Outputs have no stored age. If the later lock is the shorter one, it is the one that stops counting; the key's stake is then never less than if the older one had.

**Cost.** An existing network must approve version 4.

**Test.** `end_of_a_suspension_leaves_later_locks_whole`.
