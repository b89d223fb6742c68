# Starting the standby stopped a recovered signer for good (N88)

An independent tester (a model) followed the manual: stop the standby, recover the guard, wait for `active`, start the standby. With blocks that are minutes apart, the active node returned to `recovering` and kept the guard lease. `standby_start_stops_recovered_signer.py` failed in 3 of 3 runs.

## Cause

Until its first Prepare or Commit, a recovered signer casts nothing while the members hear another process with its key (rule G7). The members reported every other link to the key, also one to a standby.

## Fix

A member reports only a process that may have a guard. A standby signs nothing, and queries the members before it does, exactly as a stopped process would at its start. So `Peer::get_voter_time` counts a process until its heartbeat says that it is a standby, and again from its next query, report, vote or other heartbeat. The operator need not stop the standby any more.

| Option | Result |
|---|---|
| End the check when the state is `active` | Rejected. With slow blocks, a copy of the key with its own guard could then appear unnoticed for minutes before the first vote. |
| Report only processes that have sent what no standby sends | Rejected. A copy without a seat, or one that is syncing, sends nothing of that kind. |
| **Report all but those that say they are standbys** | Chosen. A standby without a seat now sends heartbeats too. |

A standby's first heartbeat follows its handshake by up to a tick, and one report suspends the signer for 30 s. So a new link is not reported for 3 s, unless it shows a guard sooner, as every start with one does by its query.

Members that run release 0.4.0 still report a standby.

## Tests

`start_of_a_standby_does_not_stop_a_recovered_signer` and `key_without_a_seat_recovers_beside_its_standby` in `crates/lab/sim/tests/builtin/standby_faults.rs`. Both failed before the fix.
