# `PawlSignerNotSigning` fired for a healthy new member (N97)

**Found by** an independent tester (a model), beside Litecoin, when the first block of the member's first term took over 5 minutes.

**Cause.** The rule counted all checkpoints since the last signature, also those of terms in which the key had no seat.

**Fix.** The alert does not start within the first two checkpoints of a term, which the new gauge `pawl_term_checkpoints` counts. One that is pending or firing continues, so a handoff hides no dead signer. For a node without the gauge the rule is unchanged.

**Cost.** A signer that fails just before a handoff is reported up to three checkpoints later.

**Test.** Three cases of `node_alerts_fire_only_for_their_faults`.
