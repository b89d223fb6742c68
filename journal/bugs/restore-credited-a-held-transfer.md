# A restore credited a held transfer (N280)

**Found by** an independent tester (a model). An `own` address was paid and then became `deposit`, so the transfer was held. After a restore it was a valid credit. A sender that became `foreign` did the same.

**Cause.** A replay applies the roles before the lost checkpoints are scanned again, and a scan uses the present roles.

**Fix.** Invariant: only `resolve` turns an internal transfer into a credit. A `set-role` first logs the keys of the internal transfers that it could release, in its own transaction, so every journal that has the role has them. A scan credits no such key. A replayed `resolve internal` holds its key too.
The start of `--all-addresses` is logged with its checkpoint, since it applied from the restored cursor. [K12](rewritten-credit-became-held.md) is the other direction.

**Rejected.** Deferring the role until the cursor reaches its position: `foreign` must apply at once to a recipient, and a loss of single rows has no such moment. Logging at the scan: each sweep would cost a synced write.

**Cost.** Once a key is held, one more lookup per row. `set-role foreign` reads the internal transfers, and that of a descriptor the registry.

**A wallet** that the restored service lacks had the same effect. So a scan logs the key of each transfer that it holds for `--wallet-url` (`payment_of_a_wallet_stays_held_after_a_restore_without_that_wallet`).

**Tests.** The first three of `tests/service/replay.rs`.

**N301.** An independent tester (a model) showed that the fix had left out disputed credits, which a restore made valid in the same way. Their keys are now logged at the same two moments. The test is `disputed_credit_stays_so_after_a_restore_although_its_sender_became_foreign`.
