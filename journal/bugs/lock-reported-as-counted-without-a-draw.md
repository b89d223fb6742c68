# A lock that no draw reads was reported as counted (N92, N125)

**Found by** independent testers (models). In `lock_for_suspended_key_succeeds.py` the key was suspended, and in `lock_counts_while_table_is_frozen.py` the stake was short (C21). `pawl stake lock` exited 0, and `pawl stake show` said `Counted`.

**Cause.** Both commands read only the output's `staked_amount`. They ignored `is_suspended`, and no method showed that the draw repeats the previous table.

**Fix.** `lock` refuses a suspended key before it pays. `pawl_getWorkChain` has `stake_shortfall`, from the function that C21 uses. While that is positive, a lock counts only if the stake table has all of its key's stake. `fetch_counted_stake` decides both for `show` and for the exit status.

**Rejected.** Refusing a lock below the shortfall. Small stakers could then not end it together. Such a lock is sent after a warning, and the command exits 1 until it counts.

**Cost.** A top-up or renewal for a suspended key must wait for its signer. While the stake is short, the table does not say which outputs it has, so a top-up makes `show` say `no` for the key's older locks too.

**Tests.** `nothing_is_locked_for_a_suspended_key` and `lock_is_not_reported_as_counted_while_the_stake_is_short`.
