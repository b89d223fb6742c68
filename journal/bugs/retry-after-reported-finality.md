# Open: a retry after a reported success exits 1

> Replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md).

Found by an independent tester (a model), in the [fix for equal payments](retry-reported-another-payment.md). Release 0.3.0 exits 0.

**No fix is possible for a transfer or a lock.** Take two histories, with the same recipient, amount and memo:

| | Machine 1 | Machine 2 | The last command must |
|---|---|---|---|
| One withdrawal | | `send` exits 0, then `send --nonce 0` | Exit 0 |
| Two withdrawals | `send` reaches no node, and names nonce 0 | `send` exits 0, then `send --nonce 0` | Exit 1 |

Machine 2 has the same arguments, files and answers in both, and no node has seen machine 1's transaction. A memo does not separate them: two withdrawals to one customer of an exchange that routes by memo share it.
Exit 0 leaves the second history's withdrawal unpaid without a sign. Exit 1 with the final hash lets the caller's records decide, so it stays.

The same holds for unsalted retries on two machines, also after a recovery: one withdrawal that is retried on each, and two that are retried on one each, give both machines the same input. There the wallet exits 0, as release 0.3.0 does.

**Fixed for an unlock.** Equal unlocks ask for one effect, so both histories need exit 0. Markers no longer exclude them. The retry also reads its key from the logs of halted chains; after a recovery it exited 1 with `has no locked stake`.

**Tests.** `account_pays_locks_stake_and_gets_it_back`, `unlock_retry_succeeds_after_a_recovery`, `open_defect_retry_of_a_command_that_reported_finality_succeeds`.
