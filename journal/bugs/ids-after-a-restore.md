# A rewritten row has a new id, and a restore can reuse a lost one

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

**Found by** an independent tester (a model). It is open.

Two fixes were built. Each made the open test pass, and each lost a credit for a reader that follows `WHERE id > :last`, so neither was kept.

| Attempt | How it failed |
|---|---|
| A repair gives a row the free id after that of its predecessor in the ledger. | A rescan writes late rows out of ledger order, and the database does not store that order. With two deposits and a late one, all lost, each of the ids 1 to 3 went to another deposit. `a_repair_gives_no_id_to_another_deposit` failed too. |
| A repair restores only the id of the last row, whose hash the cursor has. | No id went to another deposit. But the earlier rows were committed first, with new and greater ids. With 12 of 13 rows lost, a reader that polled after each commit never saw the last one. |

These designs were only examined:

| Design | Why not |
|---|---|
| Write a missing row with its old id. | Rows 1 to 3 are committed, 2 is lost, and the reader has `:last` 3. If it read before the loss it has booked row 2, and otherwise not. The database is the same. The old id loses the credit in the second history, and breaks the commit order. A new id only repeats a key, on which readers must be idempotent. |
| Derive ids from ledger positions. | A late deposit must still get an id above all others, so it can still collide. Ids would no longer start at 1, as the guide shows. |
| Continue from the clock at each start. | No id would be reused, but every rewritten row would get a new one. Today a complete restore gives the same ids unless the address list or a rescan changes the rows. |

A restored database equals one that never had the lost rows, so it cannot know their ids. The manual's two rules cover both cases: keep `:last` in the same database, and book by `transaction_hash` and `output_index`.

**Test.** `open_defect_a_rewritten_row_keeps_its_id`.
