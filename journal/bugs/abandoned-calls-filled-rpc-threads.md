# Abandoned calls filled the node's RPC threads (N71, N72)

**Found by** a design review and an independent tester (both models), with `repeated_flushes_fill_rpc_threads.py`. Each reconnection started another scan of the unspent outputs. In a slow flush, a pool with a short timeout had 10 calls open through the gateway, and pawl lost its session.

**Cause.** Five limiters released a permit when the caller gave up, but a node cannot cancel a call. Their sum, 18, also exceeded the 16 threads.

**Fix.** [One owner of permits](../call-permits.md), in the RPC client. A repeated flush also waits 10 s after the start of the last.

**Cost.** The gateway forwards one call at a time instead of two. The backend's lanes share five permits with the checks and the wallets.

**Tests.** `flush_waits_for_the_scan_of_an_ended_session`, `flush_waits_for_a_scan_whose_connection_was_closed`, `calls_that_time_out_do_not_fill_the_threads_of_the_node`, and for N72 `calls_of_disconnected_clients_keep_their_permits_until_the_node_answers`.
