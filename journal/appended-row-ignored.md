# A row that was appended to an export was ignored

**Found by** an independent tester (a model). After `>>` onto a CSV file without a final line break, or in UTF-16, the address was not watched, and nothing was logged.

**Cause.** Further fields of a row were ignored, and a row without a recognizable address counted as empty.

**Fix.** A row is an error if it has the fields of two rows and a second address, or if its UTF-16 code units are the bytes of an address.

**Cost.** Crediting waits until the file is corrected.

**Test.** `row_that_is_appended_without_a_line_break_or_in_another_encoding_is_an_error`.
