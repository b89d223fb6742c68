# A restore turned a credit into an internal transfer

An independent tester (a model) found it. A sender was listed after its transfer had been credited. After the restore of an older backup, the transfer was written to `pawl_internal_transfers`, silently.

**Cause.** The sender was added from the restored cursor. The time of its first addition is lost with the restore, and a restored database equals one whose service was down. No rule can choose the right table.

**Fix.** The service stops and names the transfer if only a newly added sender makes it internal, and it was certified before both the file's last change and the service's start.
`--accept-internal-transfers`, or a run without the sender, decides. Protocol version 1 has no certified time, so there the nodes' height at the start is the bound.

**Cost.** The service also stops without a restore, if an address that was added during downtime paid a watched address before the file's last change.

**Test.** `a_transfer_that_precedes_the_listing_of_its_sender_needs_a_decision`.
