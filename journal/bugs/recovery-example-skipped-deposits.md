# The manual's recovery example skipped deposits

Found by an independent tester (a model). With a record of the recovered chain after term 0, the Rust example omitted that chain's earlier deposits.

**Cause.** It started the new cursor at the record's term.

**Fix.** It calls `fetch_successor_cursor`, which has a node prove the position before checkpoint 1.

**Cost.** The example is asynchronous and needs a node. Programs that copied it must be changed.

**Test.** `successor_cursor_precedes_the_first_checkpoint_for_a_record_of_any_term`.
