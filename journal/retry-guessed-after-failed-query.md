# A failed query in a retry led to a second payment

Found by an independent tester (a model), in the [fix for repeated retries](repeated-retry-paid-twice.md). The recovery guide's loop paid a withdrawal, and its second run lost the node. Every later run advised `pawl wallet track`, which denied any effect of the hashes that the caller had, so the caller used another nonce. The same happened without an outage if the later run was on another machine, or used release 0.3.0.

**Cause.** A retry took a failed `pawl_getRecovery` for a chain without a recovery, and logged a second salt. It also took every failed `pawl_getTransaction` for an absence. On a recovered chain it signed with a salt that another machine, or release 0.3.0, could not compute.

**Fix.** An unanswered query ends the retry with `may still take effect`, before it logs anything. So does a failure to log its random salt. After a refusal, only error 1004 or the status `failed` proves that an earlier retry had no effect. A retry no longer reuses a first attempt's salt on a later chain: it signs there without a salt, as 0.3.0 does.

**Cost.** One unanswered query ends a `--nonce` command. A refused one stays undecided on a node that is pruned, is not current or lacks a recovery's history. `--nonce` needs a node with `pawl_getRecovery`, so of release 0.3.0 or later.

**Limits.** Such a node's answer does not stop a retry before it sends, because `--nonce` could then never use a pruned node. If that node lags, or two machines both sign before either sends, equal payments with one memo can both exit 0, as in 0.3.0. After a recovery that now includes machines with salts. Release 0.3.0 still cannot find a retry with the fixed salt on a chain that was never recovered, and counts a logged fixed salt as another command.

**Tests.** `retry_is_undecided_if_a_query_fails`, `retries_after_a_recovery_are_one_transaction_on_every_machine`.
