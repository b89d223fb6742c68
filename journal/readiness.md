# One readiness decision

Replaces the rules in `can-stop-among-unlinked-members.md`, `can-stop-from-old-certificates.md`, `idle-member-with-hung-disk.md` and `standby-approval-counted.md`.

## Problem

"Can vote" had three predicates. The heartbeat checked the outage, the wall clock and an overdue guard, the takeover checked none of those but the pings, and the status checked only the voter's state.
A link without heartbeats counted as contact, a heartbeat was dated by its arrival, and a guard that had no request counted as working. Four open defects followed from that.

**Invariant.** A signer is ready only on dated evidence, and every consumer reads one function, `check_readiness`.

## Choices

| Choice | Alternative | Why |
|---|---|---|
| Each reason has a takeover priority | The takeover needs "no reason" | A node that has just taken over is `starting`, and a hung guard hangs for all nodes of the key. With one flag, two nodes would pass the guard back and forth. |
| Three priorities | Ready or not | After a pause of a day, every node's clock refuses the newest certified time. With two, an isolated active node would then keep the guard. |
| A takeover queries pivot times, and a standby's outage is no reason | A standby with an outage is not ready | It would then not replace a broken node for a whole delay. The cost: an attacker who cuts off an active node starts an attestation, as a crash does. |
| A heartbeat is dated on the receiver's clock, with the bound that leases keep | By its arrival | Frames that waited in a socket counted. The cost: with a round trip above 2 s, `Can stop` is `unknown`. |
| The probe of the guard is a request in the guard's queue, and syncs `guard.probe` | Another thread, as a review proposed | A remote guard needs no second mechanism, and the probe also shows a hung guard thread. A vote can wait for one sync, and only after a second without a vote. A failed probe stops nothing. |
| `pawl signer` repeats the holder's approvals | Heartbeats between the nodes of a key | That was tried before: they need not have a link. |

Heartbeats of a member with one seat are 10 s apart, so they are also sent when readiness changes and on each new link. Without the latter, a new link would have no contact for that long.

The signatures in certificates no longer count as heartbeats. That served only members of release 0.3.0, which cannot link to this wire version.

## Checks

`crates/lab/sim/tests/status.rs` and `remote_guard.rs`. The three tests of open defects that remain meaningful failed before and pass unchanged.
