# `pawl wallet track` made a running payment exit 1

Found by an independent tester (a model), in the [fix for repeated retries](repeated-retry-paid-twice.md). If `track` saw a transaction become final before the `pawl wallet send` that had signed it, that command exited 1 with `cannot tell`.

**Cause.** The marker that `track` writes excluded every payment command, also the one that drew the salt.

**Fix.** A command that drew its salt ignores all markers. Any other reads the marker of `track` only before it prints its hash. Running retries still exclude each other, through a second marker.

**Cost.** One more symbolic link in that case. If an equal payment's retry reports a transaction before its running first attempt does, both exit 0; that is the open defect of an unfinished equal command.

**Test.** `running_payment_succeeds_although_track_reports_it_first`.
