# A second instance stayed behind the stored cursor (N41)

**Found by** an independent tester (a model), with `second_instance_stuck_behind_cursor.py`. Its nodes resynchronized from snapshots while the first instance credited. It kept asking them for a pruned checkpoint that the database had long passed.

**Cause.** A stream was restarted at the stored cursor only if it was ahead of it.

**Fix.** It is also restarted if it is behind, and has received nothing for 5 s. Without that wait, two healthy instances would discard each other's downloads at every checkpoint.

**Cost.** Such an instance takes over up to 5 s later than it could.

**Test.** `instance_whose_nodes_have_pruned_its_position_continues_at_the_stored_cursor`.
