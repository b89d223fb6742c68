# Third protocol review

A model that had not written the code attacked version 3, after the fixes of the [second review](second-protocol-review.md). Each figure is from one deterministic run.
A test that failed was committed as `#[ignore = "fails: ..."]`, and its fix removes that attribute.

The tests are in `crates/node/engine/tests/engine/`. Those of links have a round trip of 100 ms and no limit on bandwidth. In P5 to P7 and P9 there is one signer and one unstaked miner.

## Attacks that succeeded

| | Attack | Result | Control | Cause | Test file |
|---|---|---|---|---|---|
| P5 | The miner references an epoch of 70 dead blocks. 16 unstaked links each serve 66 headers and no body, and another reconnects every 20 ms. | No checkpoint; the signer stays at block 108 while the miner reaches 383 | An epoch of 40 has no effect | Each new download cancels all but the seven newest with over 64 headers | `download_limit.rs` |
| P6 | The miner references 30 dead blocks of 1.1 MB. 20 unstaked links serve their headers and no body. | No checkpoint for 358 s | 3 s without the links | An overdue link gets one response, and is then deferred for 10 s again | `slow_bodies.rs` |
| P7 | The miner references one dead block of 1.1 MB. 120 unstaked links each send 140 KB of transactions, 30 ms before the response with that body. | Four bursts hold the signer at block 106 while the miner reaches 546 | 42 links have no effect | The full inbox drops the longest queue, and that request is not repeated for 65 s | `inbox_flood.rs` |
| P8 | 99 members serve certificates and headers to a new node, and no body, at 300 transfers a second | Its lag grows from 353 to 927 checkpoints in 600 s | It syncs in 4.6 s beside 10 | As P6, with one response per turn of all members | `slow_bodies.rs` |
| P9 | 500 unstaked links hold open offers, and 20 of them each deliver one block every 100 s | No checkpoint for up to 62 s | Under 30 s without the blocks | The newest deliveries take the exemptions, and the miner's offers are evicted on arrival | `fetch_starvation.rs` |
| A1 | 99 silent seats answer pings with the time of an earlier ping | 8 checkpoints in 90 s; none for 26 s | 98 checkpoints with true answers | A `Pong` may state any time since the last answered ping | `forged_pongs.rs` |
| N2 | One member sends a new node checkpoint 1 and a false lease | It stays at checkpoint 1 beside a pruned peer | It syncs without the lease | A lease ends the initial sync | `snapshot_peers.rs` |
| I5 | The miner gets locks, and the signer transfers with their nonces. One block names a lock of a worse rank. | Defense starts after 31 s | None if both hold the locks | The signer's template has free pairings, and the miner's has none | `pairing_flood.rs` |

The test of P7 models 60 ms for 16 batches of 500 signatures, and reads the time of the request from the signer's events. A peer would have to estimate it.

A1 is fixed: a signer keeps the times of its unanswered pings, and accepts no other.

## Attacks that failed

The first three were derived from rules I1 to I7 alone. I5 was worked out after reading the code.

| Attack | Result | Test file |
|---|---|---|
| The miner holds an overdraft behind a nonce gap, and a block names the signer's transfer with that nonce | No defense; the transfer is final | `small_miner.rs` |
| A block names 300 transfers, each funded by the one before, in reverse order | No defense; all are final | `small_miner.rs` |
| A miner with 10% publishes 34 withheld leaves every 170 s, with nonces in reverse order | No defense; all are final | `small_miner.rs` |
| I5 with a censor of 70% | The deposit is final within 900 s | `pairing_flood.rs` |
| 99 members announce each transaction and block first, and send none, at 300 transfers a second | The subscriber stays current, and trails by at most 2 blocks | `slow_bodies.rs` |
| P6 with 20 s of lost frames at 600 transfers a second, in place of the dead blocks | The signer reaches the miner within 40 s | Not kept |

## From reading only

- **S7.** Eight links of members could apply P5 to trusted downloads.
- **N4.** Members that refuse each request just within 2 s hold the eight slots. With 198 such links, an honest peer gets one request for chunks per 50 s.
- **S4.** A block from a trusted link is not flooded, and eight open offers disable the tips of untrusted links. A miner whose four member peers are all malicious might reach no honest signer until it replaces one.

The cap of C16, rule A19 and the limits of S11 were read without a finding, and without a test. One attack ran against I4 to I8, and none against the draw or the Bitcoin backend.
