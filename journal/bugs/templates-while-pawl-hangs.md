# Miners got templates on an old tip while pawl hung

> Partly replaced by [Pools mine through a gateway](../mining-gateway.md).

**Found by** an independent tester (a model), who paused pawl and got templates 200 blocks below the checkpoint.

**Cause.** The node gives templates while it has a peer, and the kernel keeps the connection of a process that hangs. The node's own timeout is 20 minutes, and has no setting.

**Fix.** The node closes each connection by itself after 15 s: pawl sends a JSON-RPC batch that waits and then calls `disconnectnode`, which the node completes without its client. A running pawl opens the next connection after 9 s.
The countdown stops while the node holds its main lock, so a long flush ends no session. A watchdog process was rejected, because it stops with a paused container and cannot cross a broken link.

**Cost.** Two of the node's RPC threads, and a handshake every 9 s. A hang of over 6 s can end the session. If both threads still serve closed connections, the countdown and the announcements start up to 15 s late.

**Tests.** `miners_get_no_template_while_pawl_is_paused`, and `miners_get_templates_beyond_the_lifetime_of_a_connection` for the opposite error.

## Open: a hang during the handshake

The first test failed once on a loaded machine. It paused pawl as soon as the node had a peer, which can be before pawl has sent the batch. A proxy that withholds the batch gives the same failure.

A node counts a peer from the TCP connection, and only then assigns the id that the batch needs. Two fixes were rejected by reading. A batch that names the source address in advance fails behind address translation.
One that names the following ids needs a third RPC thread, and misses the first connection.

An independent tester (a model) measured that a node drops a peer without `verack` after 60 s, its `-peertimeout`; `CConnman::InactivityCheck` in Litecoin Core 0.21.5.8 confirms that.
pawl now sends the `verack` only once `getrpcinfo` shows the batch running, or 3 s after it sent the batch. That cut the fault from 20 minutes to 60 s, for one or two more calls every 9 s.
The 20 minutes remain if the batch is lost or refused, and pawl then hangs within 9 s. The test is `templates_end_after_the_peer_timeout_if_pawl_is_paused_while_it_connects`.

The original test is now two. The first waits for the batch, and `open_defect_miners_get_no_template_if_pawl_is_paused_while_it_connects` withholds it. The race is bounded, not removed, so the first cannot return to its original form.
