# A row that starts with `#` was watched or skipped silently

**Found by** independent testers (models).

**How it showed.** `#former wallet,ADDRESS` was watched, and the exported row `# 2,ADDRESS` was skipped.

**Cause.** A space after the `#` decided, but spreadsheets do not quote such values, and people omit the space.

**Fix.** If the address is in a later column, the row is never skipped. It is data if its first value is quoted or is an error value such as `#N/A`.
So is `#` with a number, with a warning, unless another row starts with a digit. Anything else is an error that names the line.

**Cost.** Such a row cannot be commented out. An unquoted name such as `#tag` makes crediting wait until it is quoted.

**Tests.** `row_that_may_be_data_or_a_comment_is_an_error` and `first_value_may_start_with_a_hash_sign`.
