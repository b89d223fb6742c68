# Two more stale answers hid a retry

Found by an independent tester (a model). In both cases the caller used another nonce and paid twice:

- A partitioned node held another machine's retry, refused the next one, and lost its lease before the lookup. Its 1001 counted as an answer.
- The only listed node was partitioned just before the account was funded. It refused a retry for the balance, and its 1004 hid a final one.

**Cause.** The wallet accepted an absence while no final transaction had the nonce. Such an absence describes one node at one time. [Two](stale-lookup-hid-a-retry.md) [earlier](retry-lookup-asks-every-node.md) fixes added rules on which node must answer and for how long, and each left a gap.

**Fix.** Those rules are removed. An absence counts only from a node whose final state has used the nonce, and only as of that checkpoint or a later one. Final state does not change, so the age of that answer does not matter. Everything else is `may still take effect`.

The [scan for an unknown salt](retry-with-an-unknown-salt.md) had the same fault: its 5 s limit, and an error of `pawl_getTransactionContent`, counted as an absence. It now runs until `--timeout`, and both leave the outcome undecided.

**Cost.** A `--nonce` command that is refused for a low balance or a pending conflict stays undecided until a transaction with its nonce is final. The error names the node's reason. A hung listed node delays that error by 20 s instead of 2 s. The scan can read the whole chain: for an independent tester (a model), 1.5 million transfers took over 10 s.

**Limits.** The scan still finds no stake transaction and nothing on a halted chain. `pawl wallet submit` has no key with which to compute the hashes of retries, and looks up none.

**Tests.** `outcome_is_safe_for_every_node_pair_and_decided_with_a_healthy_node` has both node conditions. Its low-balance scenario required a refusal, which is unsafe, and now forbids one. `retry_names_a_final_retry_whose_salt_only_another_machine_has` covers the failed query.
