# Audit of payments, credits and recovery

**Problem.** Release 0.2.0 could pay twice, skip a credit or end a chain for a user who followed the manual. Each known case had been fixed. This audit looked for the same kinds on other paths.

**Method.** A model played an exchange's engineer and a node's operator. It used the manual and the debug binary, and read no Rust source. All runs used real processes on one machine.
The 32 Python reproductions of those defects passed. The one in Rust, of a failed merge, was not run.

## What held

| Promise | Tried |
|---|---|
| A wallet's result is true | Lost replies, refusals by a second node, a full or closed output, no salt directory, signals, 12 concurrent commands, offline files, pruned nodes |
| A missing row stops the service | SQLite and PostgreSQL: a middle, the last and all rows; internal transfers; the cursor; dropped tables; a file deleted while it runs |
| A new database skips nothing | A later record, pruned nodes, a recovered chain, Litecoin |
| Each output is one credit | Three outputs of one Litecoin transaction, in both databases |
| Recovery keeps each outcome | Two recoveries in a row, with and without abandoned checkpoints; databases that missed the first; proofs in both verifiers; HTTP and WebSocket cursors |
| The least delay holds | A change, a newer record, a recovery with `--set`, a database of 0.2.0 |
| Data of 0.2.0 opens | Nodes, both databases, accounts, cursors, proofs, a pending transfer, a recovered chain; then the change to version 3 |
| An accepted change keeps finalizing | Three successive changes to extreme values, on four nodes under load |
| Limits hold | Request, header, batch and response sizes; subscriptions; each timeout; 60 slow WebSocket readers, at a peak of 151 MiB |
| Files work as saved | Ten kinds of input with a byte order mark, CRLF, UTF-16, or from a pipe |

## Defects

"Confirmed" means that the case was run again after the fix, on real processes.

| Kind | Case | State |
|---|---|---|
| Pays twice | Beside Litecoin, every refusal had code 1011: a child before its parent, a lock time, and the repetition of a transaction that was already final. | Fixed, confirmed: code 1013, and the repetition succeeds |
| Wrong outcome | A stake lock before a recovery by 0.2.0 "had no effect", because that history has only transfers. | Fixed, confirmed: the answer names `pawl stake show` |
| Unknown outcome | With `--nonce`, the wallet stayed on an isolated node that had accepted the transaction. | Fixed, confirmed |
| Unknown outcome | The recovery guide's loop exits 1 for a paid withdrawal with a memo, from another machine, or signed offline. | Fixed, confirmed |
| Unknown outcome | A node without the history file called an old cursor invalid, and `wallet submit` said "nothing was sent" of a paid file. | Fixed; the cursor confirmed |
| Skips credits | `pawl_getDeposits` with a null cursor omitted the halted chains. | Fixed, confirmed |
| Skips credits | `--rescan` without `--recovery-history` omitted them and exited 0. | Fixed, confirmed |
| Skips credits | The TypeScript feed without a cursor started at its record, and could not cross a recovery. | Fixed, tested |
| Shorter delay | The TypeScript feed stored no minimum, so a newer or a version 1 record lowered it. | Fixed, tested |
| Hides a row | A missing credit whose sender was now watched returned as an internal transfer, with no warning. | Fixed, confirmed: it returns as a credit |
| Hides a row | A missing row that a recovery also abandons is not listed as lost, and the database moves before its rows are counted. | Fixed, confirmed: it needs `--rescan` and `--accept-missing-rows` |
| Books twice | Rows that are written again get new ids, which `WHERE id > :last` reads again. | Unchanged. The manual now requires accounting that is idempotent on the hash and the output index. |
| Wrong sum | The reconciliation query compares heights, which restart at a recovery, and includes lost credits. | The manual has a query for a recovered chain; confirmed on SQLite |
| Never expires | `genesis new` accepted the time 0. It also accepted a revision that permits no change. | Fixed, confirmed |
| Limit | A fragmented WebSocket message above 1 MiB gets no error, and the next request no answer. | Fixed, confirmed: error -32007, then the connection closes |
| Input | `genesis check` read its file twice, so a pipe failed. | Fixed, confirmed |
| Pauses finality | With jq 1.6 and without `pipefail`, the rolling restart of the operations guide did not wait for a node that was down. | Fixed, confirmed |

The defects were where two features meet: a recovery with a cursor, a rescan or an old release, and an error code with the second work chain.

## Lasting checks

The black-box recorder now runs `pawl wallet send` and `pawl deposits` during its faults. Three loops share one account, use two random nodes, and retry as the manual says. Each run passed all 31 checks.

| Scenario | Withdrawals | Attempts | Deposits |
|---|---|---|---|
| `short` | 38 | 72 | 6,523 |
| `crashes` | 90 | 177 | 14,562 |
| `full` | 111 | 283 | 28,161 |

The TypeScript tests run a Litecoin network and two recoveries in a row.

## Not audited

Power loss and the store's merges, the start with 10 million credits, memory over hours, a real conflict, and the recovery of a Litecoin network.
