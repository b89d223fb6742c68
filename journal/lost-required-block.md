# The loss of the only copy of a required block halts finality

The simulator found it (seed 9079066), and was then changed to keep a copy. It is still open.

Every honest signer makes a required block durable before its Prepare (rule A12). The block is therefore lost only with the disks of all honest members of a quorum, such as one signer with 201 seats, before any peer has fetched it. The same loss just after a checkpoint would take final blocks with it.

Every later checkpoint needs that block (rule I5). Resuming takes a new rule by which a quorum withdraws a requirement. A censor could use such a rule by delaying the required block, and it changes what is certified, so it was not built. The remedy is a recovery under a new chain id.

`open_defect_finality_resumes_after_the_loss_of_the_only_copy_of_a_required_block` in `crates/lab/simulator/tests/lost_required_block.rs` shows it.
