# A node that restarted in a pause said `waiting` (N96, and part of K87)

An independent tester (a model) restarted a node during a pause. It was current, and said `waiting` for 4 s, or for a whole delay more if it had downloaded its blocks during the pause. `restarted_node_hides_pause.py` failed in 7 of 7 runs. The finality lag also omitted the time before the download or the restart.

The status limited a stall to the time since the process had started, and remembered a download only in memory.

A process that has not seen the newest checkpoint become final now dates it by its certified time, and the block above it by its timestamp. That was the rule after a download, and now also holds after a restart, once the node has a lease. In a pause, the same estimate is a lower bound on the lag. At the genesis it does not apply, because the members' timers are new too.

Storing the flag of the download would have fixed the script, but not a node that was down when the pause began.

## What remains of K87

A miner's false timestamp still changes the status of such a node until the next checkpoint, and this fix extends that to every restart. An early one gives `paused` too soon. A late one leaves only the node's own timers. Outside a pause, a restart still resets the part of the lag that comes from blocks which the node received late.

## Tests

`node_that_restarts_during_a_pause_reports_it_and_its_lag` and `node_that_was_down_when_the_pause_began_reports_it_and_its_lag` in `crates/lab/sim/tests/builtin/start_in_pause.rs`. Both failed before the fix.
