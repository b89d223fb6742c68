# Which peers a node relies on

## Problem

A review halted finality with peers that had no stake and no hash power. They filled the 32 inbound slots, overwrote the address book so that "a peer that I dialed" was theirs, granted false leases,
and took every fetch turn by reconnecting. Each rule had counted peers, or trusted one for having a key or being dialed.

## Design

One class of link is trusted: members, and the operator's bootstrap addresses. Leases, the address book, fetch order, quotas and eviction all read that one flag.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who may pass on a lease | Trusted links only. Each node has two links to members. | Any dialed peer: gossip decides whom a node dials. Signed leases: they need each node's nonce to reach the members, a second aggregation protocol. |
| A member with more subscribers than relay slots | The evicted link stays open for leases and certificates, and asks again after 30 s. | Closing it: the node would lose its lease, and with few signers all nodes would evict each other without end. |
| Relay as a property of a link | A subscription that changes in place. | A second dial, as before: each rotation would close a link between two members, which the voter reads as a dead proposer. |
| Whom to evict | At random, except the half that last delivered something new, or are oldest. | Purely at random: at 20 dials a second a miner's link would last 1.6 s. By IP prefix: addresses are cheap too. |
| Fetch turns | An untrusted fetch defers no trusted one. | Ranking by the time a link opened, alone: 32 silent links would still cost 400 ms each per page. Credit per delivered item: a peer can earn it with one certificate per response. |
| The record in a `Hello` | Verified like gossip, after the link opens. | Before it opens, with a quota: the attacker could then keep new signers from opening any link. |

The review's suspicion that a self-signed `Hello` costs an uncharged pairing was right: the code verified every unknown record, up to 256 at a time. 4,000 such connections now cause no pairing without stake, and at most the quota's burst with a staked key's name.

## What failed

- The first version let a member's record wait behind the quota for requests, which other peers had exhausted. Address records now have their own.
- The test with ten times as many unstaked peers did not end within ten minutes of CPU. Each false tip became an offer, and each pass compared all offers with all fetches on 576 links. Untrusted tips are now ignored while 8 peers have offers, and a link has one tip.
- A silent link counted as connected for 35 s, so a node whose members were all cut off found no other. It now gets a substitute after 5 s.

## Later reviews

Two more reviews halted finality again without a seat. Each time, a limit or a delay that honest peers need had no bound under false claims.

| Attack | Fix | Rejected, and why |
|---|---|---|
| Six silent links renew fetches that overlap an honest miner's offer, which is then deferred forever. | A link whose offers have waited for 10 s is asked regardless. One bound covers every cause of deferral, and members too. | No deferral among untrusted links: a member could still starve a miner. A bound of 2 s: every link would repeat the bodies that a congested network is still delivering. Neither was measured. |
| 41 links repeat one header. The eviction of the stalest offer always hit the miner, and cancelled its download. | The exemptions of S12, and among the others a choice that holds for 8 s. | A random choice per announcement: a download's chance falls exponentially with the flood's rate. No limit: 576 links could hold a gigabyte of partial blocks. |
| 16 links withhold the bodies of 66 headers. The limit of 8 large downloads cancelled the oldest, which was always the miner's. | That limit is deleted. The limit of 40 untrusted links now counts downloads too, and bounds their headers at 96 MiB. | The same draw for those 8: seven members could still cancel every untrusted download. |
| Links that serve true headers and withhold bodies leave the overdue link one response in 10 s. With 99 members, a new node never syncs under load. | A link that has delivered a new body is not deferred, and one that has completed certified blocks keeps its turn. | No deferral after any body, duplicates included: two honest links would fetch a whole page twice under congestion. A peer that delivers each body just before the honest link can still slow it. |
| 120 links fill the inbox, which drops the largest queue: the honest response. | Responses are not dropped. Each fetch has at most one. | |
| A 10% miner delivers 20 blocks over 20 links, and takes every exemption from eviction. | The rank is a credit that accumulates, in place of the time of the last delivery. | |
| 16,384 keys with the minimum stake fill the directory, so a new member gets no link. | Members are exempt from the limit, and are served first. The limit is now 2,048, because each repair lists every record. | |

Left as it was until the [rewrite](fetch-deadlines.md): 99 members that stay silent and reconnect stretch a sync of 1.2 s to 545 s, since each takes a turn of 400 ms. Preferring the link that last delivered would give three turns in four to a member that sends one certificate per response.

## Freshness with faulty keys

No bound holds against the whole network: a lease rests on 100 seats, of which 99 may lie, and one member may relay a false lease. What holds is the 5 s bound against each honest peer to which the node is subscribed.
The simulator checks that in seeds with a malicious key or an old guard, and its malicious signers now claim in every lease that no certificate exists. 150 seeds made 911 such checks, and had 195,140 links of unstaked peers.

Larger campaigns then found three seeds that broke this bound. A certificate proves a lag only within the node's own term, so at each handoff of a sync no proof was pending, and a false lease held until the next one arrived.
A node that has been proven behind now also believes its trusted peers' heights, for 5 s. Believing them always would let one member keep every node from being current.

## Clocks that step back

The simulator's steps had been cut from 11.6 to 5.8 days, because a quorum with such clocks certified a first time that every node treated as expired. A genesis time prevents that, but a version 1 chain has none.
A running signer now ignores such a step. A quorum that *starts* with clocks that far behind, at the upgrade from version 1, is outside U2's assumption.
