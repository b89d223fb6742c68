# A clock that is over a week behind accepts expired trust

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

## After the clock is corrected, a fix is possible

An independent tester (a model) found that a node keeps the error of its start until it restarts, because rule U6 reads the wall clock once. Clients read it at each check.
In `open_defect_trust_expires_after_a_clock_that_was_behind_is_corrected`, a node with a corrected clock is isolated for 45 s at a trusting period of 20 s, and then accepts 65 certificates. One that started with a correct clock accepts none. It was not run on real processes.

The fix is that `set_time` in `crates/gadget/engine/src/engine.rs` uses the later of that time and the present wall clock. It has not been attempted. A false step ahead would then stop a signer while it lasts, which [the present rule avoids](trust-expiry.md#expiry), and the simulator injects such steps.
