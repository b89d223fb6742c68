# Miners got templates on an old tip while pawl hung

**Found by** an independent tester (a model), who paused pawl and got templates 200 blocks below the checkpoint.

**Cause.** The node gives templates while it has a peer, and the kernel keeps the connection of a process that hangs. The node's own timeout is 20 minutes, and has no setting.

**Fix.** The node closes each connection by itself after 15 s: pawl sends a JSON-RPC batch that waits and then calls `disconnectnode`, which the node completes without its client. A running pawl opens the next connection after 9 s.
The countdown stops while the node holds its main lock, so a long flush ends no session. A watchdog process was rejected, because it stops with a paused container and cannot cross a broken link.

**Cost.** Two of the node's RPC threads, and a handshake every 9 s. A hang of over 6 s can end the session. If both threads still serve closed connections, the countdown starts up to 15 s late.

**Tests.** `miners_get_no_template_while_pawl_is_paused`, and `miners_get_templates_beyond_the_lifetime_of_a_connection` for the opposite error.

## Open: a hang during the handshake

The first test failed once on a loaded machine. It paused pawl as soon as the node had a peer, which can be before pawl has sent the batch. A proxy that withholds the batch gives the same failure.

A node counts a peer from the TCP connection, and only then assigns the id that the batch needs. Two fixes were rejected by reading. A batch that names the source address in advance fails behind address translation.
One that names the following ids needs a third RPC thread, and misses the first connection.
An independent tester (a model) measured that a node drops a peer without `verack` after 60 s. Sending the batch before the `verack` would so shorten the fault, but not remove it. That is not built.

So the test is now two. The first waits for the batch, and `open_defect_miners_get_no_template_if_pawl_is_paused_while_it_connects` withholds it.
