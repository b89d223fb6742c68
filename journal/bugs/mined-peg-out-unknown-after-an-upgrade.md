# A mined payment out of MWEB was unknown after an upgrade

**Found by** an independent tester (a model). `pawl_getTransaction` answered 1004 for a payment that was mined under 0.3.0, until its block was final.

**Cause.** Kernels were indexed only when a block was stored or finalized, and 0.3.0 indexed none.

**Fix.** The first start indexes the kernels of the unfinalized blocks.

**Cost.** One read of those blocks, and one metadata row.

**Test.** `kernel_of_a_stored_block_is_indexed_once`, on a constructed store. The tester's script used data that 0.3.0 wrote.
