# Second protocol review

A model that had not written the code attacked version 3 at 95b5070 with new tests. Each figure is from one deterministic run.
A test that failed was committed as `#[ignore = "fails: ..."]`, and its fix removes that attribute.

Paths without a directory are in `crates/node/engine/tests/engine/`. The tests of links have a round trip of 100 ms. With the instant links
of the earlier tests, no download lasts long enough to be cancelled.

## Attacks that succeeded

| | Attack | Result | Control | Cause | Test file |
|---|---|---|---|---|---|
| P1 | 41 unstaked links repeat one orphan header every 50 ms | After 2 s of lost frames, the signer stays at block 109 while the miner reaches 342 | 39 links have no effect | The eviction of offers selects the honest miner, and cancels its download | `fetch_starvation.rs` |
| P2 | 16,384 keys with the minimum stake send address records | Two members never link; no checkpoint | 16,000 keys have no effect | A full directory refuses a member's record | `directory_capacity.rs` |
| P3 | Six unstaked links at a time send a wrong body, and then stay silent | As P1 | | Each request for headers defers the miner's offer anew | `fetch_starvation.rs` |
| P4 | Ten members stay silent, and one sends false leases to a new node that has an honest link. Terms have 256 heights. | Current for 19.9 s of a sync of 36.4 s, while over 20 checkpoints behind | Never, within one term | A proof of lag reaches only the term's end, and the next comes with a `Status` | `link_floods.rs` |
| N1 | A peer sends checkpoint 1 before a new node's first handshake ends | The node stays at checkpoint 1 beside a pruned peer | It syncs without that peer | The first executed checkpoint ends snapshot sync | `snapshot_peers.rs` |
| I1 | Locks fill the 16 pairings of each honest block, and one block names a lock of a worse rank | Defense starts after 31 s | | The monitor counts only a sender's first lock, and none of a contested key | `pairing_flood.rs` |
| I2 | I1 with a censor of 70% | A deposit is not final after 900 s | 212 s without the named lock | One transaction that no block consumes leaves no honest block sufficient (I6) | `pairing_flood.rs` |
| I3 | As I1, but the signer holds a transfer, and the miner a lock with its nonce | Defense starts after 31 s | | The miner refuses the transfer (L14) | `pairing_flood.rs` |
| I4 | As I1, with transfers that a pending transfer funds, in bodies of 8 KiB | Defense starts after 91 s | | The monitor omits such transfers, and a miner includes them | `funded_flood.rs` |
| B1 | A peer sends one part of a block that does not exist, once a minute | The signer lacks an honest block of 9 MB after 240 s | Final without the part | One buffer assembles the blocks of all peers | `crates/lab/simulator/tests/bitcoin/peers.rs` |
| D1 | 20% of the table isolates honest keys for two terms, while C19 omits 4.5 times the table | 108 seats; 44% of the table is suspended | | The cap of C16 counts the omitted stake | `crates/gadget/finality/tests/committee/capture.rs` |

The idea of I1, a difference between the signer's template and the miner's at the limit of pairings, came from the specification alone. Its transactions, and I2 to I4, were worked out after reading the code.

## Attacks that failed

| Attack | Result | Test file |
|---|---|---|
| 1,000 dials a second to the only signer, while 250 older links flood its quotas | A new node syncs 600 s of history in 8.1 s; in 2.7 s at 100 dials | `link_floods.rs` |
| 99 members stay silent, reconnect and claim the greatest height | A new node syncs 2,400 s of history in 545 s; in 40 s beside 10, and 1.2 s beside none | `link_floods.rs` |
| 20% of the stake in keys at the bottom of the size class of 120 to 300 honest keys | At most 71 seats in 2,000 draws per table | `crates/gadget/finality/tests/committee/capture.rs` |

## From reading only

- **S7.** Members that deliver slowly hold a turn for 2 s instead of 400 ms. With two links per key, a new node might then gain nothing on the chain.
- **S7.** 500 idle links that have waited longer than the miner could each take a turn of 400 ms before it. A member could apply P3 to trusted links.
- **N3.** A page that arrives during another page's verification is dropped. Five old manifests end the priority of snapshot sync.
- **B13, C19.** On a Bitcoin-family chain, a key can enter the table with one seat's share and then shrink, so the same coins admit many small keys. C18 should still limit them.
- **B14.** The buffer for certified blocks has the defect of B1.

Rules A10, A11 and A17 were read without a finding, and without a test.
