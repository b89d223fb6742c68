# The API confirmed registrations in a former primary (N22, N129)

**Found by** an independent tester (a model), with `api_uses_former_primary.py`. After a failover the former primary booted and accepted writes. `POST /v1/addresses` answered 200 from it, and the deposit got no row on the new one. Another found the same for the webhook, with `webhook_uses_former_primary.py`.

**Cause.** Each thread selected a host of the URL for itself, whenever it connected.

**Fix.** The invariant: all connections of an instance use the server of its first one. `Connector` opens every later connection, and accepts only that server's system identifier, timeline and start time. A pooler can change the server under one connection, so each transaction compares them too, in the round trip of its `BEGIN`.
If that server is gone, crediting exits with 75, and the next start selects again. That start had the same fault: it took the first writable host, which is the former primary. It now tries all hosts, and takes the highest timeline.

**Rejected.** Pinning the host's number: a name or a pooler can lead to another server. A random id in the tables: a standby has the same.

**Cost.** A start or a subcommand waits `connect_timeout` for each silent host, also one after the primary. A restart of PostgreSQL behind a paused pooler now restarts the service. If the role may not call `pg_control_system()`, only the start time is compared, and the first writable host is selected.

**Test.** `former_primary_that_accepts_writes_gets_no_registration`.
