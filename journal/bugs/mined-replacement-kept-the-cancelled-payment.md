# pawl paid a cancelled payment after acknowledging its mined replacement

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model), in rule B20 before its release. The replacement was mined while pawl was stopped, and `pawl_sendTransaction` then acknowledged it. A shorter branch displaced its block. pawl submitted the original, which became final.

**Cause.** The acknowledgement of a mined transaction neither retained it nor removed its conflicts.

**Fix.** It retains the copy in the unfinalized block as a client's transaction, which removes its conflicts.

**Cost.** That call now syncs the store, and can fail with 1012, or with 1001 if pawl has not read the node's tip within about 1 s.

**Still open.** A block has no copy of an MWEB part, so a conflict only inside MWEB is not removed. Neither is the conflict of a mined replacement that no client sends. Neither case was attempted or has a test of its own.

**Test.** `acknowledgement_of_a_mined_replacement_removes_the_cancelled_payment`.
