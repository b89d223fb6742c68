# A cancellation needs no balance

Amends `withdrawal-keys.md`.

**Problem.** A caller that was written from the manual alone ran 60 withdrawals from an account that could pay 25. It had two machines' workers for each withdrawal, killed commands at random, and used five nodes that were paused, killed or wiped. It cancelled what it could not pay.
The mempool refused every transfer from an empty account, so the other 35 stayed undecided after 170 s and 1,716 refused cancellations (measured on processes, on a shared machine).

| Option | Result |
|---|---|
| Fund the account first | The payment can then win, although the exchange has decided to refund it. |
| Admit any transfer of 0 units | Transfers have no fee, so a key without funds could send without limit, and each would add an account to the state. |
| Admit a transfer to the sender itself, if its nonce is positive | Chosen. Such an account once had funds, and is already in the state. An attacker saves one unit per account, and those transactions have the lowest rank. |

An account that has never had funds still cannot cancel. With the change, the same run decided all 60 in under a minute: 25 paid, as in the ledger, and 35 cancelled.

## Also found

- `cancel` exited 4, "fix the cause", while the payment was pending or mined, although nothing could be fixed. Either command now waits while a node holds the other's transaction, and exits 8 or 5.
- The advice after a failure printed the caller's key unquoted in an option, so `w 1` became two arguments. It now names only a key that the command drew.
- The manual offered `wallet track` to resume a wait, and status 6 as "pay with a new key". For the hash of a cancellation that lost, that pays twice. Status 7 would not do, since the procedure for payments without a key needs to tell a failed attempt from an unknown one. The message and the manual now say that `track` describes one transaction.
