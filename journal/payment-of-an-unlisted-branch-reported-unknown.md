# A payment of an unlisted branch could be reported unknown

**Found by** an independent tester (a model), by reading. It was not reproduced with real processes.

**Cause.** `is_reading` ignored `unlisted_roots`. Between a probe's invalidation and the listing of its branches, a payment in a block that pawl had not read could get 1004, and be mined later.

**Fix.** `is_reading` is true while a listing is due.

**Cost.** An unknown transaction gets 1001 from a probe's first invalidation until that listing.

**Test.** `unlisted_root_counts_as_an_unread_branch`.
