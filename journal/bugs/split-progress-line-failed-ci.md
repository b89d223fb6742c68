# A split progress line failed CI

**Found by** a run of `.ci/run` on unchanged code. `.ci/open-defects` said that a test had not failed, although it had.

**Cause.** The script looked for the line `test NAME ... FAILED`, which the test harness writes in two parts. Another test's `pawl wallet track` printed between them.

**Fix.** The script reads the names from the summary of failures, which follows the last test. In that run's log, it finds all 66.
