# The service was ready while its node received no blocks

**Found by** an independent tester (a model). With 150 s blocks, `/ready` of `pawl deposits` stayed 200 while the only signer's litecoind was down.

**Cause.** A node without its enforcing node reports `waiting`, and the service took that for a slow block, for up to 20 intervals.

**Fix.** The service polls `pawl_getWorkChain`, and a node without `enforcing_height` does not count as waiting for a block. The stall warning names that cause.

A follower whose own litecoind runs still counts, because no deposit is delayed until it has a block. In a run with the signer's litecoind killed, the follower reported `paused`, and `/ready` was 503, within 6 s of the next block.

**Cost.** One call to each node every 2 s, beside a Bitcoin-family chain.

**Test.** `service_is_ready_between_slow_blocks_until_finality_pauses`.
