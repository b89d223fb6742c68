# The checkpoint age kept the error of a corrected clock

An independent tester (a model) started a node with its wall clock an hour ahead, and then corrected the clock. The checkpoint age stayed above an hour until a restart, so `PawlNoCheckpoint` fired while finality advanced.

The age was measured on the clock of trust, which ignores steps so that none can expire a history. It now follows the wall clock, so it is wrong exactly while that clock is ahead.

The test is `checkpoint_age_follows_a_correction_of_the_wall_clock` in `crates/node/engine/tests/engine/trust.rs`.
