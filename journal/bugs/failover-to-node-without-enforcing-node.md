# A node without its enforcing node took and kept the signer

An independent tester (a model) stopped a standby's litecoind and delayed one sync of the healthy active node by 2.5 s. The standby took the guard lease, cast no vote, and finality paused until it was killed. That was a regression from [the failover on a slow sync](active-node-keeps-signer-without-voting.md).

Release 0.3.0 has two faults with the same cause: an active node whose litecoind is down keeps the signer, and such a member counts for the others' `can_stop`.

## Cause

Readiness (rule G10) and heartbeats (A20) ignored the chain's backend. Readiness also ignored that a node is behind or halted.

## Fix

Both now use one condition: the node is neither behind nor halted, and its enforcing node is connected and has reached the final height. The height excludes a litecoind that is reindexing. Equal tips are not required, because they differ briefly at each block. The guard's rules for signing are unchanged.

## Cost and tests

A restart of the active node's litecoind now causes a failover if a standby is ready. A litecoind that hangs counts as connected until the health check fails, for up to 12 s.

In `crates/lab/simulator/tests/bitcoin/faults.rs`, `signer_without_its_enforcing_node_is_not_ready_and_does_not_count_for_can_stop` shows the fault. `signer_stays_ready_while_its_enforcing_node_connects_blocks` checks that ordinary blocks cause no failover.

## What remains

A member whose disk hangs between blocks counted for `can_stop` until its next sync was overdue. [A later fix](idle-member-with-hung-disk.md) covers the data directory, but not the guard's disk.
