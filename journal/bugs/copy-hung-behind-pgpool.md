# Nothing was credited behind Pgpool-II (N38)

**Found by** an independent tester (a model), with `copy_hangs_behind_pgpool.py`. The first `COPY` never ended.

**Cause.** The client library sends `COPY` by the extended protocol, with a Sync before the data, which Pgpool-II 4.3 does not handle. The library has no other way to send it.

**Fix.** Before its first insertion, a session runs `SHOW pool_version`, which only Pgpool-II answers. Behind it, rows go in as one `INSERT` from a JSON parameter. Elsewhere `COPY` stays, so the measured rates do.

**Tried.** Letting the unique index refuse a repeated row, as with `COPY`. In some runs Pgpool-II then reported an aborted transaction after `ROLLBACK TO`, so the statement counts its conflicts instead.

**Cost.** PostgreSQL logs one error for that statement for each session that inserts. The rate behind Pgpool-II was not measured.

**Test.** `deposits_are_credited_behind_pgpool`, for which CI installs `pgpool2`.
