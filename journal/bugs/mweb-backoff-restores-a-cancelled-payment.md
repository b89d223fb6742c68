# An MWEB payment's backoff restores a cancelled payment

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model). An acknowledged peg-in was unmined for 70 s. 2 s after a block, pawl invalidated a fork with a conflicting payment and submitted that payment. It became final and the peg-in got 1004, in 2 of 2 runs. 0.3.0 fails too. Runs without the MWEB part or the 70 s pass.

**Cause.** An entry with an MWEB part keeps its backoff after a loss of the mempool. The scan submitted the dead block's entry after 1 s, and checked no conflict.

**Fix.** The acknowledged transaction [precedes its conflict in the same request](missing-parent-ends-a-replacements-priority.md), whatever its backoff.

**Cost.** That of the linked fix.

**Test.** `invalidated_fork_does_not_displace_an_acknowledged_peg_in_during_its_backoff`.
