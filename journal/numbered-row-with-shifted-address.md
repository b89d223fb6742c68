# A numbered row with its address in another column was skipped

**Found by** an independent tester (a model).

**How it showed.** `#1 Crypto, Ltd,ADDRESS` was skipped without a warning in a list with two columns.

**Cause.** The unquoted comma moved the address out of its column, and a row with a leading `#` and no address in that column counted as a comment.

**Fix.** If the first value is a number or a code and any later column has an address, the row is an error.

**Cost.** A comment of that form must be deleted.

**Test.** `numbered_row_with_its_address_in_another_column_is_an_error`.

**Open.** A first value like `#3f2b…`, which resembles an address, still makes such a row a comment: `open_defect_row_with_a_marked_hexadecimal_id_and_a_shifted_address_is_an_error`. An independent tester (a model) found it, and no fix was tried.
