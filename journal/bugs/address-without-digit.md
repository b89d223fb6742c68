# A Base58 address without a digit was not read

Found by an independent tester (a model). About 1 in 300 Base58 addresses has only letters. As the first line of a list it was skipped as a title, so its deposits got no credit. On a later line it stopped all crediting.

**Cause.** The reader passed a word to the address parser only if it had 20 characters and a digit.

**Fix.** The parser sees every field first. The look of a word only decides whether a line that does not parse is a title or an error. That test now also covers words without a digit, and an address that a wrong character splits in two. Skipped titles are logged, without their text.

**Cost.** A title with a word of 26 characters, or two adjacent words of 32, is an error that names its line. A header that names the column `address` may have any other names.

**Tests.** `address_of_any_type_is_read_at_any_index_unless_it_is_commented_out` and `mistyped_first_address_is_an_error_and_no_title` in `crates/node/deposits/tests/lists.rs`.

That cost stopped ordinary lists, and was [removed](list-rules-refused-valid-rows.md).
