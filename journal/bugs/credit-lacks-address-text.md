# A credit lacked its `address`

An independent tester (a model) found it. A printed credit had none if the file was outdated, and `pawl_addresses` had none for an address that was first listed in hexadecimal.

**Cause.** The text came only from the file, and was stored only with an addition.

**Fix.** Every text of the file is stored, and a printed credit falls back to the table.

**Cost.** Each start offers all texts to the table again.

**Test.** `a_credit_has_the_text_of_any_file_that_listed_its_address`.
