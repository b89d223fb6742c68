# The upgrade made lost credits valid again (N28)

**Found by** an independent tester (a model), with `upgrade_revives_lost_credit.py`. A credit that b94fd333 had listed as lost in a recovery was served by the API after the upgrade, and `compare` said to book it.

**Cause.** Earlier releases only printed lost rows. Release 0.4.0 marks them at the move, which such a database had already made.

**Fix.** The first start with `--recovery-history` compares the rows from before the last recovery with the history, and prints and marks the lost ones. That includes databases that release 0.4.0 has migrated.
Until then no page has such a row, and `compare` calls none `unbooked`: both fail, and name the option. Readers that have passed those ids are unaffected.

**Rejected.** Refusing to start without the history, which would stop new credits for the sake of old rows.

**Cost.** One pass over the history for each 200,000 rows, once.

**Test.** `credits_that_an_earlier_release_has_accepted_as_lost_are_invalid`.
