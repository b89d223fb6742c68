# Later calls of the same method kept the permit of an interrupted call (N162, N163)

**Found by** an independent tester (a model), with `two_failed_calls_end_every_session.py` and `connection_reset_disables_expiry.py`. After two 502 answers to `getrpcinfo`, every session ended for ten minutes. After one closed RPC connection, pawl's peer connection no longer expired. No release had either.

**Cause.** A request counted as executing while `getrpcinfo` listed any younger call of its method. Each listing has its own `getrpcinfo`, and an expiry batch always has a successor. The same held for every budget, for another client's calls, and for a connection that was lost without notice. An expiry batch also passed two semaphores, and could wait for the second while its handshake completed.

**Fix.** One type, `CommandMatcher`, decides for all requests: N calls match at most N successive commands, and none that starts after the connection has closed. `getrpcinfo` never matches. An expiry batch has one permit, which it takes before the handshake and passes to its request.

**Rejected.** Exempting the two budgets: it leaves the mistake in the six others. Holding an interrupted expiry batch's permit for its 15 s: the next connection would have no expiry meanwhile.

**Cost.** The rest of an interrupted batch occupies a thread of the node without a permit, for an expiry batch up to 15 s. A call that starts within 1 s of the interruption still matches, because the clocks differ.

**Tests.** `listing_keeps_no_permit_of_a_failed_getrpcinfo`, `later_calls_keep_no_permit_of_a_batch_whose_connection_was_closed` and `later_calls_keep_no_permit_of_a_call_that_was_lost_without_notice`. The mock node of `flush_waits_for_a_scan_whose_connection_was_closed` now lists the scan's real duration. It had listed 0, which means a new call.

**A regression of this fix (N181).** Another independent tester (a model) stepped the node's clock back during a slow flush. The negative duration read as 0, so each listing counted as a new call, and the session ended. Such a call now matches without being counted. Test: `call_keeps_matching_after_a_backward_step_of_the_clock`.
