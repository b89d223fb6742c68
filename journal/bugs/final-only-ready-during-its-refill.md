# A crash of the final-only node repeated credits

**Found by** an independent tester (a model), also in release 0.3.0. In 3 of 24 kills, a `listsinceblock` loop that polled every 20 ms got a cursor below its own while pawl submitted the lost blocks, and credited deposits twice.

**Cause.** `is_final_only_ready` was true for any final tip. The manual relied on `listsinceblock` failing until the node had the cursor's block again.

**Fix.** In each session, the node is ready only once it has the block that was final when pawl was first current. The height at the session's start would be too low if pawl had lost its data too.

**Cost.** After a start of pawl or that node, the flag stays false until pawl has a lease.

**Test.** `final_only_node_is_not_ready_until_it_has_the_blocks_that_were_final_at_its_start`.
