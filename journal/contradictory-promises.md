# The documents contradicted each other in 14 places

A review of the documents by a model found them. In each case the stronger promise stands. Where the product breaks it, that is a defect, and no condition of the promise.
An independent tester (a model) checked all 14 against the README, the docs and the changelog at 3770cbb, and found only three passages that did not call a breach a known issue, which they now do: a slow clock in docs/protocol.md, and a displaced branch and an outbidding censor in docs/bitcoin.md.

| Promise that stands | Result |
|---|---|
| P6 needs no absence of floods, and no timely honest blocks. | Fixed for [a censor that uses up the limit on references](bugs/unreferenceable-honest-blocks.md), and for [`skip` with a lag of 30 s](bugs/lagging-miner-under-skip.md). Defects: a flood that fills every honest block, or nine in ten under such a censor, and honest blocks that take over three quarters of the delay. |
| No promise of safety depends on wall clocks. | Expiry reads the clock, as a further check against committees that exceed the bound of P1. [Defect](bugs/trust-with-a-slow-clock.md) with a clock that is over a week behind. |
| Finality resumes by itself when 201 seats return. | Defect after a pause of over 7 days: `open_defect_finality_resumes_after_a_pause_that_exceeds_the_trusting_period`. |
| No answer is more than 5 s stale. | Defect for a node whose only members and bootstrap peers are faulty: `open_defect_false_lease_of_one_member_does_not_make_an_isolated_node_current`. Also [if its only honest peer lacks the old handoffs](bugs/false-lease-beside-a-snapshot-peer.md). |
| An acknowledged transaction is kept until it is final. | [Fixed](bugs/acknowledged-transaction-lost-in-a-crash.md) for a crash beside Litecoin. [Fixed](bugs/acknowledged-transaction-expired.md) in rule L15. [Fixed](bugs/acknowledged-resume-unknown.md) for a `resume_stake`. Defects: the limits of rule B20. |
| The enforcing node never leaves the certified chain. | [Fixed](bugs/reconnecting-peer-ends-enforcement.md) for a foreign peer that kept it away. [Defect](bugs/reindexed-node-on-a-displaced-branch.md) after `-reindex` or a crash. |
| A certificate that fails R1 causes `conflict`. | Text. The code does that; rule C7 and three descriptions of the state were wrong. |
| A transaction of a halted chain that gets 1004 has no effect. | Text. The meaning follows from the chain that it was signed for, and the table of errors now says so. Defect for the stake transactions of a chain that release 0.2.0 recovered. |
| Nodes cannot mislead `pawl deposits`. | Defect, by reading: nodes can understate the delay of a version 1 chain, so that a recovery with a shorter delay is accepted. |
| No search among seeds gives 20% of the stake 100 seats. | Defect for tables with over 300 equal keys: 2⁴³ draws with 600, and 2³² with 1,000 (calculated). |
| Peers without stake cannot stop a signer or a sync. | [Fixed](bugs/links-below-the-eviction-limit.md) for a hard limit below 4,096 open files, and [in part](bugs/dial-flood-evicts-miner.md) for a flood of dials. Defects: `open_defect_miner_is_fetched_under_1000_dials_a_second_from_distinct_sources`, other floods, and a peer that delivers slowly on a busy chain. |
| Damage after a power loss is an error. | [Fixed](bugs/damage-to-the-last-synced-write.md). |
| `/ready` and the alerts are quiet on a healthy chain. | [Fixed](bugs/alerts-on-healthy-networks.md). |
| State roots, the check of small-order senders, F21 and V9 apply to all later versions. | Text. The code does that. |

These four have no fix:

- **A long pause.** A node cannot tell it from a week of isolation in which the others have replaced the committee. Resuming in one case means trusting retired keys in the other, so a safe fix for every node is impossible.
- **A false lease.** [Signed leases](leases.md) would fix it, and need a second aggregation protocol.
- **The delay of version 1.** The chain id is the hash of the genesis, so the service could verify the delay from the genesis. It has no test, because the mock chain of version 1 has no delay to understate.
- **Seed search.** A threshold signature would remove the choice, and needs a key generation per term. A search of that size does not fit in a test.

## The contradictions of release 0.4.0

A later review by a model found 18 more. A model that settled them compared each with the manual and, where named, the code; another checked the changed sentences.

| Statement that stands | Result |
|---|---|
| P6 has no condition on the speed of honest blocks. | Defect K51. Outbidding beside Litecoin is the limit K28. |
| No answer is more than 5 s stale. | [Fixed](quorum-leases.md) within the fault bound. |
| An acknowledged or displaced transaction is submitted until final state decides it. | What remains of K35 is a known issue. |
| pawl submits the conflict that it acknowledged last. | Rule O4 has the exception: the node has refused that one. Defect K109. |
| A node that is not current accepts transactions. | Text: that holds on the built-in chain. Beside Litecoin an acknowledgement needs the node's validation. |
| Delete no row of `pawl_credits`. | Text: except the edited row that `reconcile` names. |
| No deposit is skipped. | N23 is fixed. An index that the lookahead never reaches is the limit K2, and a joined row is K5. |
| A second label is a conflict. | Text. The API answers 409. |
| The TypeScript verifier has the arguments of `pawl verify`. | Text: it reads no bundle. |
| Stake stays locked for 14 days after its last seat. | Text: on the built-in chain. Beside Litecoin it is the limit K44. |
| Finality pauses until enough guards are back. | Text, in both places. |
| Wallet status 0 decides a payment. | Text: with the default `--wait`. |
| Templates have the signal while the node has a lease. | Text, as rule B28 says. |
| Memory does not grow with uptime. | Defects K39 and K78. |
| Peers without stake cannot take every link. | The limit K73, and defect K74. |
| A node that serves miners starts from an expired genesis. | Text. |
| `cohort_count` must divide `seat_count` only before version 3. | Text, as `parameter_check.rs` has it. |
| The target of `signer-faults` is 4.5 s. | Text: 10 s is where the scenario fails. |
