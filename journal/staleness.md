# When a node may say "nothing new"

> Replaced by [Leases](leases.md).

[leases.md](leases.md) records what replaced this design. R4 and R5 here are the earlier rules.

An empty page and "not found" claim that no newer checkpoint exists. A node with no peer, or with a peer that is ahead, already refused them (R4).
Three cases were left: a minority partition, a start among other stale nodes, and a peer that lies about its height.

## A node that receives no certificates

From inside, a minority partition and a loss of quorum look alike. Only one thing is proof: members with 100 seats who have no newer certificate.

| Option | Outcome |
|---|---|
| Refuse whenever finality is paused | Never wrong, but every polling consumer fails through a real pause, when there is nothing to miss. It also misses a minority without a miner, which reports `waiting`. |
| Refuse unless 100 seats answer on the node's own links | Exact for a member. A non-member has about six links, so with 300 signers this equals the first option. |
| Gossip the age of that proof from the signers | Exact for everyone. It needs a new message, and wire version 1 has no negotiation, so an upgrade would split the network. With every signer killed, all nodes would refuse. Not built. |
| A stalled node dials members to find 100 seats | 2,000 nodes would open handshakes to the signers exactly when those are overloaded or restarting. Added later in a limited form: only a node with a silent peer does it, and only if 16 members hold a quorum. |
| Tell timeouts from closed connections (chosen, R5) | A killed process closes its links and refuses dials; a partition times out. The node refuses if it lacks the proof, and a quorum of seats or most of its peers time out. |

The state stays `paused` or `waiting`, and `/ready` does not change: the node still serves final data, accounts and submissions.

Non-members that gave no negative answer 7 s, 15 s and 60 s after a split, on the engine tests' in-memory network, one run each:

| Nodes | The observed side | Is it behind? | From its own peers alone | With dials to members |
|---|---|---|---|---|
| 40 | 2, 8 or 12 nodes, no seat | Yes | All, at each time | The same |
| 40 | 20 nodes, no seat | Yes | 20, 20, 16 of 20 | 20, 20, 20 |
| 40 | 37 nodes with one of 4 signers | Yes | **1, 1, 1 of 36** | 1, 33, 33 |
| 40 | 38 nodes with two of 4 signers | No | 0 of 36 | 0 |
| 8 | 6 nodes with two of 4 signers | No | 0 of 4 | 0 |

The third row led to the dials. The overlay was 10 s old, so the first nodes, which sign, probably had more than their share of the links; in an older or larger one, fewer nodes would have a silent peer.
What remains: a non-member with no silent peer, one that keeps most of its peers under a committee of many small members, and any node in a partition that resets connections.
Their pages say `paused` or `waiting`. Closing this takes the third option, with the next wire version.

A black-box run on an overloaded machine then showed an empty page 28 s behind, just after a heal. The stalled connections first delivered their backlog, so the peers seemed to answer, at their old heights.
A link that resumes now stays silent for 5 s more. A backlog that takes longer than that is not covered.
That run failed five other checks too; its recorder, which also carries the proxies, fell up to 40 s behind at a load average of 200 to 375. A second `full` run on the less loaded machine, with the dials
to members and without this change, passed all 29. Its stalest negative answer was 7.3 s behind, although 3 of 10 nodes were partitioned for 30 s.

## A start among stale nodes

Two nodes with empty disks that linked to each other first both reported `waiting` at height 0. A node now reports `syncing` until its bootstrap dials have ended, for at most 2 s.
Only the dials of its first tick count, so the state cannot return to `syncing` as it learns addresses.

## False claims

| Option | Outcome |
|---|---|
| Remember a failed claim by address and signing key, as the audit proposed | 30 malicious members in turn would still cover 10 minutes. And no request needs to fail: the peer can wait until the node has the requested certificate, and send that. The second test in `claims.rs` does so. |
| Forgive a claim once the node reaches its height | A peer that always claims 3 heights ahead is always forgiven. |
| One window of 20 s in 10 minutes for all peers (chosen) | Two timestamps, and no state per peer. A response with more than 2 new certificates shows that the node was behind, and renews the window. |

The cost: after a false claim, a true one is not believed until its certificates arrive, one round trip later.

Leases replaced all of this; see [leases.md](leases.md). The last commit with these rules is 626f18d.
