# The replacement of a discarded entry skipped the mempool save

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model). `pawl_sendTransaction` acknowledged a replacement. After a crash, litecoind loaded the original from `mempool.dat`, which became final, and the replacement got 1004.

**Cause.** pawl called `savemempool` only if an acceptance removed a conflict. The original was already gone: 32 MiB of newer transactions had evicted it, or an earlier call had removed it and then failed with 1012.

**Fix.** A Bloom filter records the outputs that each replaced, evicted or expired entry spends. An accepted spender of one of them counts as a replacement.

**Cost.** 2 MiB of memory. A false positive treats a payment as a replacement, and so costs a `savemempool`: about 6% per input after a million discarded inputs.

**Open.** The filter does not survive a restart of pawl, and lacks an original that pawl never read. A save for every payment would cover both. It was not built, because it writes the whole mempool per call, and would fail every payment while a save takes over 10 s.

**Tests.** `replacement_of_an_evicted_entry_requires_a_mempool_save`, `replacement_requires_a_mempool_save_if_an_earlier_call_removed_its_conflict`, and `open_defect_replacement_of_an_entry_evicted_before_a_restart_requires_a_mempool_save`.
