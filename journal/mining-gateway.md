# Pools mine through a gateway

> Partly replaced by [A border node does not replace a peer](isolated-gateway.md).

Replaces the open part of `templates-while-pawl-hangs.md` and of `checkpoint-executed-before-an-announced-tip-was-read.md`.

## Problem

Miners called the enforcing node, and pawl could only steer that node by being or not being its peer. Three rounds of fixes added rules (admission, expiry of the connection, a wait for the announced tip), and two races stayed:
a hang during the handshake left templates on an old tip for 60 s to 20 minutes, and a miner's fork could move the node under a checkpoint that pawl was executing. Neither can be closed from outside, because the node asks nobody.
An independent tester (a model) also found that a long poll at the node gives neither work nor an error while pawl is dead.

## Invariant

A template leaves only if the state machine, asked *after* the node has built it, names its parent (B21). A block reaches the node only through the state machine (B22).
The simulator's honest miners use both calls, and each grant is checked against the machine's newest certificate. In a third of the seeds one miner still uses the node's port.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How the server learns the state | One round trip to the event loop per template, which reads the clock first | A published flag alone. After SIGSTOP the server's thread can wake before the engine, and would serve the tip from before the pause. The flag only wakes held calls. |
| Long polls | Wait in the gateway, by the hash in `longpollid` | Forwarding. Each takes one of the node's RPC threads until the next block, even if its client has gone, so a pool that reconnects starves pawl's own calls. The test holds 40 beside 12 threads. |
| No template | Hold the call, and fail with -10 and the reason after 10 s | Failing at once: every new block and every probe would make a pool fail over. Holding for ever, as the design had it: a dead enforcing node would look like a quiet chain. |
| Queue of mined blocks | Its own, one block at a time | The queue of candidates. A rejection there drops all blocks of that source, and a lost session drops the block in flight. Both have a test. |
| The border node | Gets a block at once, on a lane of its own, but only one that B2 admits | Forwarding from the HTTP server, which would publish blocks of a refused fork |
| Without a lease | Serve after 30 s, as before, since P3 says that mining continues. New: a pause restarts those 30 s, and pawl with no peer and no border node serves nothing, as a stock node without peers. | Requiring a lease, with which two thirds of the seats could stop the chain |

A signer can now probe and serve a pool: the template of a probed branch has the wrong parent, and is held.

## The node's own port stays, and so does the expiry

| Option | Why not |
|---|---|
| Delete `connection_expiry.rs` | b94fd333 tells pools to use that port, and promises 15 s. They would keep working and silently get 20 minutes. Nothing in a config file shows that such a pool exists. |
| Close the port to miners | Impossible. The node gives templates while it has a peer, and pawl must be its peer to hear announcements. |
| Expiry only without `[mining]` | Built first, in three lines, and removed. One forgotten server of a pool on the old URL would lose the protection, and every signer and exchange would still run the old mode, so there would be two modes to test and no code to delete. |

So the expiry is always on. It costs two RPC threads and a handshake every 9 s. The two races remain for a miner that bypasses the gateway, and are stated as limits in `docs/mining.md`.

## Wrong guesses

- Two simulator tests of displacement failed once honest miners used the gateway. They need a miner that builds a long branch beside a paused or isolated pawl, which the gateway prevents. That miner now uses the node's port.
- The test miners first waited for a held call, and would all have found a block at its release. They now skip the block after 1 s.
- A fourth port per test node would have broken every script that reserves `5n + 9`. The gateway first took the Tor listener's port, which broke the scripts that start their own litecoind with it. It now has that port on another loopback address.

## Mining clients

Debian 12 and conda-forge have none of cpuminer, bfgminer and cgminer, so the test suite uses the project's own miner.
As a check, cpuminer 2.5.1 was built from its public source, with `mweb` added to its rules because litecoind demands that, and run for 10 s on a chain without MWEB (measured on processes, on a shared machine).
It had 915 blocks accepted and 915 long polls answered, with no failed call, and copied the signal into its coinbase. At regtest's difficulty it also found 967 siblings, which got `inconclusive`.
