# Seed 3055286: committee rotation prevented defense

**Symptom.** `Stall` and P6 with every node at tip 112. The tip and the checkpoints did advance. A `dilute` miner with 70% of the hash rate
displaced the honest blocks, and no checkpoint named a required block in the 410 s of the healed phase.

**Cause.** Under rule I2, age ran backward on a signer without links to a quorum, and a signer without a seat keeps no such links.
With 7 seats, 24 stakers and `term_length` 2, most members were newly elected and lacked the evidence of rule I3.
A new required block received at most 3 of the 5 prepare votes of a quorum. The sliced mempool recovery was not involved.

**Fix.** The condition on links applies only to members (`Voter::apply_rules`). The seed is in `REGRESSION_SEEDS`.

**Cost.** A partitioned non-member can now collect false evidence and log the warning about defense.
That evidence counts only if the signer is elected before it expires, and a defense window still needs a quorum.
