# Final blocks were deleted after a flush that failed

**Found by** an independent tester (a model). With under 50 MiB free on litecoind's volume, the node restarted 22 blocks below the checkpoint, and pawl no longer had those blocks.

**Cause.** Litecoin Core only logs a failed flush, answers `gettxoutsetinfo`, and starts to shut down within 200 ms. pawl took the answer for a completed flush.

**Fix.** A flush counts once the node has answered two more calls, each after 1 s. Otherwise the session ends, and the next one flushes again. A node whose main thread alone stalls for those 2 s would still mislead pawl.

**Cost.** Bodies are deleted 2 s later.

**Test.** `flush_fails_if_the_node_shuts_down_after_its_reply`.
