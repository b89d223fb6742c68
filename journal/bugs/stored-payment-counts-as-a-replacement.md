# A payment stored before a restart counts as a replacement

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model). After a restart of pawl, and while `savemempool` failed, the child of an unmined payment got 1001, although neither replaced anything.

**Cause.** A row does not record whether its transaction is a replacement that awaits a save, so `open` assumes that each is.

**Open.** Without that assumption, a crash could restore the cancelled original of the parent, and lose the acknowledged child. A fix must store the mark with the row, and was not attempted.

**Test.** `open_defect_child_of_a_payment_stored_before_a_restart_requires_no_mempool_save`.
