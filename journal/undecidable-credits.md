# Open faults of crediting that no rule can decide

> Replaced by [Roles and one scan replace the crediting rule](crediting-roles.md).

**Found by** independent testers (models). In each pair of histories, the service has the same database, files, options and answers of nodes.

| Test, after `open_defect_` | One history | The other | Answer |
|---|---|---|---|
| `sweep_from_an_address_that_the_file_lacks_is_no_credit` | The sender is the exchange's, and only a lost list had it. | It is a customer's. | Credit it, because a stop would hold every deposit. Stop once the sender is listed and its own deposit is found. |
| `deposit_from_an_address_that_was_listed_by_mistake_is_credited` | The pruned sender is a customer's. | It is a retired address that is swept. | Stop and ask. [Both guesses](bugs/sweep-classification-regressions.md) were built, and each wrote wrong rows. |
| `wallet_that_was_listed_during_downtime_needs_no_decision` | The wallet was listed, and then paid. | It paid, was credited and then listed, and a restore lost both. | [Stop and ask](sweep-classification.md#what-no-rule-can-decide). |
| `new_database_detects_a_recovery_that_every_node_denies` | The chain continues a halted one, and every node denies that. | It is the first chain. | Continue, because a stop would hold every new database. One honest node [suffices](bugs/fast-node-decides-for-deposits.md). A fix needs a new proof of the chain's origin, which the committee record and the RPC lack. |
| `row_with_an_unquoted_hashtag_is_read` | A spreadsheet exported the name `#tag`, so the address must be watched. | The operator commented out the row of `tag`, so it must not be. | Wait and name the line. [Both guesses](bugs/ambiguous-hash-rows.md) were built: one watched a foreign address, and one skipped a customer's. |
