# The list reader dropped and refused valid rows

Found by an independent tester (a model), in the fixes for [comments](commented-csv-row.md) and [addresses without a digit](address-without-digit.md). The row of a customer named `#1 Crypto Ltd` was skipped silently. Order ids such as `#1001`, and headers such as `Id,LitecoinDepositAddress`, stopped crediting.

**Cause.** A lower-case letter after `#` marked a comment. Any long word, or two across a separator, counted as a mistyped address.

**Fix.** Only `# ` makes a comment of a row that has an address in its column. A word without a digit resembles an address only if its letter case changes as often as that of random data.

**Cost.** A row that is commented out as `#name,ADDRESS` is read again, as in 0.3.0, because it equals a row whose name starts with `#`. A mistyped first address that lacks a digit or is split in two can pass for a title if its case changes rarely.

**Tests.** `first_value_may_start_with_a_hash_sign` and `long_words_are_no_mistyped_addresses`. The rule for `#` was [replaced](ambiguous-hash-rows.md).
