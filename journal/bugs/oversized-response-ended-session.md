# An oversized response or a full work queue ended the session (N80)

**Found by** an independent tester (a model), with `full_blocks_after_small_ones_end_session.py`. After empty blocks pawl asked for 128 full ones.

**Cause.** The size of a batch follows from earlier blocks, and the driver treated every failed call as a lost node.

**Fix.** The client refuses an oversized response by its `Content-Length`. The driver halves the request, and answers with a prefix. A request that the node's full work queue refuses was not executed, so the client repeats it for 8 s.

**Not changed.** A closed connection or a timeout still ends the session, because the node may have restarted and lost blocks.

**Cost.** The node builds the oversized response once.

**Tests.** `blocks_that_exceed_one_response_are_answered_by_a_prefix`, `call_that_a_full_work_queue_refuses_is_repeated`.
