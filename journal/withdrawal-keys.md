# A withdrawal is a key and a nonce

Replaces the designs of `wallet-payment-identity.md`, `retry-with-an-unknown-salt.md`, `retry-after-reported-finality.md`, `retry-lookup-asks-every-node.md`, `stale-node-removed-a-report-marker.md`,
`unwritable-salt-directory.md`, `mixed-releases-took-one-nonce.md`, `salt-appends-hide-a-stalled-lock.md`, `unlock-retry.md` and `wallet-trusts-its-nodes.md`, and the mechanism of `wallet-cross-check.md`.

**Problem.** The wallet was never told which withdrawal it ran. It guessed from a salt log, report markers and a search of the chain. Seven known issues remained, and three of their tests said that two cases with different right answers had equal inputs.
In an abstract model with 1,000 seeds, that wallet reported a false success in 45, and in 970 beside a lying node. A journal in the wallet that maps keys to nonces paid twice in 477 seeds with restores, and in 731 with two machines.

**Invariant.** The transactions of a withdrawal are a function of the account, its key, its nonce and its content: one payment and one cancellation per chain id. A command reports an outcome only for one of those hashes.
With `--committee` it needs a verified receipt proof of that hash.

## Decisions

| Question | Options | Choice |
|---|---|---|
| `--nonce` without a key | The design note signs without a salt. Or draw a random key. | A random key. Without a salt, two equal withdrawals with one nonce both exit 0 for one payment. An earlier reproduction has exactly that case, so the note would have reopened it (by reading). |
| How to ask several nodes | Keep one preferred node with failover, a cross-check and a lookup for refusals. Or poll each node by itself, and decide from their last reports. | The second. With a preferred node, a liar that answers `pending` delays a proven result forever. One poller per node also replaces three mechanisms. The cost is one poll per listed node. |
| When to look up the other hashes | At the start, or once a node says that the nonce is used | The second. The question is then about final state, and an ordinary payment needs no further call. |
| Another transaction has the nonce | Report a failure, or nothing | A receipt has no nonce, so no proof shows it. Status 6 rests on the nodes' agreement, and is 7 with `--committee`. |
| A command without `--nonce` loses its nonce | Sign again with the next one, or exit | Exit. A false `failed` would make the wallet itself pay twice, and a killed command would have printed two nonces. |
| The account lock | Delete it with the salt log, or keep it | Keep it for commands without `--nonce`, as empty files. Concurrent commands of one machine are promised to succeed. |
| Status 1 | A generic error, or undecided | Undecided, so that every unforeseen error gives the safe advice. Its message keeps the phrases that older scripts match. |

## What went wrong

- A retry with `--nonce` alone first printed its new random key in its advice. If the first attempt then won, the advised command exited 6, "has no effect", for a paid withdrawal. Found by reading a script's output. Such a command now prints no key.
- Such a retry exits 4 while the first attempt is pending, and names its hash. Waiting instead was rejected: it could only end in 7, which decides nothing either.
- I assumed that a transfer of 0 units is always admitted. The mempool refuses it from an account without a balance, since transfers have no fee. `cancellation-without-a-balance.md` has the remedy.
- The model failed 22 of 100 seeds with one honest node beside liars. All had a recovery during a command: the honest node then serves another chain, and is ignored. That is the stated limit without `--committee`, so that variant ends its commands at a recovery. The other two variants do not.

## The model

`crates/pawl/tests/withdrawal_model` runs the real signing, polling and decision code in virtual time, with real BLS proofs. Its nodes are models. Each row is one change to the wallet, and gives the failing seeds (measured in the model):

| Change | With a record, of 30 | Honest nodes, of 100 | One honest node, of 100 |
|---|---|---|---|
| None | 0 | 0 | 0 |
| The key is not in the salt | 6 | 22 | 31 |
| The proof's signature is not verified | 30 | 0 | 0 |
| The proof's hash is not compared | 29 | 0 | 0 |
| Halted chains are not looked up | 12 | 71 | 71 |
| No agreement is required | 0 | 0 | 100 |
| An absence counts at any height | 0 | 5 | 0 |

The last row first passed every seed, because the model's lagging nodes knew every pending transaction. The other rows were measured before that was changed.

The unchanged wallet passed 1,500 seeds of each variant, with about 64,000 withdrawals.

## On processes

One run of 150 s on a shared machine had five nodes under 16 kills, pauses and partitions, and killed a fifth of the wallet commands. Each result was compared with the final ledger.

| Callers | Withdrawals | Result |
|---|---|---|
| With keys, two workers per withdrawal, some with `--committee` or `cancel` | 155 | All decided, each correctly |
| Written for the earlier manual: phrases, and `--nonce` alone | 175 | None paid twice. 76 ended with `an earlier attempt`, and would have to track their hashes. That is the cost of the break. |

## Tests whose interface is gone

All are in `crates/pawl/tests/node`.

| Earlier tests | Replacement in `withdrawals.rs` |
|---|---|
| Retries after a lost response, on another machine, after `track` or after a reported success; the control of the script `wallet_sends_before_printing_nonce` | `retry_with_the_printed_key_pays_once_and_succeeds_on_every_machine` |
| A retry after an equal payment took its nonce; no scan of the chain | `retry_does_not_report_an_equal_payment_that_took_its_nonce` |
| Simultaneous and consecutive retries without salts; stale absence and markers | `equal_payments_with_one_nonce_have_one_success_unless_they_have_one_key` |
| Retries after a recovery or with an unknown salt; failed, stale and pruned lookups | `retries_after_a_recovery_find_the_halted_chains_outcomes_or_pay_once` |
| One nonce accepted through two nodes; a stalled payment and its successor | `stored_nonces_are_all_paid_although_the_first_command_stalls_and_its_node_is_isolated`. Without `--nonce`, two commands can still take one nonce, and the loser gets a true status. |
| A send that is answered with 1007 or 1014 | `retry_is_unresolved_on_a_node_that_lacks_the_history_of_its_nonce` |
| A false `final` | `payment_that_one_node_falsely_reports_as_final_does_not_succeed`, with `--committee` |
| Failures of the salt log and the markers; the lock and the unsalted transactions of 0.3.0 | None, since those files and that code are gone. The first test above runs without a writable home directory. |
| A deferred command with `--nonce` keeps its turn | None: a command with `--nonce` takes no lock. |

`src/account` went from 2,010 lines to 1,663, with `cancel` and proofs added. The model has 570 more.
