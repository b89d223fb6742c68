# The final-only node was ready below unfinalized bodies

**Found by** an independent tester (a model), as a regression before its release. An interrupted download left the node 16 headers, and all bodies but the first two. pawl's submission of the second block activated 14 unfinalized ones while `is_final_only_ready` was true, and a poller credited a deposit in them.

**Cause.** Readiness [waited only for a branch's first height](stale-fork-delayed-final-only-readiness.md). That relied on an invalid mark, which a block without a body does not have.

**Fix.** A session keeps each initial branch, and waits for the height of its tip unless a final block conflicts with its first block.

**A regression of that fix.** If only a later block conflicted, the flag stayed false until the tip's height was final, because pawl knew only the branch's first block and its tip.
A branch now has all its hashes, which the driver already read, at 32 bytes per block. It stops counting once the node's own final tip differs from it. The checkpoint would not suffice, because the submission of a shared block can still activate stored bodies.

**Tests.** `final_only_node_is_not_ready_below_the_bodies_of_an_interrupted_download` and `final_only_node_is_ready_once_its_second_extra_header_conflicts`.
