# The wallet trusts its nodes

> Replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md).

Found by an independent tester (a model), and open. A node that falsely answers `final` makes a command exit 0 without a payment. One that forwards a transaction and answers with a refusal makes the documented repetition pay twice.

**Cause.** The wallet has no trusted committee record, so it can verify no answer.

**Why it is open.** No fix was built. A second node's agreement does not help with one URL, and would end failover with two. A proof needs a record as a new required input, and stake transactions have no receipt to prove. A refusal has no proof at all, although a repetition with the same nonce is always safe.

**Test.** `open_defect_payment_that_one_node_falsely_reports_as_final_does_not_succeed`.
