# A `combo()` descriptor lost a deposit to the next index (N110)

**Found by** an independent tester (a model). Indexes 6,000 and 12,000 were paid as Bech32, and the legacy address of 12,001 then got no row.

**Cause.** `combo` becomes three descriptors, and each counted its own used indexes.

**Fix.** `mark_used` marks the index in each descriptor whose innermost script has the same keys. That needs no stored group, so it also covers existing databases, by the scan of their first start, and a wallet that lists the types separately.

**Cost.** Each address type has as many addresses as the most used one.

**Test.** `address_types_of_one_key_share_their_used_indexes`.
