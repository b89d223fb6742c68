# N65, K34: an invalidation evicted a deposit that pawl had no copy of

**Found by** the developers of 0.4.0 by reading, and shown by an independent tester (a model) with 38 MB of later payments.

**Cause.** The cache held 32 MiB in memory, a listing read 16,384 transactions, and lost ones were dropped while their origin was full.

**Fix.** Every transaction of the mempool has a copy on disk, synced at the next listing. Lost copies move into the outbox 256 per step, and wait while it is full. In between, their status is 1015 and not 1004.

**What failed.** The first version restored every stored copy after a start of pawl. `replacement_during_a_restart_of_the_miners_pawl_is_mined` then paid an abandoned payment that the running node had expired. The second counted them if the node's `uptime` showed a restart, which [paid an abandoned payment too](abandoned-payment-was-restored.md). So a kill of both processes still loses a payment that no peer has.

The added syncs also shifted the simulator's random numbers. In seed 4 of `finality_resumes_without_a_required_block_and_its_holder_follows`, the honest miner then outran the censor, so no block was ever required and there was no pause to observe. The test now runs 10 seeds, checks each that has started a defense, and needs at least 8 of them.

**Cost.** One write and one deletion per relayed transaction, and disk space for one mempool.

**The wait of an invalidation** was at most 2 s, so that a flood could not delay enforcement, and a start on a fork lost most of a mempool of 100,000 payments. But one listing is finite. The 2 s now start once its transactions are read, and bound only the wait for later arrivals. A start on a fork therefore takes as long as the read of the mempool, during which the gateway gives no template. After 20 s the node is shown as `degraded`.

**Tests.** `payment_that_has_left_the_memory_cache_survives_a_loss_of_the_mempool`, `invalidation_at_the_start_loses_no_payment_of_a_large_mempool`, and the expected failure `open_defect_relayed_payment_that_no_peer_has_survives_a_loss_of_both_processes`.
