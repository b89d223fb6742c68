# A row that was appended to an export was ignored

**Found by** an independent tester (a model). After `>>` onto a CSV file without a final line break, or in UTF-16, the address was not watched, and nothing was logged.

**Cause.** Further fields of a row were ignored, and a row without a recognizable address counted as empty.

**Fix.** A row is an error if a second address is in a field beyond its columns or ends a word of a value or comment, or if its UTF-16 code units are the bytes of an address.

**Cost.** Crediting waits until the file is corrected.

**Test.** `row_that_is_appended_without_a_line_break_or_in_another_encoding_is_an_error`. A second tester found that short rows and rows after a comment were still skipped: `short_row_that_is_appended_to_a_value_or_a_comment_is_an_error`.

**Open.** An address can still be skipped if it is appended to an empty value, or after a space or punctuation, because valid notes name addresses in that way.
So can one without `0x` that has only hexadecimal digits, which equals the end of a key. `open_defect_address_that_is_appended_to_a_comment_after_punctuation_is_not_skipped` shows it.
