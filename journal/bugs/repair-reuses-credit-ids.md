# A repair gave the id of a missing row to another deposit

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

An independent tester (a model) found it. After the last rows of `pawl_credits` were lost, a new deposit got one of their ids, so `WHERE id > :last` never returned it.

**Cause.** SQLite continues from the greatest id in the table. A PostgreSQL sequence also moves back when its table is restored.

**Fix.** The service assigns the ids, above the greatest one that the cursor has ever named.

**Cost.** `pawl_cursor.version` is 4, so 0.3.0, which would use the outdated sequence, refuses the database.

**Test.** `a_repair_gives_no_id_to_another_deposit`.

A rewritten row still gets a new id. Its old one would lie below rows that were committed earlier, so a reader that had passed the gap would never see it.
