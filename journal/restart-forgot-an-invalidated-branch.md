# A restart after an invalidation lost the branch's payments

**Found by** an independent tester (a model), also in release 0.3.0. pawl was stopped between the invalidation of a branch and the read of its blocks. A payment of that branch got 1004 and was not mined again.

**Cause.** The list of unread branches was only in memory. A disconnect of the node also dropped a branch, because the failed read looked like a missing block.

**Fix.** Each branch's tip is stored until its transactions are retained, and each session reads the stored branches from their tips.
The invalidation does not wait for that write, so a crash can lose it. After a start, pawl therefore lists the node's inactive tips from the stored checkpoint's height on. It skips those that it has recorded as retained, because a second read could restore a cancelled payment.

**Cost.** Two metadata rows, whose absence means no branch, and one `getchaintips` per start. A second crash before that listing can still hide a branch that the checkpoint has passed. After a start, unknown hashes get 1001 until the listing. After an invalidation, unknown hashes get 1001 until the node has pawl's tip.

**Tests.** `read_of_an_invalidated_branch_resumes_after_a_restart_of_pawl` and `read_of_an_invalidated_branch_resumes_after_a_restart_of_the_node`. `invalidated_branch_is_read_after_a_crash_before_its_sync` models the crash with an earlier copy of the store. `retained_branch_is_not_read_again_after_a_restart` checks the opposite error.
