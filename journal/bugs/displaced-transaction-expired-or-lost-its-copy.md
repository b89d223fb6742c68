# K35: a displaced transaction expired, or lost its only valid copy

**Found by** a review of 0.4.0, by reading.

**Cause.** The expiry bounded an origin that had no other bound. At 4 MiB a row discarded its largest copy, even one from a block that the node had validated.

**Fix.** A displaced row expires only while its origin is half full. The first copy from a connected block is never discarded.

**Cost.** A displaced transaction that no miner takes is submitted every 512 s without an end. Ten blocks can still displace the copy of a largest transaction that the mirror has only had in unconnected blocks, and its mempool never.

**Tests.** `displaced_row_expires_only_if_its_origin_is_half_full`, `altered_copies_do_not_displace_that_of_a_connected_block`.
