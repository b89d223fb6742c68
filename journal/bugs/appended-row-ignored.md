# A row that was appended to an export was ignored

**Found by** an independent tester (a model). After `>>` onto a CSV file without a final line break, or in UTF-16, the address was not watched, and nothing was logged.

**Cause.** Further fields of a row were ignored, and a row without a recognizable address counted as empty.

**Fix.** A row is an error if its UTF-16 code units are the bytes of an address.

**Cost.** Crediting waits until the file is corrected.

**Test.** `row_that_is_appended_in_another_encoding_is_an_error`.

**Without a line break.** The joined line equals a valid row with an address in a comment or another column, so no rule on one version of the file decides it. But the state has the length and digest of the last registered version.
If that version ends within a line and the new one extends it, the appended text is split into fields by itself, and an address in it that no row lists is an error (`row_that_is_appended_without_a_line_break_is_not_skipped`). A bad file no longer stops crediting, so this costs an alert.

- Registering that address instead was rejected: after a read in the middle of a write, it may be a customer's refund address, whose income would be credited.
- Such a read is also why fields that only complete a short row are accepted. A false error remains if the read ends exactly before an address in the last column or in a comment. Any change above that line clears it.
- The rest is inherent, and is in `docs/security.md`: a version that the service never read leaves no trace. A warning names the first line that has the fields of two complete rows.

Two attempts were undone, because an independent tester (a model) showed that they stopped all crediting for lists that 0.3.0 reads. `address_in_a_comment_or_another_column_is_skipped` has such lists.

| Attempt | Why it failed |
|---|---|
| Refuse a row with a second address in a field beyond its columns. | A valid row with unnamed columns has the same form. |
| Refuse an address at the end of a word of a value or comment. | It matched URLs, labels and non-ASCII notes. With 100,000 values of 111 characters, a start took 20 s instead of 0.5 s. |

## The ambiguous forms are errors again (K5)

The warning and the check against the last version left a silent loss whenever the service had not seen the file between two writes. A bad file no longer stops crediting, so an ambiguous row now costs an alert, where the two attempts above cost a halt.

`check_joined_row` refuses another address that directly follows text, or lies beyond the last column at a position where an appended row could put it. The row's own address is exempt, and so is one after `#`, `/`, `:` or `=`, which covers the links that broke the second attempt. Only suffixes with an address's length and first characters are parsed.

`address_in_a_comment_or_another_column_is_skipped` lost its five ambiguous lists, and `row_that_was_appended_without_a_line_break_is_an_error_in_a_new_file` has them for every type of address.

**K5 stays open** for a line that ends in white space, a marker or an empty column, or that lacks its last columns, and for a hexadecimal address without `0x`. The file then equals, byte for byte, a valid list with a second address in a comment or a named column, such as one for refunds. Only refusing every such list would close it.

**That argument was too wide.** A row with all its columns makes the joined line longer than the header, also after an empty last column, which is the form that an exporter produces. Its address is then at a known distance from the line's end, and is now an error there.
The cost: a list whose rows have a trailing separator that the header lacks is refused if that column has another address. A row that is too short, and one after a comment's white space, still equal lists that the manual allows.
