# A checkpoint was executed during an invalidation

**Found by** the simulator, with `pawl simulate --bitcoin --first-seed 32001333 --seed-count 1`: two checkpoints were reported while they were not on the node's active chain.

**Cause.** The product was wrong, not the checker. Before `invalidateblock`, pawl marks the branches that fork below its checkpoint (rule B5), here at height 152.
While the call was outstanding, it executed checkpoints up to height 157. The node then switched to an unmarked branch that forked at 155.

**Fix.** Rule B6 now also waits for an outstanding `invalidateblock` or `reconsiderblock`.

**Cost.** A checkpoint can wait for one such call.

**Test.** `slow_invalidation_delays_the_execution_of_checkpoints`. The simulator now checks this part of the rule in every run.
