# The page shows only what the node has evidence for

Replaces the choice of one upper bound in `page-credit-time.md`, and the browser's clock in `page-understates-lag.md` and `page-wait-omits-pause.md`.

**Problem.** An independent tester (a model) found eight false statements on the node's page and in the test network's report. Earlier fixes had each added a rule to the page. The eight had four causes:

| Cause | Statements | Rule now |
|---|---|---|
| A second clock | Creditable before it was mined | The present is `time_ms` of the newest status. No module reads the browser's wall clock. |
| State that outlived its chain | The old chain's deposit stayed final. | Another chain id reloads the page. A final answer is shown only while the node repeats it. |
| A guess shown as a fact | The end of a pause as a credit's time; a credit time for a stake lock; "certificates are arriving" | Show both bounds, or say "unknown". |
| A limit or unit that was not shown | 20 of 46 transfers; 10 of 41 violations; "at most 0"; script hashes | Every truncated list gives a count or a way to the rest. |

## Decisions

| Question | Options | Choice |
|---|---|---|
| The node's time | HTTP's `Date` header, or a field of the status | The field. A proxy replaces the header, and it has whole seconds. |
| The reset | A reset function in each of six modules with state, or a reload | The reload. A module that is added later cannot forget it, and a new binary may serve new scripts. The query survives in `history.state`. |
| Addresses beside Litecoin | Store scripts with the receipts, read the mirror's bodies, or ask the enforcing node | The node. Receipts are certified data, and the mirror deletes final bodies. Without `txindex` the call needs the block, so it tries the newest 64 of the checkpoint, then those 100 lower for a matured coinbase. If that fails, the page labels the hash as a script hash. |
| A rounded value beside its bound | More digits, or enough digits | The fewest, from four on, that compare with each bound as the exact value does. With any fixed number, some miss reads "5, expected at most 5". |

## A node that starts during a pause

The false "certificates are arriving" was the node's own status: a download counted as progress. In the simulator, a signer that started 10 s into a pause went through `syncing`, `advancing` and `paused`.

- The certified time alone cannot tell a download from progress. The checkpoint that ends a pause can carry the time of its start.
- A valid lease can: it says that no later certificate existed 5 s ago. So a checkpoint that is executed under one is new.
- That alone gives `waiting` for a whole confirmation delay, since a new node's pivot times start at zero. Reporting `syncing` for that time would refuse lookups after every restart. So after a download, and only until the next checkpoint, the status also uses the timestamp of the oldest unfinalized block. A miner can falsify that, which changes only the status of such a node.
- I expected `syncing` and then `paused`. Between them were 200 ms of `waiting` (measured in the simulator), after the certified blocks had arrived and before the others. Its reason claimed that no block had been mined, and now says that the node has none.

## What the new tests found

The tests of a conflict, a pruned node and a recovered chain run real nodes. Before, only rewritten answers stood for a conflict.

- A pruned node's page was `incomplete`, because it asked for the last 20 certificates. It also said "no transaction with this hash" below "it may be pruned".
- On a recovered chain without its history, no address could be looked up, since every hexadecimal query is first tried as a hash.
- In a conflict, the page kept drawing final blocks, and its lookup advised asking another node, which may not know of the conflict.
