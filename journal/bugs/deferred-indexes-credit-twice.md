# `--defer-indexes` credited twice after a partial restore

An independent tester (a model) found it. With a `pawl_cursor` older than `pawl_credits`, deposits got two rows.

**Cause.** Only the cursor prevented a second row.

**Fix.** Without indexes, each transaction refuses a last row that follows the cursor.

**Cost.** Two lookups by id per transaction, with that option.

**Test.** `an_older_cursor_causes_no_second_row_without_indexes`.
