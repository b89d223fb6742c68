# Fifth protocol review

A model that had not written the code attacked version 3, after the [fourth review](fourth-protocol-review.md). It read the code before it wrote each attack. Each figure is from one deterministic run.
A test that still fails has the prefix `open_defect_` and is ignored. A *halt* lasted until the run ended.

Tests of the DAG are in `crates/node/engine/tests/engine/`, and have one signer, except in P15. Those of the Bitcoin backend are in `crates/lab/simulator/tests/bitcoin/`, and have four signers with model nodes, or three in B6.
The attacker's links have no delay.

## Inclusion

The delay is 180 s, except in B3 (600 s), and in I8 to I11 (60 s).

| | Attack | Result | Control | State | Test file |
|---|---|---|---|---|---|
| I6 | One block names a transfer that lacks funds. After each honest block, another transfer would fund it for the signer, while the miner holds a conflicting one. | Defense starts after 32 s | None without the conflicts | Fixed | `conflicting_funding.rs` |
| I7 | I6 with two such transfers and a censor of 70%. Two side blocks per minute each consume one of them. | Halt: a deposit is not final after 930 s | 299 s without the side blocks | Fixed | `conflicting_funding.rs` |
| I8 | A censor's side block references 500 dead blocks of 300 transfers. 300 transfers per block outrank the deposit. | Halt: not final after 600 s | 93 s without the side block | Fixed | `reduced_quota.rs` |
| I9 | After the fix of I8, a censor of 69% keeps a side block live whose dead past fills the limit of W11. Its transfers fill 70% of each honest block, ahead of the deposit. | Halt: not final after 600 s, although 321 honest blocks include it | 93 s with half the dead blocks, or half the transfers | Fixed | `unreferenced_blocks.rs` |
| I10 | I9 against its first fix. Twice a second, the signer stores and discards the same 256 empty dead blocks. | Halt: not final after 240 s | 126 s without those blocks | Fixed | `unreferenced_blocks.rs` |
| I11 | I9 against its first fix. The network delivers the miner's frames in bursts, every 8 s. | Halt: not final after 240 s | 125 s with a burst every second | Fixed | `unreferenced_blocks.rs` |
| B2 | A censor of 70% keeps 460 kB of its own transactions ahead of a deposit that 180 honest blocks include. | Halt: not final after 900 s | 215 s with 400 kB | Fixed | `exclusion.rs` |
| B3 | One stale, invalid block names 12 transactions with one first input. The miner gets a conflict for each second input. | Defense starts within 12 blocks | None without the conflicts | Fixed | `exclusion.rs` |
| B4 | A censor of 52% gives the miner an empty block and the signers a sibling, and then ties each honest block. | Halt: not final after 900 s | 216 s if that block has a transaction | Fixed | `side_branches.rs` |
| B5 | B4 after its fix, with 54%. One height lower, a side block with a transaction has five competitors. | Halt: not final after 900 s | 217 s with four competitors | Fixed | `side_branches.rs` |

The names of attacks continue those of the earlier reviews, and are not those of rules.

**I6, B3.** A resource aged for as long as the signer's own mempool held something that consumes it. No honest block had to leave out any one transaction that its miner could have included.

**I7.** Rule I8 drops only the transactions that no descendant of the root consumes. The honest block and the two side blocks each covered a third of the lateness, so none was sufficient.

**I8.** Rule W11 made the honest miner reference blocks that cut its own quota (L18) to about 260. The deposit was never mined, so it was no evidence.
The kept test has an eighth of the default `max_epoch_transactions`; the figure is from the default. After about 1,500 honest blocks, the censor would have to renew its dead blocks.

**I9.** Each honest block inherited the censor's past, so no later one could reference it. The deposit was then tracked only in the mempool, where only the first half of a body counts.
The test has the least valid limits on bodies and epochs, and runs for 240 s. With a side block every 20 s, or one early honest block without that past, the deposit was final within 162 s.

**I10, I11.** That fix counted a side block for 2 s, among the last 256 stored blocks. Neither time nor a dead block costs work. Rule I1 now counts shares of live blocks.

**B2.** Rule B15 tracked only the first 450,000 bytes of the template. The model node has no fees, so the test orders the mempools with a reorg.

**B4.** A side block without transactions was neither probed nor listed, and hid its descendants.

**B5.** A probe gives up after four competitors. Each update then requested all blocks again, which left the lowest fork at the front of the queue.

| Attack that did not halt | Result | Test |
|---|---|---|
| The censor's tip always references five full dead blocks, and is displaced with each honest child. A side block counts as empty if its side ancestors have over 65,536 transactions. | With two signers and a delay of 60 s, the deposit is final after 275 s. It takes 71.5% of the blocks, which is outside the fault model. Its control did not run. | Not kept |

## Links and fetching

These attacks followed the [rewrite of fetch scheduling](fetch-deadlines.md). None controls the network.

| | Attack | Result | Control | State | Test file |
|---|---|---|---|---|---|
| P15 | The address records of two keys with one seat each name a TCP proxy. It forwards each dial to an honest signer, and drops all bytes after the handshake. There are three signers. | 11 checkpoints in 300 s; none for 79 s | 353 if the proxy refuses dials | Fixed | `proxied_links.rs` |
| P15 | The same without stake: eight relay subscribers per signer advertise the proxy. | 38 checkpoints in 300 s; none for 62 s | 353 | Fixed | `proxied_links.rs` |
| P16 | 1,000 unstaked dials a second, while 250 older links claim a tip near the miner's | No checkpoint for 119 s of 240 s | At most 16 s with either alone | Fixed for up to 288 source addresses; [beyond that, a delay](shared-limits.md) | `link_churn.rs` |
| P17 | 126 inbound links each hold a quarter of a frame, with a limit of 1 MiB per frame. | A dialed link is closed when it sends 512 KiB | It stays open beside 120 | Fixed | `crates/core/network/tests/links.rs` |
| P18 | At 300 transfers a second, one unstaked link at a time announces a deposit's short id to the miner, and is replaced once it is asked. | Halt: the deposit is not final after 60 s | 2.7 s | Fixed | `claimed_ids.rs` |
| P19 | Blocks have 13,000 transactions. One member sends a node false leases, and 98 flood its quota for announcements. It has a link to an honest member. | Current at a staleness of 8.2 s | 0.04 s without the flood | Fixed | `dropped_certificates.rs` |
| P20 | Against the first fix of P15, one staked key opens two direct links and an indirect one. | The node panics | None | Fixed | `proxied_links.rs` |
| B6 | A signer misses 10 s of frames. For 5 s, a member answers its requests with a certified header and a wrong body. The round trip is 600 ms. | Halt: no block becomes final in the second minute | 100 blocks without the answers | Fixed | `certified_bodies.rs` |

**P15.** A node id authenticates the far end of a connection, and not its path. The new connection replaced the direct one as a duplicate (S1).

**P16.** Eviction (S12) closed the miner's link after 0.3 s on average, and the competing claims deferred it for the 2 s of S7. The kept test runs for 60 s.

**P17.** At the limit on all buffers, the link that holds the most is closed, trusted or not. With the defaults, the 576 untrusted links of a signer would each hold 233 kB.
The test uses loopback sockets and no engine, so the effect on finality is from reading: a signer could fetch no block above that size.

**P18.** Each request defers all other links by 1.5 s, and a link that has never been asked comes first. No block names the deposit, so there is no evidence.

**P19.** One announcement used the honest link's share for 2 s, and its `Status` and certificates were dropped meanwhile.

**P20.** The limit on links per key closed the new link while it was being opened.

**B6.** It halted 8 of 12 seeds, so the test runs several. A header's hash does not authenticate its body, yet the first copy displaced all others. The later bodies then arrived, and no request starts while one is held.

| Attack that did not halt | Result | Test |
|---|---|---|
| 99 members flood the miner with requests (S9), while 25% of the hash power gives it side blocks of 1.9 MB | The signer trails by at most 29 blocks at 17 readings in 480 s | `request_flood.rs`, for 120 s |
| An unstaked link delivers one body of 4,000 transactions a second, half the chain's rate, to keep the miner's link postponed (S7) | The signer has every block after 60 s | Not kept |

## From reading only

Each item describes the code at the time of reading.

- **B15.** A censor that ties the miner's branch keeps a deposit in one live block per delay. In the worse half of a template that is not tracked, and one reading without it clears the count.
- **B15.** A miner may hold a large conflict with a low fee, which it neither mines nor replaces. One stale block that names the signers' transaction would then start defense.
- **B4, I3.** Probes stop up to a tenth of the pivot time, which is a lateness of 20 s at a delay of 180 s, and above `G/2`. A member can request probes. The model's probes are too short to show it.
- **B1.** Litecoin's marker of the integrating transaction is not covered by the block hash. Older versions of its source accept the marker before MWEB is active, and treat a misplaced one as invalid, not as mutated.
- **I3.** With 150 s blocks, a malicious proposer needs only three stored blocks and 113 s. A small miner can save up stale blocks for that.
- **S7.** A link that is never asked keeps its assumed response time. So one peer might hold a node that is far behind at 4,096 transactions a second, or at 410 after one slow response.
- **S12, B16.** On a Bitcoin-family chain, a miner without a relay slot gets no transactions from its members.
- **L14.** A peer's transaction counts as known while another peer's copy is being verified, and that copy is dropped if it follows an invalid one. This delays a deposit on its way to a miner.
- **I1.** An unreferenced block counts only while such blocks are a quarter of the live ones, so I9 should still halt under a censor of over 75%.
- **I1.** On the DAG, one update that misses a transaction clears its age, unless half a body is excluded. Transfers that no block has named, or a small quota, can cause such an update.

These were read without a finding, and without a test:

| Rules | Reasoning |
|---|---|
| I4, I5 | The base only advances, and a proposal without a new required block is always acceptable. A stale or early certified time moves the end of a window once. |
| C5, C18, C19 | Each honest class loses less than one seat to other classes, so small keys in classes of their own gain at most one seat per honest class. |
| C15 to C17 | Without control of the network, an attacker cannot keep honest proposers from crediting a member. |
| T4 to T6 | 99 seats can end the attestation early at most, which costs one delay. |
| N3, N4 | An overdue link is asked for chunks whatever others do, and only a later manifest replaces one. |
| R5 | A statement counts only from a trusted link, and only at an executed height. |
| A3 | The proposer of round 1 follows from certificates that every voter holds. Its choice for the seed's checkpoints needs a failed round 0, as before. |
| A10, A19 | A mark needs the signer's own timer, and marks cover at most 99 seats. |
