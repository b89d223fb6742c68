# N62: a withdrawal was `failed`, and then paid

**Found by** an independent tester (a model). After a fee bump of an MWEB deposit, every spend of that coin got error 1011, although the same call had put it into the mempool.

**Cause.** A failed transaction left a record for each of its MWEB outputs, and its replacement had created the same ones.

**Fix.** A conflict spreads only through outpoints. The stored records of 0.4.0 decide nothing on a chain with MWEB. [The design](../proof-of-failure.md) has the options.

**Cost.** After the upgrade, a payment that has truly failed is `pending` until it is sent again.

**Tests.** `withdrawal_from_a_deposit_with_a_raised_fee_is_paid_and_never_failed`, and `failures_that_fac1b692_has_stored_decide_nothing_until_they_are_proven` on a data directory that the release wrote.
