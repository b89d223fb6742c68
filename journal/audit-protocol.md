# Audit of the protocol code

The code was read against `docs/protocol.md` by a model that wrote none of it, assuming at most 99 malicious seats and any hash power.
No way to break P1 to P5 was found. Findings 1, 2 and 5 break P6.

Read: `pawl-signer`; the verification in `pawl-certificate`; the voter, election, sortition and certificate chain; the DAG's rules; the ledger's execution, admission
and recovery; the engine's dispatch, finalizer, signing, handshake and fetches. Not read: the DAG's caches and storage, the ledger's queries, the
engine's offers, discovery and address directory, and most of its fetch schedule.

## Fixed

Each has a test. Those of 1 to 3 failed before the fix; for 5, `inclusion-rule.md` has the figures without it.

| | Severity | Finding | Fix | Test |
|---|---|---|---|---|
| 1 | Critical | Three seats could stop finality for good. The keys `k` and `-k` both have a valid proof of possession. An invalid share of a third key made the bisection (A9) accept their participation shares one at a time. The sum is the identity, which F4 refuses, so every member excluded the honest proposer for the rest of the term. This worked on each proposer in turn, and a term does not end without a quorum. | A proposer verifies its aggregate and omits an invalid one (A16). | `shares_whose_keys_cancel_do_not_invalidate_an_honest_proposal` |
| 2 | High | Any peer could occupy a node's only engine thread. A valid `lock_stake` of an unfunded account cost two pairings before it was refused, and the peer kept its link. One frame holds 4,096 of them, and can be sent again. | BLS proofs are verified last (L14), and none after a peer's first invalid transaction in a message. | `tests/ledger/pairing_cost.rs` |
| 3 | Medium | Four blocks of 13,000 transfers after a nonce gap, from an unfunded key, made each later empty block cost every node 65,541 written rows and 120 ms (test profile, in memory), until they expired after 7,200 blocks. | A tip reads each sender's lowest row, and skips at most 256 senders (L15); see `mempool-eviction.md`. | `tests/ledger/overflow_cost.rs` |
| 4 | Medium | The exclusion of A9 ended only with the term or a restart, so any way to make an honest member look faulty was a permanent stall, as 1 was. | An exclusion expires after 10 minutes (A9). | `exclusion_expires_within_one_height` |
| 5 | High | A balancing miner paused finality; see below. | Failed rounds open a requirement (I8). | `every_deposit_becomes_final_under_a_balancing_miner` |
| 6 | Medium | A conflicting certificate of any age halted a node durably, so a quorum of a retired committee's keys could halt every node. | One that is older than `evidence_terms` is logged and ignored (C11); see `trusted-checkpoint.md`. | `conflict_halts_a_node_only_while_the_stake_of_its_term_is_locked` |
| 8 | Low | `pawl node` did not verify the proofs of possession in its genesis. A rogue key in an edited, unchecked file could forge certificates. | It verifies them once per data directory, unless `chain_id` is pinned (L1). | `genesis_with_an_invalid_registration_is_refused_with_or_without_a_chain_id` |
| 12 | Low | An import over a recovered guard accepted an export at its last Sign-only height, which may lack later votes of that height. | The export must be past that height (G9). | `import_over_a_recovered_guard_must_pass_its_sign_only_heights` |
| 10 | Low | A member whose first Sign vote at a height had an invalid signature was excluded at its second, but left no evidence for A15. | A signer keeps four distinct votes, and submits the first valid pair. It verifies none during the round. | `invalid_sign_votes_hide_no_evidence_and_cause_a_bounded_amount` |
| 11 | Low | Hints that a member is ahead shared a quota of 4 per second with other hints (A14), which malicious senders could use up. | Each member has its own quota. The engine fetches from one peer at a time anyway. | `false_hints_of_a_third_suppress_no_hint_of_another_member` |
| 7 | Medium | An account with one unit could keep the mempool full of transfers of 0, so that deposits were refused. | Admission, eviction and mining follow a rank (L14, L16); see `mempool-eviction.md`. | `flood_neither_refuses_nor_evicts_the_transfers_of_a_funded_sender` |
| 9 | Low | Unfunded transfers cost their Ed25519 check before they were refused, and a batch with one invalid signature was checked singly to its end. | The state is checked first (L14), and nothing after a peer's first invalid transaction is verified. | `refusals_that_read_the_state_come_before_the_signature_check` |

The simulator and the model checker could not find 1: it needs keys that are algebraically related.

## Open

| | Severity | Finding |
|---|---|---|
| 7 | Medium | There are no fees, and the difficulty is constant. A miner can add receipts and accounts with transfers of 0 from unfunded keys, up to L18 per epoch. Blocks are limited only by the difficulty. From reading. The part about the mempool is fixed. |

### The balancing miner

The miner extends forks A and B by one block each per network delay, and sends A's block to one group of signers and B's to the other. Each group always sees
its own fork one block ahead. Both have eligible blocks, so I6 does not apply, and honest miners merge the other fork, so nothing is overdue. If the 99 malicious seats
abstain, one honest seat is enough as the second group.

Two DAGs with a delay of 1 s and 2 blocks/s showed it: after 3,600 s each had 0 s of pivot time on the other's fork, and the first neither selected nor accepted a requirement.
The experiment had exact timing and no voters. With a delay of 100 ms the miner needs 20 blocks/s. Every lapse counts toward the delay for good (T1).

| Option | Why it was not built |
|---|---|
| Prepare a block that has been stored for `D` and has Prepare votes of 100 seats | P3 would rest on one honest signer's pivot time instead of 102 seats', and three groups still stall. |
| After many failed rounds, accept a requirement for any child of the checkpoint that is older than `D` | It ends the stall, but a malicious proposer could then displace the whole unfinalized chain, which I4 forbids. Rule I8 adds a score test to this option. |

## What blst leaves to its caller

| Duty | Where |
|---|---|
| Keys in the subgroup, not the identity | `parse_key`, before the cache |
| Signatures in the subgroup, not the identity | `parse_signature`. Shares are only decompressed, and their sum is checked. |
| A proof of possession before aggregation | L1, L2 and L4 |
| No empty list of keys or signatures | `sum_keys`, `aggregate_signatures`, `verify_batch` |
| Batch weights that a forger cannot choose | 128 bits, derived from all inputs |
| A sum of keys that is the identity | blst refuses it, so valid shares can have an invalid sum: finding 1 |
