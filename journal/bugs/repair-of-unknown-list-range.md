# A repair credited withdrawals after 0.3.0 had changed to `--all-addresses`

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

**Found by** a developer (a model), as the rest of [an earlier fix](repair-credits-foreign-addresses.md).

**Cause.** That release did not store the height of the change, so a repair credited every transfer from the start.

**Fix.** The list is taken to end at the first credit to an address that was never listed. That is never too early.

**Cost.** If the first such credits are the missing ones, the repair reports them as still missing.

**Test.** `repair_credits_no_withdrawal_if_the_end_of_the_list_was_not_stored`.
