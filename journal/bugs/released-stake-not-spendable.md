# Released stake could not be spent

**Found by** an independent tester (a model). While the owner had a pending transaction, error 1013 stated the balance from before the release.

**Cause.** The mempool keeps a copy of each pending sender's account, which follows the changes that the ledger reports. The ledger did not report a release, the only change of an account that no block makes.

**Fix.** It reports the owners. There is no cost.

**Tests.** `released_stake_is_spendable_while_its_owner_has_a_pending_transaction`. `acknowledged_model.rs` spends whole balances across releases.
