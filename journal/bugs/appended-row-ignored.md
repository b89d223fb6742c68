# A row that was appended to an export was ignored

**Found by** an independent tester (a model). After `>>` onto a CSV file without a final line break, or in UTF-16, the address was not watched, and nothing was logged.

**Cause.** Further fields of a row were ignored, and a row without a recognizable address counted as empty.

**Fix.** A row is an error if its UTF-16 code units are the bytes of an address.

**Cost.** Crediting waits until the file is corrected.

**Test.** `row_that_is_appended_in_another_encoding_is_an_error`.

**Open.** A row without a preceding line break is still skipped: `open_defect_row_that_is_appended_without_a_line_break_is_not_skipped`. A warning names the first line that has the fields of two complete rows.

Two attempts were undone, because an independent tester (a model) showed that they stopped all crediting for lists that 0.3.0 reads. `address_in_a_comment_or_another_column_is_skipped` has such lists.

| Attempt | Why it failed |
|---|---|
| Refuse a row with a second address in a field beyond its columns. | A valid row with unnamed columns has the same form. |
| Refuse an address at the end of a word of a value or comment. | It matched URLs, labels and non-ASCII notes. With 100,000 values of 111 characters, a start took 20 s instead of 0.5 s. |
