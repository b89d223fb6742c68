# A rescan forgot watched addresses

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

An independent tester (a model) found it. `--rescan` accepted a `pawl_address_changes` that had lost rows, and later deposits to those addresses were skipped.

**Cause.** The repair accepted any log.

**Fix.** The state has a digest of the watched set. A damaged log is accepted only if the file restores that set, or with `--accept-missing-rows`.

**Cost.** One more hash per address.

**Test.** `a_rescan_forgets_no_address_whose_row_is_lost`.
