# A signer did not repeat refused evidence (K89, open in part)

**Found by** reading. The test shows one way: a block has evidence that is too large for the mempool. The node refuses the signer's evidence, since the latest state has forfeited the stake. A fork displaces that block, and neither report returns.

**Cause.** A signer treated its submission as the outcome. The invariant is that it holds an action until the *final* state shows its effect, as it did for `resume_stake`.

**Fix.** It keeps one valid report per key, and submits it on the timer of `resume_stake`, every 5 s, until the final stake is forfeited or released. That is the same on both kinds of chain.

**Cost.** One account signature and one check for a duplicate per report and 5 s, for about a confirmation delay. A pending or mined report costs no pairing. A restart loses a report that the node has not admitted.

**Test.** `signer_repeats_evidence_that_its_node_has_refused`.

## Open: evidence against a released stake stays `pending`

By rule L11 that transaction takes effect if the key is locked again, at any later time, and anyone can have kept a copy. `failed` is permanent (RPC-10), so it would be a wrong answer then.
Only a rule of execution can end it, such as skipping evidence from before the record's first term. That needs another protocol version. Test: `open_defect_evidence_against_a_released_stake_gets_an_outcome`.
