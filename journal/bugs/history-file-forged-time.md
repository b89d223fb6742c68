# A history file could forge a certified time

**Found by** an independent tester (a model). An edited `history.jsonl` set `certified_at` in the credits of a chain that began at protocol version 1.

**Cause.** The hash of a checkpoint covers only the fields of its version, and the reader did not refuse the others.

**Fix.** Both passes over the file call `check_version`. The format is unchanged.

**Test.** `history_file_with_a_field_that_no_hash_covers_is_refused`.
