# A failed query in a retry led to a second payment

Found by an independent tester (a model), in the [fix for repeated retries](repeated-retry-paid-twice.md). The recovery guide's loop paid a withdrawal, and its second run lost the node. Every later run advised `pawl wallet track`, which denied any effect of the hashes that the caller had, so the caller used another nonce. The same happened without an outage if the later run was on another machine, or used release 0.3.0.

**Cause.** A retry took a failed `pawl_getRecovery` for a chain without a recovery, and logged a second salt. It also took every failed `pawl_getTransaction` for an absence. Another machine could not compute its salt after a recovery, and release 0.3.0 did not know its fixed salt.

**Fix.** An unanswered query ends the retry with `may still take effect`, before it logs anything. So does a failure to log its random salt. After a refusal, only error 1004 or the status `failed` proves that an earlier retry had no effect. The fixed salt and the reuse of a salt on a later chain are removed: these retries sign without a salt, as 0.3.0 does. A first version kept the fixed salt on chains without a recovery, where 0.3.0 still could not find it.

**Cost.** One unanswered query ends a `--nonce` command. A refused one stays undecided on a node that is pruned, is not current or lacks a recovery's history. `--nonce` needs a node with `pawl_getRecovery`, so of release 0.3.0 or later.

**Limits.** Unsalted retries of equal payments with one memo on two machines both exit 0, as in 0.3.0, also one after the other: their input equals that of one payment's repeated retry. Only its own machine can find a retry with a random salt, so elsewhere the caller needs its hash.

**Tests.** `retry_is_undecided_if_a_query_fails`, `retries_after_a_recovery_are_one_transaction_on_every_machine`, `retry_without_a_salt_signs_the_transaction_of_release_0_3_0`, `open_defect_consecutive_retries_on_two_machines_without_salts_have_one_success`.
