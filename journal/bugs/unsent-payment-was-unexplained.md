# `reconcile` misreported unsent and joint transactions (N131, K21)

**Found by** independent testers (models). An unsent sweep to change, or an unsent MWEB payment, gave `wallet_balance` for a correct wallet. A payjoin gave a negative fee.

**Cause.** A wallet omits the inputs of a transaction that is in no mempool from its balance. They were added back only if a listing had the transaction and its parents showed their amounts.
The wallet's fee is its own inputs less all outputs, so another party's inputs make it negative.

**Fix.** If the balance is too low and the wallet has such a transaction, `withheld_coins.rs` sums the coins that `listunspent` omits and `gettxout` has, and the MWEB inputs of unsent payments. The amount of MWEB change is its transaction's inputs less the rest. Only a sum that equals the difference explains it.
The [earlier objection](../crediting-open-defects.md), that this would hide a lost coin, does not hold: a coin that `gettxout` has is not lost.
A negative fee is now netted against the transaction's outputs under Withdrawals.

**Cost.** In that case, one more `gettransaction` for each payment.

**What remains.** The fee of a joint transaction is under Withdrawals, because neither the wallet nor a node without `txindex` knows it. An unsent transaction that spends only to change is still unexplained if its input is in MWEB, or is the only trace of another such transaction.

**Tests.** `the_reconciliation_guide_explains_the_balance_of_real_wallets` and `inputs_of_another_party_are_no_negative_fee`.
