# A high `range` stopped all crediting for good (N35)

**Found by** an independent tester (a model). An import request with the range 1,000,000,000 to 1,000,000,099 made the service register a billion addresses. No command ended that.

**Cause.** An export's counts had no bound below 2^31, and `limit-lookahead` lowered only the lookahead.

**Fix.** `add_descriptor` refuses an export that adds over 10 million addresses beyond the lookahead. `limit-lookahead` also lowers the stored counts to those of its file, but never below the indexes that have entries. A bare descriptor changes neither count, so correcting a lookahead loses no `next_index`.

**Rejected.** Registering only the range itself: a record has one count, and the indexes below a range may be issued too.

**Cost.** A wallet with more issued addresses needs a greater `--lookahead` once. A wrong range below the bound still stops crediting until it is registered or corrected.

**Test.** `export_that_would_stop_crediting_is_refused_and_a_stored_one_is_corrected`.
