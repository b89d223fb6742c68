# An ancestor's conflict displaced an acknowledged payment

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model), from reading. It was not reproduced with real processes.

**Cause.** After a loss of the mempool, only a client's own entry had priority. pawl submitted a conflict of its unmined parent at once, from a peer, the border node or a dead block.

**Fix.** An ancestor of a client's transaction has [the same priority](missing-parent-ends-a-replacements-priority.md).

**Cost.** That of the linked fix.

**What no rule can fix.** If other nodes have relayed both the ancestor and its conflict, pawl cannot tell after a start which one replaces the other. The conflict goes first, because the opposite order [paid a cancelled payment](acknowledged-child-restored-a-cancelled-parent.md).

**Test.** `parent_precedes_its_conflict_unless_both_are_relayed`.
