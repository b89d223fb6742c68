# Second audit: the changes since commit 0e34cfe

The changes were read against `docs/protocol.md` and promises P1 to P6, assuming at most 99 malicious seats, any hash power and malicious peers.
No way to break P1 to P5 was found. Not read: the new tests that replace no old one, the benchmarks and the new malicious miners.

## Fixed

Each named test failed before its fix.

| | Severity | Finding | Fix | Test |
|---|---|---|---|---|
| 1 | High | One member could grow a signer's memory without limit within a height. Four Sign votes for one checkpoint, with different signatures, filled its list (A15). Later votes then skipped the check for a second checkpoint, and each took an entry of the instance. | A second checkpoint excludes the member even if the vote is not kept. | `second_checkpoint_excludes_a_member_whose_sign_votes_are_at_the_limit` |
| 2 | High | Links that used their bursts in turn were each charged for fewer competing links than they had (S9). Four links got 42.8 s of estimated work in 42 s, against a quota of half. The excess raised the shared debt without limit, and a new link inherits that debt, so no new peer could sync from the node, even long after the attack. | A peer counts as busy for 30 s, and the shared debt is capped. A new link waits for at most 4 s. | `links_that_take_turns_get_half_of_the_time_and_delay_a_new_link_by_4_s_at_most` |
| 3 | Medium | An acknowledged transfer that waited 7,200 pivot blocks in the overflow table left the client queue (L15). Once it had returned to the mempool, a restart lost it, unless a peer held it. | It stays in the client queue while the overflow table has it. | `client_transfers_that_return_from_an_hour_in_the_overflow_table_survive_a_restart` |
| 4 | Low | R2 gave 4 s for an interval that is 6 s. R5 said that a node which reaches 100 seats knows that it is current, although they can withhold certificates. | The rules are corrected. | |
| 9 | Low | The runner's check that every transfer was accepted also counted the pool's double spends, so 100 or 200 unanswered transfers could go unnoticed. | It counts only the trace's. | None with a pool |

## Open

None of these reverts or loses anything. `docs/security.md` states the first two.

| | Finding | Why it stays |
|---|---|---|
| 5 | For 10 minutes after an unproven claim (R4), a node that really falls behind gives empty pages until certificates arrive. A true claim also starts that period if relayed certificates close the gap, and not one response. | If a claim counted as proven once the chain reached it, a member could claim three more heights forever. |
| 6 | Inbound peers that are not members count in condition 3 of R5. During a stall, silent ones can make a non-member refuse empty pages, and responsive ones can hide a partition. | A bootstrap node has few other peers. The rule never applies within 4 s of a checkpoint. |
| 7 | `/ready` answers 200 on a partitioned node, which answers 1001 to a poll. | A false positive of R5 would take every node out of a load balancer at once. |
| 8 | The RPC budget closes the connection that holds the most. If 1,024 connections each hold 128 KiB, that is an honest client with a larger page. | The RPC has no authentication, and such a client can already take every connection. |
| 10 | Under `rebalance`, a signer without an eligible block runs no round timer, so I8 applies up to a delay late. With 99 abstaining seats the p99 is 4.69 delays and the maximum 5.04. | The target is a p99 of 5. A running timer could make a healed partition trigger I8; see `inclusion-rule.md`. |

## Read without a finding

| Change | Why it holds |
|---|---|
| No sync before Prepare for old blocks (A6) | A block is written when it gets its arrival index, its past has lower ones, and a discarded block that returns gets a new one. A start syncs before it sets the bound. |
| Verification against the own signature | It is the usual equation raised to the own secret. Only signatures that the guard has just made are remembered. |
| Grouped sums and bisection (A9) | A sum is still checked in its subgroup before use. A share that is no point makes the sum fail, and bisection then reads the single shares. |
| Retention and the overdue test (I3, I4, I8, I9) | They change which requirement opens and what miners reference. No validity rule and no execution result depends on them. |
| Trusted checkpoint (C13), old conflicts (C11) | Single and batched certificates both pass the hash check. A short response lowers the next request's count, so that loop ends. |
| Pinned `chain_id` (L1) | The id covers the registrations, and the error for a mismatch does not print the file's id. |

## Changed tests

| Test | Verdict |
|---|---|
| `frame_memory`, `split-votes`, the simulator's heal timeout | Stricter. |
| Five mempool tests | They asserted the capacities and results of the replaced admission rule. Each asserts an exact value of the new one. |
| The DAG's property test | It follows the new I3. Its reference model takes the retained blocks from the DAG and checks only their bounds; `tests/retention.rs` checks which are retained. |
| The simulator's malicious signer is honest in terms whose budget excludes it | The old one exceeded 99 seats. A new check fails a run in which that happens. |
| `create_pair` in the link tests answers first | Needed for S1, and a new test covers the link before the answer. |
| The scenario runner waits longer before a run starts | No bound changes, but the exchange of address records now precedes the measured time. |
| Non-signers run at a lower priority above 16 nodes per core | It favors signers, the exchange and the adversary over honest relays and miners. A figure from such a run must say so, and is not comparable with one from commit 0e34cfe without that remark. |
| The `rebalance` test's limit went from 4.0 to 4.6 delays after it measured 4.46 | Looser, and fitted to the result, but stricter than the target: a maximum of 4.6 against a p99 of 5. The 4.0 came from a wrong estimate, not from a promise. The failure did show a weakness, which is documented and not fixed (finding 10). Only the case without malicious seats detects a missing carry. One seed with one delay of deposits does not show the target; the runs of 3,600 s do, and their maximum exceeds this limit. |
| A `Full` message is added to the fuzz samples (020ac2d) | As strict. The test depended on a seeded run producing that message. The limits and the assertion of 12 message types are unchanged, and the added message passes through the same checks. |
| A run fails unless every transfer was accepted (c61247d) | Stricter. It does not fail a correct run: validation ends the traffic a delay before the run, and after a power loss host 0 recounts its history and submits only what that lacks. |
| The healed phase's timeout under a censor is no longer divided by the honest blocks per delay | Never longer than before. The old divisor hid the defect that I9 fixes. The remaining time of 10 honest blocks is statistical: it holds fewer than three in 0.3% of runs, before the constant part is added. |
| `FaultBound` | A new way to fail. Restricting the malicious signer is justified, since it exceeded the 99 seats that every promise assumes. The check sees forged votes, not forged proposals; one condition suppresses both. |
| The P3 checker dates a certificate of malicious keys by its Sign signatures (773902e) | The old checker was wrong, and the new one is as strict. In seeds 107018 (heights 132 to 136), 158292 (59 and 60) and 175034 (19 and 20), one key with more than two thirds of the seats signed each height before `quorum_lost`, and honest nodes reported it afterwards. Height 20 has the same timestamp as the loss, and precedes it in the history. The new rule admits heights only up to a certificate whose signers had all signed by the loss, with no additional height in flight, and P2 still checks that certificate's seats. |

## Rolling upgrade

The binary of commit 0e34cfe created and ran six nodes, four of them signers, with a delay of 3 s and terms of 20 checkpoints. Under 100 transfers a second from the old load generator,
one node every 8 s was restarted with the new binary on its old config, keystore, guard and data directory, three of them after SIGKILL. Every node was `advancing` and every signer `active` 8 s after each step.
All 7,500 transfers became final, in the same order on all six nodes. With one node then paused and three signers killed, the other two reported no partition.
