# Audit: storage, network, RPC, checkers and design

The storage, network, node and RPC crates, the engine's links and sync, and the DAG's cache and storage were read against rules S, R and W, and against the
behavior of SQLite, rustls and jsonrpsee. No panic or fatal error that a peer or client can cause was found. That is a result of reading; no power was cut.

## Durability and identity

| Claim | Why it holds |
|---|---|
| A guard record is durable when `save_record` returns. | With `synchronous = NORMAL` a commit does not sync, so the store syncs the write-ahead log itself. SQLite syncs the database before it reuses the log. The log's directory entry is synced at open. But see 1. |
| A reported checkpoint is durable. | Every query passes `Engine::query`, which syncs first, and `Finalized` follows the same sync. Answers stop at `checkpoint_height`. The store refuses everything after its first error. |
| A peer holds its node id. | Both verifiers check the handshake signature against the raw key, client authentication is mandatory, and resumption is off. |
| A peer holds its signing key. | Its address record names the node id that TLS proved, and is verified or agrees with a verified one. |

## Fixed

| | Severity | Finding | Fix | Test |
|---|---|---|---|---|
| 1 | Low | After a failed `fsync`, Linux keeps the pages readable and marks them clean. A restarted process synced the log again, which wrote nothing, and trusted it. | Both stores copy the log to the database at open. | `reopened_guard_does_not_depend_on_the_log_of_the_killed_process`, which does not make a sync fail |
| 2 | High | A member's address record could name another member's address. The other members then dialed it again and again, and a dial could replace the working link: 7 dials in 10 s with one dialer. | An address with an open outbound link is not dialed for a record (S8). | `record_with_the_address_of_another_member_causes_one_dial` |
| 3 | High | An inbound peer's advertised address counted as a link to that address. Inbound peers could thus stand in for every anchor that was down or newly drawn, and eclipse the node. | It counts only from the same IP address, or after a dial reached the same node id (S2). | `inbound_peer_that_advertises_an_anchor_does_not_replace_it` |
| 4 | Medium | Address records, and `::ffff:127.0.0.1` in gossip, directed dials to the node's own host. | One check for both, on the canonical address. | `node_with_a_public_address_dials_no_loopback_address_from_a_peer` |
| 5 | Medium | S9 charged for the response alone. One transaction of a 2 MiB body, or 2,048 empty bodies, cost under 0.3 ms of the quota. | The bytes read and the empty bodies are charged. | `request_cost.rs` |
| 6 | Medium | An announcement whose short ids resolved to the wrong body was resolved and hashed again at every scheduling pass, up to 20,971 ids each time. | The offer remembers the mismatch. | None: only CPU time changes. |
| 7 | Low | A send queue kept its peak allocation until it was empty, while the limits counted its length. | It shrinks as it drains. | `memory_of_a_send_queue_follows_its_length` |
| 8 | Low | rustls accepts a peer that names no ALPN protocol, so the framing version was not enforced. | Checked after the handshake. | `peer_without_a_protocol_name_is_refused` |
| 9 | Low | The limit on running WebSocket calls is jsonrpsee's, and was checked only in 0.26.2. | That is the minimum version. | None |
| 10 | Low | R4 said that inbound non-members are never believed. They are while no outbound peer is in contact. | The rule says so. | None |
| 11 | Medium | An outbound peer or a member could claim a great height, close the link before the request timed out, and reconnect. It could also keep the link and answer with certificates that the node already had. The node reported `syncing` for 120 of 120 s. | Claims are believed for 20 s in 10 minutes, over all links (R4). | `claims.rs` |
| 12 | Medium | A WebSocket client that did not read held up to 64 responses of 16 MiB, and there could be 512 such clients. | One budget of 128 MiB for all unsent results; see `rpc-server.md`. | `websocket_that_does_not_read_is_closed_and_one_that_reads_is_not`, `results_of_incomplete_batches_count` |
| 13 | Low | 512 WebSocket clients that answered pings made every JSON-RPC request fail with HTTP 429. | Separate limits. | `websockets_at_their_limit_do_not_block_http` |
| 14 | Medium | At `max_buffered_bytes` the link with the largest buffer is closed. 1,024 connections that never sent `Hello` could hold 128 KiB each, so that an honest link was closed for any larger frame. | An inbound link takes frames of 4 KiB until it is answered (S1), so they hold 4 MiB of 128. A closing link frees its partial frame. | `inbound_link_that_was_not_answered_accepts_only_small_frames` |
| 15 | Low | The quota of S9 was per link. Eight peers were served an estimated 93 s of work in 20 s, and 20 new links 13 s at one instant. | One quota with equal shares, whose debt a new link inherits (S9). | `request_cost.rs` |
| 16 | Low | Any node dialed the private and link-local addresses that a peer named. | Only if a configured address is of that kind (S10). A node that advertises a loopback address still dials members' public addresses: that is how a signer with the default address votes. | `peer_cannot_direct_a_dial_to_a_kind_of_network_that_the_configuration_does_not_name` |

The tests of 1 to 5, 11, 15 and 16 fail on the earlier code. `staleness.md` and `link-limits.md` have the options for 11 and 14 to 16.

## Open

| | Severity | Finding |
|---|---|---|
| 14 | Low | Members and up to 512 other staked keys can still fill the frame budget with partial frames after `Hello`; see `link-limits.md`. |
| 16 | Low | A peer can make a node on a private network start a TLS handshake with any host there. `docs/security.md` says so. |

## Checkers that were changed after they failed

| Change | As strict as before? | Now |
|---|---|---|
| 1ecb147, P3: a Sign before the loss of quorum shows that its parent was certified | No. One Sign of a malicious key at a great height disabled the check. | Only honest keys count. A test covers both cases; the change had only a seed. |
| 1ecb147, the simulator corrupts at most two headers a second | It changes the faults, not a check. Other fields are corrupted as before. | Unchanged. |
| 50650b7, `signing_history` skips a recovering signer | Stricter for a kept guard, and the height is still compared across a recovery. But one replaced guard excused any number of recoveries. | One recovery per replacement, with a mutation test. |
| 50650b7, `processes` accepts SIGKILL near a planned kill | Nearly. It also applied to the supervisor's own kills, which need no exception. | Only external faults. |
| 7bb3fb1, `handoff-reorg` releases four forks 105 s apart, not three 130 s apart | Yes. The old schedule missed the scenario's own evidence, a release within 10 s of a handoff, and no promise. Every limit is the same, the late registrations still race the third fork, and there is one more reorg. | Unchanged. |
| f9cb2b6, `split-votes` starts the vote lag at 335 s, not 320 s | No, and the old file was not wrong. A deposit of the block-lag window that meets its 15 s bound is credited by 315 s, so one that met the vote lag had already failed. The change only cut 15 s from the vote lag and its window. | The old timing is restored. |
| c3dc8e7, the simulator's restored node has 32 outbound peers, not 3 | Yes, in its assertions and timeouts. With 3 of 5 peers, whether it had a link to the attacker depended on the seed, and that link is the test's premise. It now has 4 honest peers after the heal, not 2 or 3. | Unchanged. `deep-fork-small` recovers a restored node on processes. |
| 26abfd2, decoding a frame may take 128 KiB beyond 4 times its size, not 64 KiB (the history has only the new value) | No. The old limit was wrong for a full frame, since 64 `Answer`s take 1.7 KiB each. But the new one also applied to single messages with false lengths. | 2 KiB per message, and 64 KiB for a single one. |

## Design

No source file exceeds 520 lines, and every rule that code or docs cite exists. `NodeHooks` is the only way to wrap the engine, and `pawl node` passes `NoHooks`.

| Finding | Outcome |
|---|---|
| The simulator and the test network had the same enum of honest and malicious nodes. | One `Participant` in `pawl-adversary`. |
| The simulator's frame filter, `Simulation::get_config` and `get_unix_time_ms` had no caller. | Removed. |
| Six dependencies were unused, and three were needed only by tests and examples. | Removed or moved. |
| `wanted_signers`, and an unnamed limit of 64 headers. | Renamed and named. |
| The voter, the malicious proposer, the fuzz target and the history example each filled in a `Checkpoint`. | `HeightContext::create_checkpoint`, except in the example, which has the ledger's `Execution` type. |
| The docs did not say where `.ci/run` finds the public test vectors. | `docs/testing.md` does. |
| An in-memory `GuardStore` of ten lines is repeated in several tests, the fuzz target and the benchmark. | Kept: in `pawl-signer` it would put a guard that is not durable within reach of the node. |
| `Bls::is_valid_key`, `Bls::is_valid_signature` and `Conflict::find_double_signers` are called only by tests. | Kept: integration tests need them to be public. |
