# A late start leaves a window of the report empty

`flood_that_gives_up_fails_no_run_and_the_report_has_its_figures` failed once on a loaded machine, in a run whose last node started 6.7 s late.

The runner fixes the scenario's start before it starts a node, from an estimate that assumes idle cores. The test's window is from second 1 to 6, and it expects the signers' `disk_growth_mib`.
The report takes that from the disk's size at both ends of the window, and only for a node with samples in it. After a late start it is `null`, which is right, and the test fails.

With `--start-at` in the past, runs whose last node started 4.0 and 6.9 s late both passed and had `null` there. The log of the original failure was not read, so this is a reproduction and no proof.
The node is not at fault. The cure is a runner that sets the start once its nodes answer, but each node reads the start from the plan when it starts. That is not built, and the test is unchanged.
