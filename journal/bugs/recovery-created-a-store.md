# `genesis recover` created a store in a wrong directory

**Found by** an independent tester (a model). Given the parent of `data` as `--data-directory`, the command created an empty store there, and advised abandoning every checkpoint.

**Cause.** It refused only an empty directory, and opening a store creates a missing one.

**Fix.** It classifies the directory's files first, as `pawl backup` does, and refuses one without a store. There is no cost.

**Test.** `recovery_creates_no_file_in_a_directory_without_a_store`.
