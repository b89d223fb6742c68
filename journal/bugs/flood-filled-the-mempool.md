# A flood of a better rank kept a deposit out of the mempool

**Cause.** Blocks gave the [oldest transfers](../oldest-transfers.md) an eighth, but admission and eviction knew only the rank. That contradicted P6.

**Invariant.** Whatever else is submitted, each attempt of a funded next transfer has a chance above 0 to enter a mempool, and it then stays until it is mined.

| Option | Why not |
|---|---|
| Never evict the oldest eighth | It passes the old test, in which the deposit comes first. A later deposit is still refused. |
| A reserve that is first come, first served | The flood refills it after each block, before any retry. The same holds for a chance that falls linearly to 0. |
| A rotation over the addresses | An attacker creates accounts ahead of the cursor faster than blocks move it. |
| A random number per attempt | Retries are nearly free, so the attacker needs no accounts. It would also need randomness in the mempool. |
| A draw of senders per pivot tip, whose chance halves as the reserve fills | Kept. The reserve grows with the logarithm of the contenders. |

**Wrong guess.** I let the winners wait for their turn by age. The reserve then turns over once per rotation of the whole mempool, and a test's deposit did not enter in 500 blocks.
Winners now get a sixteenth of each block, which raises the chance about eight times (calculated).

**Limits.** The chance is inversely proportional to the attacker's accounts, and a sender that arrives after the flood has about a third of the mean. A miner can choose the hash of its own blocks, but not that of honest ones.

**Tests.** `transfer_is_mined_beside_a_flood_that_fills_the_mempool`, `transfer_enters_a_full_mempool_and_is_then_in_every_block`, `next_transfer_of_a_client_is_relayed_again_before_a_flood_of_a_better_rank`.
