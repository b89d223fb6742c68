# The role `foreign` erased an address's label and index (N25)

**Found by** an independent tester (a model). After `set-role foreign` and back, credits had no label, a second customer's label was accepted, and the address no longer advanced the lookahead.

**Cause.** `set_role` discarded the whole entry of a foreign address, to reset its first position.

**Fix.** It resets only that position. `load_entries` also gives a row without a label or derivation those of the address's earlier rows, so no caller can erase them, and a damaged database gets them back from its log.

**Cost.** None. Credits that were written without a label keep their null column, and a second label that was accepted stays.

**Test.** `address_keeps_its_label_and_index_through_the_role_foreign`.
