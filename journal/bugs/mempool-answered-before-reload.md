# A restarted node answered from a partly loaded queue

**Found by** an independent tester (a model). After a kill with 120,000 pending transfers, the node gave 1004 for an acknowledged payment and its nonce as `next_nonce`. A second payment then displaced it.

**Cause.** Each update reloaded 16,384 entries of the client queue and then counted as complete.

**Fix.** The reload is part of the mempool's recovery, which every query and every client's submission already completes first. Other callers still do one slice at a time.

**Cost.** The first request after a start waits for the whole queue, on the event loop. The time grows with the unfinalized transactions that this node's clients sent, and was not measured.

**Test.** `update_is_incomplete_until_the_whole_client_queue_is_reloaded`.
