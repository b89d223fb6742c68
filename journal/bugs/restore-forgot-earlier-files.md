# A restore forgot the addresses of earlier files and options (N261, N281)

**Found by** two independent testers (models). An address that a file or a `--descriptor` had registered after the backup, and no longer listed, was lost silently.

**Cause.** Only commands were logged, on the assumption that files and options can be read again.

**Fix.** Invariant: every registration is logged, whatever its source. A file logs the entries that it changes, and a start each descriptor that it adds or widens. The instance copies those to its journal before it credits, and `limit-lookahead` logs how many addresses stay.
The first file of each role and the first descriptors of a database without a checkpoint are exempt, so a first list of millions is not copied.

**Cost.** A later address of a file takes as much as one of `register`. A new database at the same location now also waits for a decision about a journal that has only those.

**The credit limit** had the same fault, so a start logs each change of it (`limit_that_one_start_has_lowered_survives_a_restore`).

**Tests.** `addresses_of_an_earlier_file_survive_a_restore`, `credit_of_a_lookahead_that_was_limited_later_survives_a_restore` and `descriptor_of_earlier_options_survives_a_restore`.

**N302.** An independent tester (a model) showed that a listed address of a descriptor changes no entry, but raises the used index, which was lost. Such an address is now logged too (`index_that_an_earlier_file_has_used_survives_a_restore`).

**N303, a fault of this fix.** An independent tester (a model) showed that the upgrade of a second database in one directory now waited, because the first had logged a file's address, and an upgrade asks about every journal of its chain.
A journal with only such entries now counts there only if its first credit has the id and the key of the database's. So a backup from before the upgrade, without any credit and at another location, does not get them. The test is `addresses_of_a_file_stop_the_upgrade_of_a_backup_and_not_of_a_neighbor`.

**N383, the same fault for options.** The same tester showed it for a neighbor's changed credit limit or new descriptor option. These entries and the start of `--all-addresses` now count as a file's do, at the same cost. A descriptor's entry records whether an option has added it, so one that the operator has registered still counts. The test is `changed_options_of_a_neighbor_do_not_stop_an_upgrade`.

**N382, a fault of logging the credit limit.** The same tester showed that `accept-journal` replaced a new database's limit by the former database's older, greater one, because a first choice was not logged. While a journal awaits a decision or its import, each start with both options now logs that limit, so it is the newest. `unlimited` is logged only as a change, since an older choice cannot weaken it. The test is `accepted_journal_does_not_replace_the_credit_limit_of_a_new_database`.

**N386, a fault of that fix.** A second reader (a model) found that one option sufficed, and so logged the backup's outdated other half as the newest choice. The test is `start_with_only_the_count_keeps_the_lower_amount_of_an_accepted_journal`.
By that reading, N382 remains if the start with the options finds no journal, and a later one without them does. Nobody has run that.
