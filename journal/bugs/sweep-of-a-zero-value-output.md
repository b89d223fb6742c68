# A sweep whose first input had zero units was credited

**Found by** an independent tester (a model). A miner paid zero units to a watched Taproot address, and the sweep that spent this output first was a credit.

**Cause.** pawl learned an output's address from its receipt, which an output of zero units lacks. A Taproot input does not show its address.

**Fix.** From protocol version 4, pawl records the address of such an output too. Receipts of version 3 are unchanged.

**Cost.** One row per unspent output of zero units.

**Test.** `zero_value_output_has_its_address_as_sender_from_version_4`.
