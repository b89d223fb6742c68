# Blocks were submitted to a node that was reindexing

**Found by** an independent tester (a model). With a slow import thread, up to 1.4 MB of a border or final-only node's `blk00000.dat` was overwritten.

**Cause.** Only the enforcing role waited for an import. Litecoin Core's `FindBlockPos` appends a submitted block at the size that it knows of the file, which during a reindex is the scan's offset.
The wait itself guessed: it took 5 s without progress for a wrong setting, and stopped a starting pawl.

**Fix.** Every role waits while the node is in initial block download and `getmempoolinfo` shows `loaded` as false. `ThreadImport` sets that flag after the import, so no timeout is needed.

**Cost.** One more call per connection.

**Test.** `no_node_gets_a_session_during_its_import`, which holds each import open with a named pipe.
