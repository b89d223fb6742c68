# Tests of bugs that had none

Each test has the prefix `open_defect_`. A test that depends on random draws tries a range of seeds, so that an unrelated change does not make it pass.

| Bug | File | Result | Control |
|---|---|---|---|
| A recovery beside Litecoin repeats a credit | `work_chain/recovery.rs` | Both databases credit the deposit | The existing recovery test |
| A false lease beside a peer that started from a snapshot and a `trusted_checkpoint` | `snapshot_peers.rs` | Current at checkpoint 0, with the peer at 207 | Without `trusted_checkpoint` |
| Memory in a pause beside Litecoin | `bitcoin_pause_memory.rs` | 354 bytes per block, linear up to 8,000 blocks | No growth without the pause |
| Stale blocks start defense | `bitcoin/exclusion.rs` | Four do | Two do not |
| Late defense with 150 s blocks | `bitcoin/defense.rs` | 4 of 32 seeds exceed 4.5 hours | The other seeds |
| `skip` and a lag of 30 s | `defense_limits.rs` | 6 of 16 seeds have not credited the first deposit after 1,500 s | None of 16 under `censor` |
| 1,000 dials a second | `link_churn.rs` | No checkpoint in 40 s | From 250 addresses |
| 256 open files | `node/peers.rs` | The signer refuses peer 37 | With 1,024 it answers 64 |
| A quorum's slow clocks | `engine/trust.rs` | The follower's history expires | A lag within the trusting period |
| `--start-height` and a record of a pruned term | `node/pruning.rs` | The service waits for checkpoint 1 | A recent record |
| A retry whose nonce is used | `node/payments.rs` | `may still take effect` beside a mock chain without end | The real, short chain |
| A link whose latency rises | `busy_backlog.rs` | 1.03 MiB per round trip | The tests with a constant latency |
| Eviction with 256 open files | `node/peers.rs` | 10 of the first 30 links closed | None was run |
| A censor that fills 31 of 32 honest blocks | `unreferenced_blocks.rs` | Final after 201 s at a delay of 60 s, also with 63 of 64. Why it ends there is not known | 124 s with 7 of 8 |
| A flood that fills every block | `funded_flood.rs` | Not final after 24 delays | Two accounts fewer |
| A hostile miner with slow links | `distant_links.rs` | The signer lacks 195 blocks | The same links without blocks |
| A quarter of 1,000 equal keys | `seed_grinding.rs` | Seed 17,562 gives 100 seats | None was run |

Neither wrong answer has a small fix, by reading; none was attempted.

- **The repeated credit.** Only the exchange knows of the later checkpoint, so no choice of anchor is right for every exchange. The service would have to continue its database across the recovery, which needs a verified link between the two chains.
- **The false lease.** The peer lacks the handoffs before its trusted checkpoint. It would have to fetch and authenticate them backwards. Accepting its claimed height instead would let one member revoke every lease.

The backlog at 60,000 transfers a second has no test. Four simulated nodes recovered from 2 s of that rate on one core each, and from 4 s on three. The overload test fails if it is cut to 42 s, but that is also the ideal time of recovery, so it does not show the bug.
