# A commented row with a number was watched (K6)

**Found by** an independent tester (a model). `#1001,ADDRESS` and `#24 Hour Fitness,ADDRESS` were watched although they were commented out.

**Cause.** The reader guessed from the form of the value, because an error [had paused crediting](numbered-name-paused-crediting.md) for a customer named `#1 Crypto Ltd`.

**Fix.** Such an error now [delays only that row](ambiguous-row-blocked-the-file.md), so the guesses are gone. One rule remains: an unquoted `#` is data only in a column of ids that all have one.

**Cost.** A list that mixes such rows with plain ones needs quotes. Until then the service raises an alert and does not register the new ones, and `register`, `--own-addresses` and `genesis new` refuse the file.

**What remains.** A list whose every row is commented out as `#1001` equals a column of ids. A mistyped first address still passes for a title if it has hardly any change of case, and lacks a digit or is split in two.

**Test.** `marked_row_beside_a_plain_one_is_an_error_until_it_is_quoted`, which has the values that `first_value_may_start_with_a_hash_sign` read as data.
