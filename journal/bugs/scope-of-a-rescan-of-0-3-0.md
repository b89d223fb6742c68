# A repair distrusted the address log for the wrong rows

**Found by** an independent tester (a model), after [this fix](repair-after-rescan-of-0-3-0.md).

| How it showed | Cause | Fix |
|---|---|---|
| After an upgrade during a rescan, later credits could only be repaired as internal. | The migration marked the whole log as unreliable. | The mark ends at the migration's height. |
| So could credits of a recovered chain. | That height also applied to the new chain. | After a recovery it applies only to halted chains. |
| A credit below `--start-height` silently became internal, if 0.3.0 had pruned its sender before the rescan. | The log says that the sender was watched. | The repair stops. If the internal table is complete, `--external-senders` restores the credit. |

**Cost.** One field in the cursor. In a database that 0.3.0 rescanned, a repair of both tables also stops at a real sweep from before the upgrade whose sender was pruned later. All of a halted chain counts as from before the upgrade.

**Tests.** `rescan_that_was_pending_at_the_migration_does_not_affect_later_credits`, `rescan_of_version_3_does_not_affect_credits_of_a_recovered_chain` and `repair_stops_at_a_credit_below_the_start_height_of_version_3_whose_sender_was_pruned`.
