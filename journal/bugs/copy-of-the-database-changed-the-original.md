# A command on a copy of the database changed the original (N140)

**Found by** an independent tester (a model), in the journal of commands before its release. `set-role ADDRESS foreign` on a staging copy was replayed by production, whose deposits to that address then got no row. A service on the copy did the same.

**Cause.** A copy has the original's id and its list of journals. A subcommand accepted a listed journal by the incarnation, which `CREATE DATABASE ... TEMPLATE` keeps, or by the default directory. A service accepted it by the id.

**Fix.** Only the database at one location writes to a journal. The location is the canonical path, or the hosts, the database and the schema that has the tables. A service at another location starts a journal of its own, with the commands and the greatest id of the listed ones. The incarnation now has the database's object id.

A move looks like a copy, and a backup from before a move does not list the newer journal. The first fix told them apart by the times of each journal's first and last use. That [lost commands](restore-skipped-the-journal-of-another-url.md), and was removed.

**Rejected.** A stricter incarnation alone: a physical copy of a server keeps all of it.

**Cost.** A subcommand that names the server differently from the service needs a running instance.

**Tests.** `commands_on_a_copy_never_reach_the_original`. `backup_from_before_a_move_gets_the_commands_of_each_location` also passed before, and guards what the fix could have lost.
