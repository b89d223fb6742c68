# A border node's payment out of MWEB was lost during a restart

**Found by** an independent tester (a model). The payment reached the border node while pawl was down, and never reached the miners.

**Cause.** pawl recovered missed announcements from the border node's template, which lists no MWEB transaction and at most one block of others.

**Fix.** After that template, the driver lists the border node's mempool, and pawl reads up to 32,768 of its transactions.

**Cost.** One read of that mempool per connection.

**Test.** `border_peg_out_during_a_restart_of_pawl_reaches_the_enforcing_node`.
