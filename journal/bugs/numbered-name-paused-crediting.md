# A customer name with a number sign paused crediting

**Found by** an independent tester (a model). A CSV row whose unquoted first value was `#1 Crypto Ltd` or `#2027-001` was an error. Release 0.3.0 read it, except as the first row of a list without a header, which it skipped.

**Cause.** To refuse a dated comment, [the reader](ambiguous-hash-rows.md) accepted only one alphanumeric word after the `#`.

**Fix.** `first_column.rs` reads three forms as data: a number (`#2027-001`), a code (`#INV-001`) and a name (`#1 Crypto Ltd`). Each is an error only if the column's other values show that it may be a row that is commented out. Such a row may now also be the first of a list without a header.
A line `TXID:INDEX`, which the Litecoin guide appends to the list, is now also read below a table. Another tester had suspected that error.

**Cost.** `#24 Hour Fitness,ADDRESS` among names is watched, with a warning, also if it was meant as a comment. It equals an export of that name, and watching an address loses no deposit to it.
A name such as `#tag` still needs quotes, because it equals the most common form of a comment.

**Tests.** `first_value_may_start_with_a_hash_sign`, `name_with_a_hash_sign_is_data_beside_names_that_start_with_a_digit` and `output_that_is_appended_to_a_table_is_read`. `row_that_may_be_data_or_a_comment_is_an_error` now asserts the message, and applies its remedy.
