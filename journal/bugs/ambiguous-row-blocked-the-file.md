# One ambiguous row blocked all new addresses of its file (K7)

**Found by** an independent tester (a model). After a row `#tag,ADDRESS`, no new address of the file was registered, and a first start ended.

**Cause.** A file was read whole or not at all, although the two readings of that row put no other in doubt.

**Fix.** `--addresses` is then read again without the rows that start with `#`, and the error still raises the alert. Its record is no base of a later read, so a restart reports it too, and the correction registers the row with a backfill.
`--own-addresses` stays refused whole: an omitted own address could become a deposit address.

**Cost.** Until the correction, each change parses everything since the last valid version, twice.

**Test.** `ambiguous_row_blocks_no_other_address_and_is_reported_until_it_is_corrected`.
