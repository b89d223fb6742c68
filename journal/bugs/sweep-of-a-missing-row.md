# After `--previous-chain`, a repair credited a Taproot sweep

**Found by** an independent tester (a model), as a lead. A test of the service against a mock node reproduced it.

**How it showed.** The row of a Taproot deposit from the halted network was missing. During `--rescan`, the sweep of that output became a credit.

**Cause.** The recovered network has no record of outputs before its anchor, and a Taproot input shows no address. So [only the row](sweep-classification-regressions.md) identifies the sender, and no rescan can write it again.

**Fix.** While rows of the previous network are known to be missing, a transfer that spends an unidentified output stops the service. `--external-senders` or `--accept-internal-transfers` decides.

**Cost.** In that state, a customer's deposit from a Taproot output before the anchor stops it too.

**Test.** `sweep_needs_a_decision_while_a_row_of_the_previous_network_is_missing`.

**Open.** The sweep is a credit before the loss is detected, and after `--accept-missing-rows`, unless the file has the output's `TXID:INDEX` line.
No rule can decide it: if the lost row was another deposit and the output is a customer's, the database and the chain are the same. A stop that outlasts `--accept-missing-rows` would hold such deposits forever.
The error that offers that option says what to list and what to reverse. `open_defect_sweep_of_an_output_whose_row_is_accepted_as_missing_is_no_credit` shows it.
