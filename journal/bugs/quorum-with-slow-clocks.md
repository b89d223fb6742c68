# A quorum with clocks a week behind makes the chain look expired

The simulator found it (seeds 1480425 and 1510870), and its clock steps were then bounded by the trusting period.

A node with a correct clock receives valid certificates whose time is older than the trusting period. A committee whose stake has been released, and which extends an old history, sends exactly the same. Fresh messages prove nothing, since that committee has the keys. A rule that follows the first therefore follows the second, so stopping is the only safe result.

The signers cannot prevent it either. If they refused to sign, the newest time would age just the same. If they took the time from the other members, less than a third of the seats could move it ahead, and release locked stake early.

What was wrong is the message, which named only an old node or a pause, and advised a `trusted_checkpoint` that expires at once. It now names the clocks. `expiry_names_the_clocks_and_a_node_resumes_once_the_signers_have_corrected_theirs` in `crates/node/engine/tests/engine/trust.rs` checks that and the documented recovery. The simulator keeps its bound, because the recovery needs an operator.
