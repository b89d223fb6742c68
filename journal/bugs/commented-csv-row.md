# A row that was commented out was read

Found by an independent tester (a model). Below the header `name,address`, the line `# former wallet,ADDRESS` was watched, so deposits from that address counted as internal transfers. A list of genesis balances had the same fault.

**Cause.** A row counted as a comment only if its address column did not parse.

**Fix.** A row that starts with `#` is a comment. Skipping every such row would lose the deposits of one whose first value is `#1001` or `#N/A`, so those are errors. They are data only below a header whose first column is `#`, and if every row has that form.

**Cost.** A list with such values in its first column must be edited once.

**Tests.** All of `crates/node/deposits/tests/lists.rs` except that of mistyped addresses.

This fix dropped data rows, and was [revised](list-rules-refused-valid-rows.md).
