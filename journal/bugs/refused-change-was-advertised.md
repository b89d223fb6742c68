# A node advertised its approval of a change that it refuses

**Found by** an independent tester (a model). With an approved, shorter `stake.lock_time`, nodes of 0.3.0 showed 300 approving seats, and nothing changed.

**Cause.** The handshake listed every configured change.

**Fix.** It omits an inapplicable change, unless that can still become applicable.

**Test.** `refused_change_is_not_advertised_as_approved`.
