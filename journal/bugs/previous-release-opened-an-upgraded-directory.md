# Release 0.3.0 opened an upgraded directory

**Found by** an independent tester (a model). A node with `retention = "100years"` was rolled back to release 0.3.0 during its initial sync, and caught up there. Upgraded again after a stop of four terms, it replaced its whole history by a snapshot.

**Cause.** The store gained rows, but kept format version 3. So release 0.3.0 opened it, and never cleared the new row of the initial sync.

**Fix.** The format version is 4. A store's manifest gets it when the store opens, before any write, so this covers every row that release 0.3.0 does not maintain.
A first attempt also changed the version in new placeholders, which two tests of stored data rejected. Only release 0.1.0 reads that, so it stays 3.

**Cost.** No downgrade to release 0.3.0, as the manual already said. That includes a copy that this release's `pawl backup` makes. The encoding is unchanged.

**Test.** `files_of_release_0_3_0_open_whole` expects version 4 in the manifest after the first start.
