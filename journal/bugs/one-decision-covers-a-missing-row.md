# A decision for one transfer covered a missing credit

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

**Found by** an independent tester (a model). In a database that 0.3.0 had rescanned, and that lacked rows in both tables, a repair wrote a credit as an internal transfer, with only a warning.

**Cause.** `--accept-internal-transfers` took a height, which also covered transfers that no error had shown. A [first attempt](one-decision-for-two-transfers.md) let it decide a missing row only up to the height at which the loss was detected.
That failed if the option stayed in the command line, if the count of rows ended late, if the row was on a halted chain, or if 0.3.0 began the repair.

**Fix.** The option names each transfer as `HASH:INDEX`, so it can stay in the command line. The error lists the undecided transfers of the batch, up to 500. The rule about heights and its field in the cursor are gone.

**Cost.** One start for each batch that has such transfers, or for each such checkpoint of a halted chain. No value decides transfers in advance.

**Tests.** `earlier_decision_does_not_cover_a_row_that_is_lost_later` and `decision_covers_no_other_output_and_the_error_lists_each_undecided_one`.
The model test keeps every decision in the command line, and lets a deleted credit become internal only if an error of that repair has listed it.
