# The retry of a final payment got 1001

**Found by** an independent tester (a model), as a regression before its release. `pawl_sendTransaction` of a final payment failed while pawl took over 1 s to read litecoind's tip.

**Cause.** The search for a mined copy waited for that tip, although a final transaction needs no copy.

**Fix.** A final transaction is acknowledged at once. One that is only mined still gets 1001 until pawl has read its block.

**Cost.** One read of the store.

**Test.** `final_payment_is_acknowledged_while_the_nodes_tip_is_unread`.
