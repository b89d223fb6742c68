# A clock that is over a week behind accepts expired trust

> Partly replaced by [Which limits of guards and clocks are inherent](../inherent-limits-of-guards-and-clocks.md).

A review of the documents by a model found it. It is open. Trust lasts 7 days by the local clock, and stake stays locked for 14. With a clock that is over 7 days behind, a node or client therefore trusts keys whose stake is free.

## While the clock is wrong, no fix is possible

Take a verifier that starts with a record of day 0 and a clock that reads day 1. In one run it is day 1, and the committee is honest. In another it is day 16, and the former members, who are its only peers, sign a history with the times of day 1.
They have the same keys, so they can send whatever an honest committee could, also in answer to a fresh challenge. The verifier's disk, clocks and messages do not distinguish the runs. It must accept the first, so it accepts the second.

| Alternative, not built | Why it is no fix |
|---|---|
| Take the time from peers, certificates or blocks | The forger chooses all that an isolated verifier sees. |
| Store the greatest clock reading | It detects only a step back. A new verifier has none, and a clock that stopped during downtime passes. |
| A longer lock time | It only moves the limit. |
| An authenticated time service | It is another trusted clock, which the operating system can already use. |

The test is `open_defect_trust_expires_on_a_node_whose_clock_is_behind` in `crates/node/engine/tests/engine/trust.rs`.

## After the clock is corrected: fixed in part

An independent tester (a model) found that a node kept the error of its start until it restarted, because rule U6 read the wall clock once. Clients read it at each check.
A node with a corrected clock was isolated for 45 s at a trusting period of 20 s, and then accepted 65 certificates. It was not run on real processes.

**Fix.** Expiry follows a forward step only as far as a certified time, plus the time since the node read it, confirms the step. The wall clock alone would let a false step stop a signer, and certified time alone would let a quorum's clocks move every node's.
The result is never below the start-up reading plus elapsed time, and a step back undoes a step ahead.

**Cost.** If the node and a quorum both step ahead falsely, the node follows while its step lasts, as after a restart. Retained transactions that no client submitted can then expire early.

**Tests.** `trust_expires_after_a_clock_that_was_behind_is_corrected` and `later_certificate_confirms_the_correction_of_a_clock` fail without the fix. `forward_step_of_a_node_or_of_the_quorum_expires_no_history` covers false steps.

**Open.** A node that receives no recent checkpoint cannot distinguish a correction from a false step. Its history expires up to one trusting period after it read its newest checkpoint, and forged checkpoints with old times can extend that.
`open_defect_trust_expires_after_a_clock_correction_that_no_certificate_confirms` shows the late expiry.
