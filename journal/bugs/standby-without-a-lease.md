# A standby without a lease never replaced an isolated node (N89)

An independent tester (a model) cut off the active node of a key with 120 seats, with only 90 others online, and then started its standby. Finality stayed paused. `standby_without_lease_never_takes_over.py` failed in 3 of 3 runs.

A lease needs more than a third of the seats, and a standby cannot attest for its own key. Without a lease it had the same priority as the isolated node, which therefore kept the guard.

A node that has contact with a quorum and lacks only a lease is now `Degraded`, so it takes over, attests, and gets the lease. It is still not ready until then. A fourth priority would have changed the messages to `pawl signer`, and gains nothing: such a node can vote.

My first fix tested the contact before the lease. That changed `signer.reason` of a partitioned node, which an existing test refused.

The test is `standby_without_a_lease_replaces_an_isolated_node` in `crates/lab/sim/tests/builtin/remote_guard.rs`. It failed before the fix. Its first version passed without the fix, because it stopped two nodes before the simulator had started them.
