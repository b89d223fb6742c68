# A missing parent ends a replacement's priority

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model). pawl acknowledged a payment of an unmined relayed parent, then its replacement, which litecoind had got 1 s earlier. The peer or border node kept the original. After a kill of pawl and litecoind, the original became final and the replacement got 1004, in 6 of 6 runs. 0.3.0 fails too. A build that stored ancestors as a client's passed, so [the end of that rule](acknowledged-child-restored-a-cancelled-parent.md) reopened the fault. The original can also come from an invalidated branch (4 of 4 runs).

**Cause.** A client's transaction had priority only until its first attempt. After a start, its stored parent was not due, so the node refused it for a missing input. The parent's return did not make it due, and the original was accepted.

**Fix.** Priority no longer depends on the schedule of attempts. When pawl builds a request, it puts the acknowledged transaction and its stored ancestors before the conflicting one. That replaces the separate checks for peers and dead blocks. An acceptance also makes a client's refused descendants due.
Three exceptions keep earlier faults closed:

- A relayed conflict goes first if only an eviction can have removed a payment that replaced nothing. It is then the replacement.
- A relayed conflict precedes a relayed ancestor, even if it also conflicts with the child.
- An ancestor with an older retained conflict has been replaced, and is not offered.

**Cost.** An estimated 130 bytes of memory per parent of each retained transaction, outside the capacity, and two more decodings. A peer's conflict can add 1 MiB to a request, which its quota pays for. Neither was measured. A replacement that is sent only to another node now loses against an evicted payment that is itself a replacement, or older than the process.

**Tests.** `replacement_with_a_relayed_parent_survives_a_kill_of_both_processes`, and `no_sequence_of_four_events_restores_a_cancelled_payment`, which checks 32,805 sequences against a model of the mempool. The tests beside it cover the exceptions.
