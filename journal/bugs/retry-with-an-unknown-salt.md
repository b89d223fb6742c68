# Only its own machine could find a retry

> Replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md).

Found by reading. After two equal commands with one nonce, a retry has a random salt. If its output was lost, a later retry on another machine advised `pawl wallet track`, which denied any effect of the hashes that the caller had.

**Fix.** A refused retry whose nonce is final scans the recipient's final transfers with `pawl_findDeposits`, for one with its sender, amount, memo and nonce. It names that hash with `cannot tell`, and keeps the text of release 0.3.0 after it.

**Rejected.** With a salt that every machine can compute, two machines in this state would both exit 0 for one payment. Sending a logged first attempt again could pay one that was reported as refused. An index by nonce costs a row per transfer on every node.

**Cost and limit.** The scan delays a refused retry by up to 5 s, and misses what it has not reached by then. It finds no stake transaction, since those have no receipt, and nothing on a halted chain. The 5 s limit was [later removed](only-final-state-excludes-a-retry.md).

**Test.** `retry_names_a_final_retry_whose_salt_only_another_machine_has`.
