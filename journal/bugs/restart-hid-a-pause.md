# A node that restarted in a pause said `waiting` (N96, and part of K87)

An independent tester (a model) restarted a node during a pause. It was current, and said `waiting` for 4 s, or for a whole delay more if it had downloaded its blocks during the pause. `restarted_node_hides_pause.py` failed in 7 of 7 runs. The finality lag also omitted the time before the download or the restart.

The status limited a stall to the time since the process had started, and remembered a download only in memory.

A process that has not seen the newest checkpoint become final now dates it by its certified time, and the block above it by its timestamp. That was the rule after a download, and now also holds after a restart, once the node has a lease. In a pause, the same estimate is a lower bound on the lag. At the genesis it does not apply, because the members' timers are new too.

Storing the flag of the download would have fixed the script, but not a node that was down when the pause began.

## The rest of K87

That fix let a miner's false timestamp change the status after every restart. And a restart still reset the part of the lag that came from a block which the node had received late.

The invariant is that a node prefers its own observation to a miner's word, also after a restart. It now stores, with the hash of its oldest unfinalized block, when a peer named that block and when its pivot time began.
A later process uses those dates while that block is the oldest. No vote depends on them. They cost one unsynced row under a new key, which earlier releases ignore, and are written only by a tick that finds no new checkpoint.

**What remains.** A node without that row has only the timestamp: it was down or absent when the block arrived, or stopped within 2 s of a checkpoint. An early timestamp gives `paused` too soon, and a late one leaves only its own timers.
Ignoring the timestamp there would bring back N96. `open_defect_new_node_ignores_a_false_timestamp` shows it.

## Tests

`node_that_restarts_during_a_pause_reports_it_and_its_lag` and `node_that_was_down_when_the_pause_began_reports_it_and_its_lag` in `crates/lab/sim/tests/builtin/start_in_pause.rs`. Both failed before the fix.
So did `restart_keeps_the_status_beside_a_false_timestamp` and the restart in `lag_counts_from_the_announcement_also_after_the_body_arrives_and_after_a_restart`.
