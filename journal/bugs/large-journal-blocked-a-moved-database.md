# A large journal ended every start at a new URL (N286)

**Found by** an independent tester (a model), on PostgreSQL with a slow disk. Each start ended with the timeout for idle transactions, and began from nothing.

**Cause.** The first transaction imported the former journal with one synced write for 32 commands, and sent no statement meanwhile.

**Fix.** An import syncs once for 16 MiB, which is about 70,000 single registrations (calculated). A start with a new journal also turns that timeout off, as a recovery does.

**Test.** `import_of_a_journal_takes_no_more_writes_for_many_small_commands`.
