# The exchange's own coins stayed a valid credit (N27, K1)

**Found by** an independent tester (a model). Customers paid 10 coins, and the valid credits were 15: the exchange had paid a deposit address from its wallet's change, or from MWEB. Registering the change address and a rescan changed nothing.

**Cause.** Only a transfer's first scan compared its first input with the registry. The chain does not show who owns unlisted change or an MWEB coin.

**Fix.** Three parts.

- With `--wallet-url`, no transfer to a deposit address is scanned until each wallet has said whether it paid it. `gettransaction` has a `fee` if any input is the wallet's. A payment out of MWEB is matched by its block, recipient and amount. Such a transfer is held.
- If any later scan would hold a transfer that has a credit, the credit is disputed: it is invalid until `resolve` confirms it. One function now decides validity for the API, the webhook, `compare`, `reconcile` and `export`, which had four copies of the rule.
- `reconcile` names each valid credit that the wallet has paid.

**Rejected.** Moving the row to `pawl_internal_transfers`: the books may have it, and a reader of `id` would never learn of that. Taking the wallet from `PAWL_WORK_CHAIN_URL`: an exported variable for another command would make crediting depend on that node, or on a wallet that is not the exchange's. `listsinceblock` alone: it omits a payment whose outputs the wallet takes for change.

**Cost.** With a wallet, crediting depends on it, and a backfill of old blocks beside Litecoin reads its whole history once. Without one, unlisted change and MWEB are still credited, and only `reconcile` shows that. Release 0.4.0 kept no record of `resolve`, so a credit of that release is not disputed if it knew the sender. A role that reads `pawl_invalid_credits` on PostgreSQL needs `SELECT` on `pawl_credit_reviews`.

**Test.** `credit_whose_sender_is_registered_later_is_invalid_until_it_is_resolved`, `resolved_credit_is_not_disputed_also_if_an_earlier_release_resolved_it`, `payment_of_a_wallet_is_held_and_nothing_is_credited_without_its_answer`, and on Litecoin `own_payment_from_unlisted_change_or_mweb_is_held_or_disputed_with_the_wallet`, which also shows the three credits without the wallet.
