# A numbered row with its address in another column was skipped

**Found by** an independent tester (a model).

**How it showed.** `#1 Crypto, Ltd,ADDRESS` was skipped without a warning in a list with two columns.

**Cause.** The unquoted comma moved the address out of its column, and a row with a leading `#` and no address in that column counted as a comment.

**Fix.** If the address column is not the first, a row with a leading `#` and an address in any other column is an error.
The first fix exempted a first value that resembles an address, and an independent tester (a model) showed that `#3f2b…,Crypto, Ltd,ADDRESS` was still skipped.
So were such a row with a quoted first value, and a list without a header in which every row has such an id. All are errors now.

**Cost.** A comment of that form must be deleted.

**Tests.** `numbered_row_with_its_address_in_another_column_is_an_error`, `list_with_only_marked_hexadecimal_ids_needs_a_header`, and those with `shifted_address` in `tests/lists.rs`.
