# A repair wrote an internal transfer as a credit

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

**Found by** an independent tester (a model).

**How it showed.** A rescan for a cold wallet stopped at a pruned hot wallet. The operator listed that wallet again, and the transfer became internal. After the row was lost, `--rescan` wrote it as a credit.

**Cause.** A rescan classifies with the list of its own time. A repair assumed the list at the recipient's addition. They differ whenever a sender is added while a rescan is pending.
The repair also trusted the log for checkpoints that `--rescan-from` or a hidden recovery had added to the range, and after the log itself had lost rows.

**Fix.** The repair's own rule is gone. A row of the first scan follows the log, unless the cursor records that the log is inexact. Any other row follows the rule of a rescan.
If the log allows the other table too, and that table lacks rows, the repair stops. The cursor also keeps the keys of the credits that the log does not identify as credits, so those need no stop.

**Cost.** Four new fields in the cursor. A rescan makes one more indexed query for a transfer whose sender was listed after it. A repair stops in these cases, in which it used to guess:

- A late credit was lost before its sender was listed, or 0.3.0 listed that sender, or the cursor already has 1,000 keys.
- Both tables lack rows, and the sender of a late internal transfer was listed after its recipient.
- A late internal transfer is from one of `--external-senders`.

**Tests.** `tests/service/repaired_tables.rs` and `repair_keeps_the_table_of_a_transfer_from_a_wallet_without_rows_or_stops`.

The seeded model missed the fault because each of its senders was paid before it paid, so an earlier row always decided. It also applied each remedy before the cursor could move.
It now has funded wallets and a foreign address, and asserts the transfer that each stop names and the row that the remedy writes.
