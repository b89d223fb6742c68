# A repair credited foreign addresses

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

An independent tester (a model) found it. After a list, `--all-addresses` and a list again, a repair credited earlier withdrawals and internal transfers.

**Cause.** The state assumed that `--all-addresses` had applied from the first checkpoint.

**Fix.** It stores the heights that had a list. A repair of internal transfers with `--all-addresses` is refused.

**Cost.** None. A change to `--all-addresses` that 0.3.0 made was not stored, so such a database still has the fault.

**Test.** `a_repair_applies_the_list_that_preceded_all_addresses`.
