# `--defer-indexes` credited a displaced deposit twice

**Found by** an independent tester (a model). After `--previous-chain`, the recovered network mined a credited deposit again, and it got a second row. The unique index could then not be built.

**Cause.** The service allowed the option from the recovered network's first new credit on. A deposit of a displaced block can be mined again at any later height.

**Fix.** A database that `--previous-chain` has moved always refuses the option.

**Cost.** Such a database credits at the rate with indexes.

**Test.** `displaced_deposit_that_is_mined_after_a_new_credit_gets_no_second_row`.
