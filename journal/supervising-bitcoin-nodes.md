# Nodes that fail, or are configured differently

All figures are measured on processes, with Litecoin Core 0.21.2 on regtest, on a shared machine.

**Problem.** An independent tester (a model) found six faults with one cause: each connection and setting had its own rule, or none.

| Fault | Before | After |
|---|---|---|
| The border node's peer connection is lost without a FIN | Its payments never arrive, and nothing is logged | A payment arrives after 11.1 to 11.8 s (3 runs) |
| The node's host resets during the checks before a session | 595 s to reconnect | 8.4 s |
| Other peers fill the border node | The signer exits at each start | It certifies, and the node is `degraded` |
| A whitelist lacks `waitforblockheight` | A hung pawl leaves templates on, silently | pawl names the method |
| The border node has pruned the blocks that pawl needs | Ready, and templates 1,050 blocks behind | `syncing`, no template, and the reason names the pruning |
| An optional node is down | No metric or alert | `PawlWorkNodeUnhealthy` |

## One supervisor

**Invariant:** a connection on which pawl waits shows activity within 12 s, or the node shows on another connection that it is busy.

| Option | Why not |
|---|---|
| A shorter timeout | `invalidateblock` and a flush take minutes, and the node answers no ping while it holds its validation lock. |
| TCP keepalive and `TCP_USER_TIMEOUT` | Three lines, and it covers a reset host. But the RPC has no TLS, so operators use tunnels, and a tunnel answers the probes itself. |
| The health check around the checks too | It fixes the one script. A single lost connection beside working ones stays unnoticed. |
| **Ask the node** | `getrpcinfo` lists the calls that it executes, without a lock. A delayed `getblockcount` shows that it cannot answer pings. |

The supervisor is inside `RpcClient`, so it also covers calls outside a session. It counts intervals instead of reading a clock, so that a pause of pawl is no loss. A node whose validation lock was held for 25 s, by a delay that strace injected, kept its session and its connection.

**Wrong guess.** I treated every unusable answer to `getrpcinfo` as "alive, and cannot tell". The tester's script passed, since it uses a password. The test with a cookie file hung: the restarted node answered 401 to the old cookie. A 401 or a warm-up now shows that the call is lost.

**Second wrong guess.** I took a passed health check for health. A node that hangs in validation passes it for good, because the check takes no lock. A chain request that is outstanding for 20 s now makes the node `degraded`.

**What remains.** Another client's newer call of the same method hides a lost call until that one ends, and a whitelist without `getrpcinfo` hides all. The timeout of 600 s bounds both.

## One list of checks

Each requirement has roles and a severity: it rules out every session, the first one, or none. The first session is special because pawl disconnects peers and invalidates blocks, which it must not do to a production node that was named by mistake. Before, an optional node lost that protection 30 s after pawl's start.

A method is probed with an unknown named parameter, which the node refuses after its whitelist and before it executes anything. `help` would not do: it ignores the whitelist. One call of a method that does not exist tells whether there is a whitelist at all. A test asks a real node which string literals of the sources are methods, and compares them with the list and the manual.

`rpcthreads` is not checked. No call shows it, and a test by parallel calls would block a node with too few threads for seconds. The timeout's message names it instead.

`txindex=1` makes `getrawtransaction` return mined transactions, also those of invalidated blocks. The driver now asks `getmempoolentry` as well, with or without the index.

## Behind the border node

The border node is untrusted and optional, yet its lead must stop miners. Three conditions keep that from being a lever:

- Only blocks that B2 admits count, so a refused fork stops nothing.
- A block that the enforcing node rejects does not count, so an outdated border node on an invalid chain stops nothing.
- The evidence expires after 20 s, and no vote or lease reads it.

The lag is a time, not a count of blocks: one block is 150 s on Litecoin and 0.5 s in tests. A first draft reset the timer whenever the own tip reached its target, so a node that trailed by a minute looked current for 5 s of each. The verdict now carries over.

## Divergence and a rejected certified block

Both are stored, and only contrary evidence ends them. Computing them again after each start would clear the alert during a restart, and for good if the border node stayed down. The alerts read the last sample, because Prometheus drops the series while pawl is down.

Each branch's work is a difference of two `chainwork` values, read from the node that has the branch. Summing headers would read 20,000 of them for a deep fork in every session.

A refusal of a certified block proves nothing by itself, since any peer can attach a wrong body to its header. A second invalid mark after `reconsiderblock` does. A node marks nothing for a fault that it finds before it stores the block, so a short list of such results counts too. A timer, "all copies refused for 10 s", would have let a faster malicious link raise a critical alert.

The test gives the signer a node without Taproot, and certifies a spend without a signature.

## `-vbparams=mweb:0:0`

Litecoin Core leaves both heights uninitialized if they are omitted, and two times of zero select activation by height. Debian's build logged `start_height=94375873086968`, a pointer, so MWEB stayed off by luck. The source of 0.21.5.8 has the same lines. Test networks now pass `mweb:-2:0:0:0`, which means never.
