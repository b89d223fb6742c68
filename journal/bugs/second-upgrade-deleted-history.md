# A second upgrade deleted final history

**Found by** an independent tester (a model). A migration was killed between its commit and the deletion of `chain.sqlite`. Release 0.1.0 then finalized more, and the next upgrade deleted that database.

**Cause.** The marker `chain.migrated` declared the database obsolete, but release 0.1.0 does not read the marker. Between the deletion and the placeholder, that release could also start a new, empty database.

**Fix.** With the marker and a database, the node looks up every row of the database in the store. It replaces the database only if all are there, and otherwise exits and keeps both. The placeholder replaces the database by a rename.

| Rejected | Why |
|---|---|
| A hash of the database in the marker | The markers of releases 0.2.0 and 0.3.0 have none. |
| Migrate again | After those releases the database may be a new one, with less history than the store. |
| Commit by the rename alone | Those releases would delete the store of a directory that still has `chain.incomplete`. |

**Cost.** One more pass over the database, after such a kill only.

**Test.** `database_that_changed_after_its_migration_is_kept`.
