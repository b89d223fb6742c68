# A stale node hid an earlier retry

Found by an independent tester (a model). One node refused a retry and failed the lookup of earlier retries. A partitioned node that still had its lease answered 1004, so the caller used another nonce and paid twice.

**Cause.** The lookup took any node's 1004, although that holds only as of the node's checkpoint.

**Fix.** The lookup goes to the refusing node, and [later to all](retry-lookup-asks-every-node.md). If a final transaction has the nonce, a 1004 counts only with a `checkpoint_height` at which the account has used that nonce. That also covers a load balancer.

**Cost.** One `pawl_getAccount` for a refused retry.

**Test.** `stale_absence_hides_no_earlier_retry`.
