# A row such as `# 1001,Crypto, Ltd,ADDRESS` was skipped

**Found by** an independent tester (a model).

**Cause.** If an unquoted comma shifted the address, only some first values made the row an error.

**Fix.** In a table whose addresses are in a later column, any first value with `#` does.

**Cost.** A real comment in such a table is an error if one of its later fields is an address.

**Test.** `marked_row_with_a_shifted_address_is_an_error_below_a_header`.
