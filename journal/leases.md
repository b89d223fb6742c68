# Leases

> Partly replaced by [Signed leases](signed-leases.md).

Leases are now [signed](signed-leases.md). What follows about relaying them and about polls is no longer true.

The rules in [staleness.md](staleness.md) let a node answer unless it had a reason to doubt. Independent fault runs found four states without such a reason: a signer with an empty disk,
one that read its sockets half a minute late, a partitioned node that refused a valid withdrawal, and two nodes that reached only each other. The default is now the reverse: no evidence, no answer.

## What a lease says

| Choice | Alternative | Why |
|---|---|---|
| A statement is a time and a height, and counts once that height is executed | A peer that is ahead revokes the lease | Revocation needs a rule for whom to believe, which was the 20 s window and its 10-minute gap. Without it, a false claim does nothing. |
| A member attests the height that it has signed | The height that it has executed | A collector can aggregate a certificate and be cut off at once. The other side would then deny that checkpoint for the whole partition. The cost: a pause that starts within the Sign step can end all leases. |
| Each end keeps a lower bound on the other's clock | A request and its answer for each renewal | Any frame can then carry a lease or an attestation, so votes and certificates renew leases without frames of their own. The bound first allowed 1% of drift, but the simulator's clocks differ by up to 4%. |
| Members poll at random, in proportion to seats | A heartbeat every 2 s on all signer links | That would be 150 frames a second from each of 300 signers. Polls cost about 8, and none while votes arrive. |
| Leases are unsigned | Members sign a Merkle tree of all nodes' nonces | It would stop a dialed malicious peer from vouching for a node that is cut off. It needs a second aggregation protocol and a pairing per node and renewal, an estimated 0.6 ms/s. Not built. |

## Age and cost

Measured in the simulator with `lease_figures`: four sites with round trips of 4 to 250 ms, every node sampled 40 times in 28 s, one run each. No sample of these rows was above the bound of 5 s.

| Signers; nodes | Blocks/s | Age: p50; p99; max | Frames per node and second |
|---|---|---|---|
| 100; 1,000 | 2 | 1.1; 2.1; 2.4 s | 18.3 |
| 100; 1,000 | 0 | 1.6; 2.3; 2.7 s | 6.8 |
| 300; 2,000 | 2 | 1.1; 1.9; 2.0 s | 24.2 |
| 300; 2,000 | 0 | 1.6; 2.3; 2.9 s | 10.4 |
| 8; 4,000 | 2 | 1.1; 2.0; 2.3 s | 16.5 |
| 8; 4,000 | 0 | 1.6; 2.3; 2.7 s | 4.8 |

The age does not grow from 7 to 500 nodes per signer, because a renewal is triggered by the age of the peer's lease and so waits at no hop. A run with 10,000 nodes exceeded a memory limit of 12 GB.

With leases only on frames that are sent anyway, and no polls or renewals, the first two rows have 17.3 and 4.0 frames, and a greatest age of 3.7 s and 11.1 s. So the bound costs one frame per node and second, or 6%,
on a running chain, and 2.8 frames on an idle one. CPU time on processes was not measured.

## A false lease must meet a certificate

A faulty member's lease is overridden only by a later certificate, so each way to miss that certificate was a stale answer.

| Found by | The certificate was missed because | Fix |
|---|---|---|
| Campaign seed 9078261 | It was announced before the node subscribed. A peer sent it unasked only at a lag above two heights, and a node that waits for a manifest asks for none. | A peer sends it after a new subscription, and whenever a status lacks one that the peer held at the previous status. `snapshot_peers.rs` has both cases. |
| The fifth review, P19 | The honest link's announcements had used its share of a quota that members had exhausted. | Certificates and link messages have their own quota, and a trusted link's pairings are not charged. Staleness fell from 8.2 to 0.04 s. |

Rejected: refusing relayed leases while a trusted link's messages are dropped. One member could then revoke every lease by exceeding its own share.
The old charge for a pairing skipped known heights, so a forged certificate for one was free. An untrusted link now pays for every certificate.

## Checks

The simulator compares every status that is current with the time at which the next checkpoint first became final anywhere. It checks the reported `staleness_ms`, not only the bound: both planted bugs
fail seed 3, at a staleness near 1 s that the bound alone would accept. Runs with a malicious key or a rolled-back guard are exempt.

The black-box checker allowed 14 s and two heights, and any staleness during most partitions. It now allows 5 s and no exception. The stalest answer of one `short` run was 4.6 s behind, at a load average near 40.
A signer and a follower that were stopped for 6.5 s answered 1001 to all eight queued requests, and were ready 0.14 and 0.03 s after they resumed.
