# One lying node decided a payment's outcome

> Replaced by [A withdrawal is a key and a nonce](withdrawal-keys.md).

Found by an independent tester (a model), and first [left open](bugs/wallet-trusts-its-nodes.md). With a lying and an honest node listed, an unpaid withdrawal exited 0, and a paid one was reported as refused and paid again.

**Cause.** The first answer decided.

**Fix.** Before it reports `final`, `failed` or a refusal, the wallet asks the other listed nodes, and a contradiction leaves the outcome undecided. A refused transaction that another node has counts as accepted; a first version exited 1 there, before the payment was final. It requires no agreement, so failover remains. An honest node that is behind agrees or loses its lease within 5 s. A current node of another chain contradicts `final` and `failed`, or a liar could exclude the others by naming another chain first. [That rule](bugs/node-of-another-chain-blocked-payments.md) and [the one on acceptance](bugs/relayed-copy-counted-as-accepted.md) were later undone.

**Cost.** With several nodes: two more calls to each, 2 s if one hangs, up to 6 s if one was just partitioned, and 0.5 s for a refusal. Any listed node can make an outcome undecided.

**Limits.** Without an honest node that answers, no fix is possible: all input, the chain id included, comes from the liar, which can replay the answers of a history with the other outcome. A proof would need a trusted record as a new required argument. A node that refuses a transaction and sends it later looks like an honest one until then. `--wait=mined` and `--wait=accepted` take one node's word.

**Tests.** `outcome_that_another_node_contradicts_is_undecided`, `open_defect_payment_that_one_node_falsely_reports_as_final_does_not_succeed`.
