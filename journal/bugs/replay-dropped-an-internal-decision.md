# A replay dropped `resolve KEY internal` (N141)

**Found by** an independent tester (a model), in the journal of commands before its release. After a restore, the exchange's own coins were a valid credit again.

**Cause.** The command is refused for an undisputed credit, and the replay applied that check. The restored state lacked the dispute, or a later role made the transfer a credit.

**Fix.** A replay stores the review `internal` whenever the credit exists, since the command was confirmed only for a held or disputed transfer. It costs nothing.

**Test.** `credit_that_was_resolved_as_internal_stays_invalid_after_a_restore`.
