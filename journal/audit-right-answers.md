# Audit of right answers

An independent review of the leases, the chain store, the RPC transport, the exchange's tools and every test that changed since 626f18d.
All runs used processes on one 32-core machine with a load average of 25 to 100, and the release binary of 033fda3 unless stated.

## Promises and results

| Promise | Trial | Result |
|---|---|---|
| P1 to P5, exactly once, proofs, cursors | Black-box `full`: 15 faults, 89,389 calls, 28,270 deposits. `crashes --seed 77`: 16 faults, 41,561 calls. | 29 of 29 checks pass in each. |
| No answer is more than 5 s stale | Those runs; 22 calls and 3 routes on a resumed, an old and an empty node, and 5 commands on the last two; restored snapshots | At most 4.4 s, except for defect 2 |
| A node without a lease still answers a transaction | A partition through proxies | Defect 1 |
| An acknowledged transfer survives | 5 kills and 5 failed appends (`RLIMIT_FSIZE`) under 10 wallets | 661 acknowledged, 661 final, no height regressed |
| Damage is reported, not served | Each of a young store's 3 files deleted, truncated and half zeroed | 9 exits that say what to do |
| Data of 626f18d opens whole | 4 nodes killed with unfinalized transfers, then 15 to 17 times each while migrating | 1,180 of 1,180 final and credited |
| Each wallet success is one payment | Lost requests, then retries | Defect 3 |
| No secret in output | 7 RPC URLs in 3 commands and 5 database URLs, with `RUST_LOG=trace` | None leaked |
| Output stops nothing | `deposits` and `wallet` on blocked, closed and full descriptors | Holds |
| Memory is bounded | 15 shapes of a 30 MiB file in `verify`; 500 unfinished WebSocket uploads; 300 clients that never read | 128, 70 and 193 MiB at most |
| Other sites are refused | WebSocket upgrades with 3 origins | HTTP 403 |
| Documented JSON-RPC use is unchanged | 99 cases over HTTP and WebSocket against 626f18d | Only the changelog's differences, and invalid requests. Negative ids and subscriptions in batches now work. |

The first `crashes` run failed its own `fault_evidence` check, and with it `quorum_availability`: its shell exited during a pause, and the kernel sent SIGHUP and SIGCONT to the orphaned
process group, as the nodes' logs show. The run above has the same seed, under `setsid`. Power loss, PostgreSQL and TypeScript were not run.

## Defects, all fixed

| | Defect | Cause and fix | Test |
|---|---|---|---|
| 1 | A refused transaction got no response until the next sync or request, so never on a partitioned node. | The event loop collected results only then. It now does after each turn. The RPC tests' own loop already did, and busy nodes hid it. | `refusal_is_answered_by_a_node_that_has_nothing_to_sync` |
| 2 | Two signers with 120 seats, restored from snapshots and cut off, passed `/ready` and answered 1004 for a final transfer. | They resume after 1 s without answers, and attested from their old guards. Attesting now needs one lease from others, or a quorum at no later height. The cost: signers that restart during a pause may have no lease until it ends. | `signers_that_start_without_a_quorum_issue_no_lease` |
| 3 | Five equal payments whose requests were lost all named nonce 0. All five retries exited 0, and one was paid. | An ambiguous salt log gave one unsalted transaction. Each such retry now has a new salt. | `retries_of_two_equal_payments_with_one_nonce_have_one_success` |
| 4 | `pawl_getUnfinalizedTransfers` scanned the mempool and decoded up to 32,768 mined transactions on the event loop. | An index by recipient, and a worker for the bodies. In a separate microbenchmark the index costs 0.55 µs per transfer, at 50,000 pending. | `search_reads_bodies_only_from_its_snapshot_and_reports_the_states_at_its_end` |
| 5 | A node's error put escape sequences and 30 MB of text on the terminal. | The client bounds the text and replaces control characters. | `error_text_of_a_node_is_bounded_and_has_no_control_characters` |

The tests of defects 1 and 2 fail with their fixes reverted. After all five fixes, a debug build passed `full` again (29 checks, 87,730 calls, at most 4.6 s stale) and 300 fresh simulator seeds.

## Judged and left

- **A null stake and an empty list name no height.** They need a lease like any other answer, so the 5 s bound holds. A height would change the result's type for every client.
- **An outbound `Hello` is verified inline.** That is one pairing per missing link and tick of at least 250 ms, and only for an unknown record.
- **The chain store.** Reading found no loss: files and directory entries are synced before the manifest names them, recovery syncs before it deletes, and the first error ends all writes.
  After a power loss the sync marker may be low, so damage to the log's end in the same incident looks like an old disk.
- **A pong between two fragments closes a WebSocket,** as in 626f18d. The library loses its state there.
- **The two restored signers of defect 2 then halt finality,** in 3 of 3 runs, because both find their guards stale and hold over a third of the seats. docs/signer.md says so. In one run of 626f18d only one noticed.

## Changed tests and checkers

| What | Judgment |
|---|---|
| History checkers | Stricter: a restart explains one omission, where any kill excused all. An unaccepted deposit counts. P3 has no new tolerance. |
| Black-box `stale_answers` | Stricter: 5 s and no lag of heights, for more kinds of answer, during every fault |
| Model check | The new reduction admits more executions, since inputs only accumulate and any proposal is deliverable. It covers four malicious positions instead of three. The bound of two pending requests limits only the new runs. |
| Simulator's fault budget | Follows executed heights, as votes now do. A lost guard counts as faulty for no less time. |
| `UnsyncedVote` exempts a prepare quorum | Rule A6 does too. |
| `claims.rs`, two tests in `partitions.rs` | R4 and R5 changed. The replacements assert the new rules at their boundaries. |
| The client queue's limit of 4,096 | The limit is gone. The test asserts one row per transaction, also across restarts. |
| SQLite store tests | Replaced. A partial batch is covered by the test of power loss; a failed append only by the run above. |
| Scenarios, other simulator, ledger, voter, deposit and TypeScript tests | Names and interfaces, or more assertions |

Protocol version 2 was read at da13223, and not run.

| What | Judgment |
|---|---|
| P2 and P5 checkers, the black-box draw | Follow the new rules I5 and C5. |
| `UnsyncedVote` skips a repeated request | Accepted. It misses only a failed guard save that a replaced disk follows. |
| The censor's limit at a delay of 40 s | Had gone from 80 s to 100 s, and is now 20 s. |
| The P3 checker takes each term's delay from its record | It accepted any delay that the nodes stated. The first term now has the run's own; only the simulator checks that later ones were approved. The excess wait still uses the first delay. |
| Simulated clocks step back by at most 5.8 days, and are corrected for the healed phase | Follows the expiry of trust and rule U2. But safety under larger steps is no longer simulated, although P1 to P5 must not depend on it. |
| The property test that a selected requirement is accepted | Deleted with the old rules. |

## Second review of protocol version 2

Read at 4d61916.

| What | Judgment |
|---|---|
| A simulated block is dated when its turn's frames leave | Right: no other node can start a timer earlier. P3 has no new tolerance. |
| A wait excludes the delay of its checkpoint | Right. The figure changes only after a change of the delay. |
| Consumers skip transfers of the adversary's spender | No deposit uses that account, and a skipped deposit would fail P6. |
| `UnsyncedVote` skips a repeated request | Accepted: it needs the same node, hash and round, and the first request is checked. |
| Backward clock steps of at most 5.8 days | Coverage was lost. A new test steps clocks beyond the trusting period. P1 to P5 hold, but if every signer certifies the chain's first time that way, finality halts at height 1. |
| The black-box checker accepts only version 2 | As strict as before. It cannot check version 1 or an upgrade. |
| `attacks.rs` | Every limit is equal or lower. Censors get deposits for 180 and 300 s, not 240 and 1,080 s. The ignored test of full blocks no longer reaches rule L18. A new test has a 70% censor on version 1, with two restarts. |
| `rare_honest_blocks.rs` sets `min_block_count` to 2 | Weaker. With the defaults, which version 1 cannot change, a 90% `flip` miner censors 3 honest blocks and `preempt` 7; the test allows 2. A new test runs the defaults and allows 15. |
| `handoff-reorg-small` sets `lateness_block_count` to 280 | The expectations are unchanged, and the full-size scenario has the default. Seed 1 passes with either value. |

Of 147 variants of a node config, a genesis, a scenario and two proofs with `trusted_term`, none crashed or was misread.

A release build of e546e10 passed the black-box `full` scenario: 29 checks, 87,973 calls, 28,102 deposits, 15 faults, at most 4.4 s stale. It passed 19 scripts that reproduce earlier defects.
The one with 384 proof readers passed on 4 cores (1.26 checkpoints/s, against 1.33 without readers). On 32 cores it timed out in four of four runs on two builds: starting its Python threads
took 23 s in a timed run. It passes there if the threads wait until all have started.
