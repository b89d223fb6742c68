# A restart after an invalidation lost the branch's payments

**Found by** an independent tester (a model), also in release 0.3.0. pawl was stopped between the invalidation of a branch and the read of its blocks. A payment of that branch got 1004 and was not mined again.

**Cause.** The list of unread branches was only in memory. A disconnect of the node also dropped a branch, because the failed read looked like a missing block.

**Fix.** Each branch's tip is stored until its transactions are retained, and each session reads the stored branches from their tips.

**Cost.** One metadata row, whose absence means no branch. Its sync starts with the invalidation, which does not wait for it, so a crash during that sync can still lose it. After an invalidation, unknown hashes get 1001 until the node has pawl's tip.

**Tests.** `read_of_an_invalidated_branch_resumes_after_a_restart_of_pawl` and `read_of_an_invalidated_branch_resumes_after_a_restart_of_the_node`. `open_defect_invalidated_branch_is_read_after_a_crash_before_its_sync` models the crash with an earlier copy of the store.
