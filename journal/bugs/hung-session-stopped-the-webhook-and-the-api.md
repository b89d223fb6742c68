# Hung sessions stopped the webhook and the API (N36)

**Found by** an independent tester (a model), with `hung_session_stops_webhook.py`: it paused the backends of those sessions. Nothing was delivered or registered, and `/ready` stayed 200.

**Cause.** The limit of 60 s was a watchdog that only crediting's thread had. The blocking `postgres` crate cannot abandon a call.

**Fix.** The deadline is part of the session: `Session::call_client` runs every call of `tokio-postgres` under a timeout, and a session that had one is never used again. So the webhook, the API, the pending list, the audit and the subcommands all have it, and the first three connect again.
For `/ready`, each interface records when it last worked: the webhook when its cursor moves or has no credit after it, and the API when a probe has passed through a queue and the database. That one rule covers a hang, a refused login, a blocked thread and a failing receiver.

**Rejected.** One watchdog for all threads, with an exit: a slow query of the API, or a lock on the pending list, would then stop crediting. Judging the API by its requests: an idle API would look healthy, and a refused request unhealthy.

**Cost.** Two reads of the cursor every 2 s with the API. `/ready` fails while the receiver does, so a load balancer that checks it also takes the API out. A subcommand's statement now has 60 s, unless it scans a table.

**Test.** `hung_sessions_of_the_webhook_and_the_api_fail_readiness_and_are_replaced`.
