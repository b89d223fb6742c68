# Regressions of the sweep classification and its neighbours

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

**Found by** an independent tester (a model).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `--previous-chain`, a Taproot deposit and its sweep were both credited. | The new network has no record of outputs before its anchor. | The row of the spent output gives the sender. | `sweep_of_an_output_of_the_previous_network_is_internal` |
| A repair or restore made a credit of 0.3.0 internal. An automatic rescan credited a retired wallet's transfer. | Both guessed who owns a pruned sender. | The service stops until the address is listed again, or is in `--external-senders`. | `missing_credit_from_a_pruned_sender_does_not_return_as_internal`, `sender_that_was_listed_only_after_a_deposit_and_is_pruned_does_not_hide_it` |
| The error named one of five credited sweeps, and its option accepted all. Another sweep caused no error. | The option was a height, and the model test assumed the same. The check did not start from the earliest row. | `--reversed-senders` names each sender, and the rows are sorted. | `each_sender_of_a_credited_sweep_needs_its_own_confirmation` |
| A rescan delayed crediting by 106 s. | It scanned the table per swept address, and per checkpoint of a halted chain. | One scan per batch, or per history. | None |
| A row that was commented out with a date was watched. | Only its first character was checked. | Only a single word is data. | `row_that_may_be_data_or_a_comment_is_an_error` |
| An instance exited at lock contention. | Its role could not read `pg_stat_activity`. | It then only waits. | `wait_for_the_lock_needs_no_catalog_privilege` |
| `/ready` was 200 while PostgreSQL was down. | Nothing used the connection between slow blocks. | A query each second. | None |

**Cost.** The sweep of a pruned address stops crediting until the operator decides. A value such as `#1 Crypto Ltd` needs quotes. After `--previous-chain`, each watched transfer takes one more indexed query.

**Not fixed.** If no block reaches the nodes, `/ready` stays 200 for 20 block intervals, because a slow block looks the same.
