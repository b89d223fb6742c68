# A reader of ids missed credits (K8)

**Found by** the model of crediting and an independent tester (a model), and listed as limits. A reader of `id > :last` missed a credit in three cases.

| Case | Cause | Fix |
|---|---|---|
| The clock was set back past the ids that a restore had lost. | Only the clock kept new ids above lost ones. | An instance stores its greatest id in a file beside its journal, before the commit, and new ids exceed it. |
| An address regained the role `deposit` after the API had omitted its credits. | The reader keeps its own position, which the service cannot move back as it does the webhook's. | Each such credit gets a second id in `pawl_repeated_credits`, under which the API repeats it to a reader that has passed the first. |
| A row is lost before it is read, the reader passes its id, and a backup then brings it back. | The service writes nothing in that history. | **Not fixed.** The row would need a new id, and nothing records which rows an abandoned history lacked. `compare` finds it. |

**Rejected.** Giving the row itself a new id: the operator's foreign keys and triggers refer to it. Keeping the greatest id in the journal's SQLite file: an instance that is suspended within that write, once for each checkpoint, would stop another that shares the file.

**A fault of the first fix.** It opened that file at each use, and took a failed read for 0. Five seconds without a free descriptor then ended the service with status 1, in a tester's `address_file_not_read_after_transient_error.py`. The file now stays open, a failed read is an error, and a failed reconnection gives status 75. The test is `running_instance_does_not_open_the_file_of_its_greatest_id_again`.

**Cost.** One more query for each 10,000 credits or fewer, [a synced write](../crediting-commit-cost.md) every 17 s, and one more query for each page of the API.

**Tests.** `rewritten_credit_gets_an_id_above_the_lost_ones_although_the_clock_is_behind` and `api_reader_gets_the_credits_of_an_address_that_regains_its_role`. The third case is `open_defect_reader_of_ids_gets_a_row_that_a_backup_brings_back`.
