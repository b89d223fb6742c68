# A copy behind the same pooler changed the original (N146)

**Found by** an independent tester (a model), before the journal's release. pgbouncer mapped `production` and `staging` to equally named databases of two servers. A `set-role` on the copy wrote production's journal, and production replayed it.

**Cause.** The location had the pooler's host and the server's name of the database, which were the same for both.

**Fix.** The location also has the URL's database name. A subcommand writes a journal only if its record has the server's system identifier, which covers a tunnel, or a pooler that routes by user.

**Cost.** After a restore into another cluster at the same URL, a subcommand waits for the first start of the service.

**Test.** `command_on_another_server_at_the_same_location_writes_no_journal`. Only the tester's script covers the two names of a pooler.
