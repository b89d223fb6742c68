# A payment of an unlisted branch could be reported unknown

**Found by** an independent tester (a model). A restart of pawl during `invalidateblock` lost a payment of the block mined just before.

**Cause.** `unlisted_roots` was only in memory. Also, by reading, `is_reading` ignored it. Between a probe's invalidation and the listing of its branches, a payment in a block that pawl had not read could get 1004, and be mined later.

**Fix.** The roots are stored with the pending branches, and `is_reading` is true while a listing is due.

**Cost.** One metadata row, and a sync for each invalidation of a probe and each listing. An unknown transaction gets 1001 from a probe's first invalidation until that listing.

**Test.** `unlisted_root_counts_as_an_unread_branch`.
