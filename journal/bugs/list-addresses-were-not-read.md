# A second column of addresses was ignored, and a file was not read again (N117, N128)

**Found by** an independent tester (a model).

**N117.** In `customer,legacy,bech32`, the first row had no Bech32 address, so no address of that column was watched. The same rows in another order were refused. Only the first row decided whether a column was ambiguous. Without a header `address`, every row is now checked. A field that repeats its row's address is no second one. Test: `second_column_of_addresses_is_an_error_although_the_first_row_leaves_it_empty`.

**N128.** After 5 s without free file descriptors, a valid file was not read until it changed. Every failure was taken as a property of that version of the file. An error of the operating system is now retried each second. Test: `failed_read_is_repeated_without_a_new_version`.
