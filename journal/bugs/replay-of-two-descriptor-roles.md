# A replay of two roles of a descriptor ended every start (N260)

**Found by** an independent tester (a model), with a mistake and its correction after the backup.

**Cause.** A descriptor took one change of role at a time, so the replay deferred the second, and the options then contradicted the first.

**Fix.** A replay refuses nothing. The record keeps every replaced role until all addresses have the newest, so a change may follow another at once.

**Test.** `service_starts_after_a_restore_that_replays_several_roles_of_a_descriptor`.
