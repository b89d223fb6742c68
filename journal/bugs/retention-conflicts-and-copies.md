# Retention kept cancelled payments and unlimited copies

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model), in rule B20 before its release.

**A peer paid a cancelled payment with an MWEB part.** A submission removed a conflict only if both transactions had a known hash, which one with an MWEB part lacks.
It now also removes one that shares an input outside MWEB and differs in the version, inputs or outputs, all of which the node's hash covers.
Tests: `submission_removes_a_conflict_if_either_transaction_has_an_mweb_part`, and `submission_with_an_unchecked_mweb_part_removes_no_transaction` for the opposite error.

**A sweep stayed `pending` after its 150th input was spent.** A status query checked 128 inputs. It now checks 2,500, more than a standard transaction can have.
Test: `retained_sweep_whose_last_input_is_spent_is_not_found`.

**45,000 copies with invalid witnesses occupied a core of a signer.** Each was retained, and compared with all others after each block.
Submissions now add at most 8 entries per hash. Copies are still relayed, because pawl cannot tell which one is valid. Test: `copies_of_one_node_hash_are_limited`.

**Cost.** An estimated 130 bytes of memory per entry, and up to 5,000 `gettxout` calls in one batch for a retained transaction that the mempool lacks.

Three paths remained, and [one rule](cancelled-payment-paid.md) has since replaced the first and the third repair, with their tests.
