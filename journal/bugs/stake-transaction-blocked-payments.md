# A stake transaction without effect blocked later payments (N59, N137)

**Found by** independent testers (models). After two `stake unlock` commands between two blocks, or after evidence had overtaken an unlock, the account's acknowledged payments stayed `pending`.

**Cause.** A transaction that cannot apply does not use its nonce, and only the account's key can sign another one. No check at admission can prevent that, because the state changes later.

**Fix.** The invariant: a command that has taken a nonce sees to it that the nonce is used. A waiting stake command reads its stake. If that is unlocked, forfeited or another owner's, and the node offers the command's nonce as the next, it sends its own cancellation and exits 5. An unlock also takes the nonce of an equal pending one, so both commands follow one transaction and exit 0.

Refusing the second unlock in the mempool was rejected: it needs a scan of the sender's queue before the signature is verified, and covers no evidence.

**Limit.** A command that was killed, or ended at `--wait=accepted`, cancels nothing until it is repeated. Any command without `--nonce` also replaces its transaction, as before.

**Test.** `stake_transaction_that_cannot_take_effect_blocks_no_payment`, in which an unlock overtakes a lock.

## Regressions that an independent tester (a model) found

| Id | Fault | Fix | Test |
|---|---|---|---|
| N340 | One lying node got the cancellation of a valid unlock. | Every listed node must show the stake as unusable and the nonce as unused. | `one_node_gets_no_cancellation_of_a_valid_unlock` |
| N341 | The cancellation took the nonce that a concurrent payment had read. | It is sent under the account's lock. | Only the tester's script, which is a race |
| N343 | An unlock looked up each pending nonce under the lock, and starved behind a backlog. | It looks up the newest eight at once. After an older equal unlock, it cancels itself. | `unlock_does_not_look_up_each_transaction_of_a_backlog` |

**N384, open.** The same tester showed the cost of the fix for N340: while any listed node is down, a stake command does not cancel itself, and the account's later payments stay blocked. `cancel_inapplicable_action` drops the error, so the timeout names neither the cause nor the node. The script is `defects/open_defect_unreachable_node_prevents_cancellation.py`.
