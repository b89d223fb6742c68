# The loss of the only copy of a required block halts finality

The simulator found it (seed 9079066), and was then changed to keep a copy. It is still open.

Every honest signer makes a required block durable before its Prepare (rule A12). The block is therefore lost only with the disks of all honest members of a quorum, such as one signer with 201 seats, before any peer has fetched it. The same loss just after a checkpoint would take final blocks with it.

Every later checkpoint needs that block (rule I5). Resuming takes a new rule by which a quorum withdraws a requirement. The remedy is a recovery under a new chain id.

**A prototype** let a signer that lacks the required block propose and prepare a checkpoint without a requirement. It ran in two variants: at once, and after three round changes.

- With both, finality resumed in the test below.
- With both, the 27 tests of the simulator's `attacks`, `defense` and `defense_evasion` passed, and no signer accepted a withdrawal.
- The first variant passed seeds 0 to 149. Signers accepted a withdrawal in seeds 3 and 112, which were not examined.

Within a term, a censor cannot obtain a withdrawal by delaying the block: the two quorums share an honest signer, which holds it. That argument fails at a handoff, since the new committee need not hold the block. No test aims at that case.

The prototype was removed although no run failed. Its checkpoints break rule I5, so it needs a new protocol version, a rule for handoffs and a review.

`open_defect_finality_resumes_after_the_loss_of_the_only_copy_of_a_required_block` in `crates/lab/simulator/tests/lost_required_block.rs` shows it.
