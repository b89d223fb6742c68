# A decision for one transfer can cover a missing credit (open)

**Found by** an independent tester (a model). In a database that 0.3.0 had rescanned, and that lacked rows in both tables, a repair wrote a credit as an internal transfer, with only a warning.

**Cause.** `--accept-internal-transfers HEIGHT` decides both new transfers and missing rows. The first attempt lets it decide a missing row only if the height is not above the one at which the loss was detected.
That fails if the option stays in the command line, if the count of rows ends late, if the row is on a halted chain, or if 0.3.0 began the repair. A separate option would cover all four; it is not built.

**Test.** `open_defect_earlier_decision_does_not_cover_a_row_that_is_lost_later`.
