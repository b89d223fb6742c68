# Whether a node's cost grows with the network

## Problem

The links of large members and the directory's repair had been fixed one by one, and signed leases came after that. Nothing had run above 2,000 nodes since.

## Method

`scale_figures` starts all nodes at once, from the same three bootstrap nodes, at 2 blocks and 11 deposits a second. All figures are from the simulator, with its model of CPU time and one seed each.
10,000 nodes take it 24 GiB, and 9 minutes of CPU time for the first 20 s. Costs are those from 20 to 60 s, as median; maximum.

| Signers; stake | Nodes | Nodes that are not current | Relay, KiB/s sent | Signer, KiB/s sent | Signer, ms/s | Bootstrap node, KiB/s |
|---|---|---|---|---|---|---|
| 300; Zipf | 2,500 | None after 7 s | 5.1; 60 | 52; 614 | 7.8; 42 | 92 |
| 300; Zipf | 10,000 | None after 9 s | 6.1; 68 | 37; 752 | 5.8; 51 | 165 |
| 10; equal | 3,600 | 22 to 120 throughout | 6.9; 70 | 786; 811 | 64; 75 | 110 |

## Findings

- A relay's traffic, CPU time and relay peers hardly change with four times the nodes.
- A member's cost grows with its subscribers until its 576 links are taken, at about 800 KiB/s. The largest members are near that at 2,500 nodes already. The collectors of leases are among the signers, and so within those maxima.
- A bootstrap node's cost grows, by 1.8 for four times the nodes. In the first 20 s it has 108 ms/s and 504 KiB/s, against 43 and 237.
- **Beyond the members' total capacity, leases lapse.** Ten members have 5,760 links, and 3,600 nodes want 7,200. Costs stay bounded, but 1 to 3% of the nodes are not current at any time, with a rising trend.
  The likely cause is that an evicted node draws another full member, which evicts the next; that was not traced. It is [fixed](#leases-without-a-link-to-a-member).

## Leases without a link to a member

The evictions do cascade, but they are only the trigger. A node requested proofs from trusted links alone, so one that had lost both of its members had no source until a member admitted it again.
A proof needs no trust in its source, and every node already answers its peers' requests.

**Invariant.** A node that the members have no link for stays current through the peers that it has chosen.

A small model has the same effect: 10 members with `max_link_count` of 24 or 20, and 90 other nodes, with 33 to 37 evictions a second. Each cell has 120,000 samples of the status, from 4 seeds.

| Rule | Not current, with 24 links | With 20 |
|---|---|---|
| 0dde0570 | 1,938 | 4,392 |
| Ask the chosen relay peers while there is no link to a member | 6 | 9 |
| **Ask them, and take their certificates, for 5 minutes after an eviction** | 0 | 1 |

- The second rule probably failed when a new link to a member lasted too briefly to bring an answer. With the third, a node asks its other peers once its lease is 2.7 s old, whatever links it has.
- With `scale_figures 10 3600 0 relays`, all nodes are current from the ninth second to the sixtieth, the last that I ran.
- The cost is 1.7 and 3.4 times as many lease messages in the two models. A node that was never evicted behaves as before.
- A reviewer (a model) found that the status then reported the height of an untrusted peer's unverified proof, as `syncing` in place of `paused`. It now counts only those of trusted links, as before.
- Not built: a node with one member stops dialing full ones. That would end the cascade up to 576 nodes per member, but a miner whose one member censors it must keep dialing. So the evictions continue.

## Not established

- **Memory.** The simulator's process had 1.7 MiB per node at 2,500 nodes and 2.6 MiB at 10,000. The whole difference arose in the first 20 s, and it includes the simulator's own queues and disks, which were not separated.
- **The limit on handshakes,** since the simulator has no TLS. At 1,000 a second, three bootstrap nodes need at least 3.3 s for 10,000 dials (calculated). The test networks use random bootstrap nodes, so the large runs will not show it either.
- **More than 2,048 staked keys** were not run again; `address_digest_covers_only_the_records_of_members` tests the cause of that endless repair.
