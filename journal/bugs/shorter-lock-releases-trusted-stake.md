# A change released stake that trusted records relied on

**Found by** an independent tester (a model).

**How it showed.** Signers approved a trusting period of 2 days and a lock time of 3 days. Four days later a former quorum had its stake back, and signed another history. `pawl deposits`, whose record was still trusted for 7 days, credited a payment on it.

**Cause.** A change was checked only against its own trusting period, and its lock time applies to earlier seats too.

**Fix.** A change cannot lower `stake.lock_time_ms`. Comparing with the current trusting period was rejected, because two changes in a row pass that check.
The reverse mistake exists beside Litecoin, where a change cannot extend a lock: raising both values at once made a record trusted for longer than its members' coins were locked. So the trusting period grows only within the lock time that is already in force.
Both are conditions of a signer's approval and of `pawl change`. They protect a chain of any version, and leave every certified change valid. Test networks are exempt.

By reading, a greater lock time beside Litecoin retires the locks that end within it. That is rule B13, and no later change could make them count again, since the lock time cannot fall.
Not covered: an ended lock's seats last until their cohort is drawn again, so operators there must let `cohort_count` terms pass between the two changes.

**Cost.** Only a recovery can lower the lock time. Raising the trusting period beyond 13 days takes two changes by default.

**Tests.** `no_change_releases_stake_while_an_earlier_record_is_trusted` and `trusting_period_grows_only_within_the_current_lock_time`.
