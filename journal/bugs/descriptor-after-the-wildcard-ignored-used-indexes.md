# A descriptor after `--all-addresses` ignored the used indexes (N24)

**Found by** an independent tester (a model). Indexes 0 to 11 were paid under `--all-addresses`. After a change to a descriptor with a lookahead of 5, payments to 11 and 12 got no row.

**Cause.** The backfill of a new descriptor skipped the wildcard's checkpoints, because those have their rows. But only a scan marks an index as used.

**Fix.** A new or widened descriptor scans them too. Later extensions skip them only while the wildcard is in force, which keeps `--defer-indexes` usable, and its end scans them once more, before new credits.

**Rejected.** Looking each new address up in `pawl_credits`: it needs no node, but is a second way to mark an index, and scans the table without its indexes.

**Cost.** That backfill. Adding a descriptor to a used database needs a start without `--defer-indexes`.

**Test.** Seeds 1 and 3 of `each_payment_to_a_watched_index_has_its_credit_on_sqlite` failed before.
