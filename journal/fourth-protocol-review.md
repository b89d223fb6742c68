# Fourth protocol review

A model that had not written the code attacked version 3, after the fixes of the [third review](third-protocol-review.md). Each figure is from one deterministic run.
The state has each test's result after the [rewrite of fetch scheduling](fetch-deadlines.md), which replaced the first fixes below.

The tests are in `crates/node/engine/tests/engine/`. Each has one honest signer and one miner. Links between nodes have a round trip of 100 ms, and the attacker's links have none.
"To the end" means that the stall lasted until the run ended.

## Attacks that succeeded

| | Attack | Result | Control | State | Test file |
|---|---|---|---|---|---|
| P10 | The attacker gives the miner one valid block. Every 30 ms, a new unstaked link serves the signer an invalid block and then that one. | No checkpoint for 150 s, to the end, even if the miner is a member | 3 s without the valid block in the response | Fixed: 3.1 s | `verification_flood.rs` |
| P11 | As P10, but each link serves only the valid block, and closes before the verdict | As P10 | As P10 | Fixed: 3.1 s | `verification_flood.rs` |
| P12 | P10 after its fix. Every 3 s, the attacker also gives the miner a child of the checkpoint. | No checkpoint for 150 s, to the end | 10.4 s without those blocks | Fixed: 3.0 s | `verification_flood.rs` |
| P13 | 20 unstaked links forward the miner's blocks for 700 s, 40 ms faster than its own link. Then they and 180 reconnecting links announce orphans. | No checkpoint for 210 s, to the end | 2 s without the forwarding | Fixed: 2 s | `first_delivery.rs` |
| P14 | The miner's only honest peer is not a member. A member gives that peer each block first, and 8 unstaked links hold open offers on the signer. | No checkpoint for 167 s, to the end | 10 s without the member's blocks | Fixed: 10 s | `first_delivery.rs` |
| N3 | 99 members refuse each snapshot request after 1.9 s. The snapshot has 24 chunks of accounts, and a term 128 heights. | No snapshot is installed in 600 s | 0.9 s beside 7 | Fixed: 2.9 s | `snapshot_peers.rs` |

P10 and P11 model a verification as 30 ms, and drop the miner's frames for 150 ms at the start. P10 also succeeded without that loss.
P14 and N3 confirm the third review's items on rules S4 and N4. The terms of N3 are short: with the default of 3,600 heights, the sync would probably be slow and complete.

## Causes and fixes

**P10, P11.** A block that any download held in the stage of verification deferred every other download of it, on trusted links too, without a time limit. A received body of that block was discarded.
Such a verification stores nothing if an earlier body is invalid or its link closes. The limit of 10 s in S7 now covers it, and a received body is kept.

**P12.** Each request for bodies or transactions restarted a link's 10 s, whichever offer it served. A request for a block more than 32 heights below another of the link's offers now does so only if the link is overdue.
A first attempt applied that to every request. The simulator's overload test then failed with 2.06 blocks per transfer, where its limit is 2.0. That figure varies across the limit between seeds, so one run does not show a cost.

**N3.** An honest peer got one request per round of all members. A peer that delivers a new manifest or all requested chunks now keeps its turn.

**P13.** The credit of S12 goes to the first link that delivers a block, so it costs no work. 20 links with an hour of credit take every exemption from the eviction of offers, and keep it although they answer no request.
The other 20 slots go to the least hashes of the time and the connection id. Each reconnection is a new draw, and the hash has no secret.
The attack needs a miner that is not a member, and must reach every signer to which the miner or an honest relay has a link. The rewrite deleted the credit and the slots.

**P14.** A node sends a member's block to another member only if that one has subscribed, and the signer ignores the relay's tip while 8 peers have open offers.
The miner is scripted and never replaces a peer, so the test shows the mechanism and not its duration under S2. A third of the seats hold all four member peers of about 1.2% of the miners.
A second honest relay would flood the block, unless a member reaches that one first too. The rewrite takes every link's tip.

## Attacks that failed

| Attack | Result | Test file |
|---|---|---|
| A censor with 70% spends 20% on leaves whose epochs exceed the execution limit of one update (I6 to I8), with `D` of 60 s | The deposit is final after 99 s | `censor_leaves.rs` |

## From reading only

- **S7.** A miner that has just reconnected has no credit, so the reconnecting links of P13 might exclude it without any forwarding.
- **S7.** The attacker of P10 can still cause a pause of 10 s with each new block. Nothing charges a quota for the verification of an invalid body.
- **S7.** A link without offers is never overdue, so P10 might still defer a download of certified or needed blocks from it.
- **N4.** Eight members that each deliver four chunks per 2 s now keep the slots, and limit a sync to 16 chunks a second.

The rewrite removed the mechanism of each: there is no credit, a body is verified once, and a link becomes overdue for certified blocks, proposed blocks and chunks too.

The inbox was read without a finding, and without a test. No panic or unbounded memory was found. One attack ran against I6 to I8, and none against I4, I5, the draw or the Bitcoin backend.
