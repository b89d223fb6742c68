# The node's page misreported deposits and history (N99)

**Found by** an independent tester (a model), in a browser. The invariant: the page says "not a deposit" only where the transaction's content shows it, and caches nothing that is incomplete.

| Case | Cause | Fix |
|---|---|---|
| A credited payment from MWEB was "Never. Not a deposit". | Its receipt has the hash of the integration transaction. | On a chain with MWEB, the page denies no transaction without outputs, and points to the address. |
| Error 1004 for the proof of a final transfer gave "not a transfer", and stayed cached. I found this by reading. | A lagging node behind a load balancer gives that code too. | It is "unknown", and asked again. |
| Outputs after the 20th had no proof. | A fixed limit | A button shows more. `HASH:INDEX` selects one, and each row of an address has it. |
| The median wait was 499,882 hours. | A miner's timestamp | A wait is capped by the node's own lag or checkpoint age. |
| Script hashes stayed in place of addresses. | The node searched 64 blocks, and the page cached a failed call. | The page repeats the call. Another fix has made the node read the block that the receipt names. |
| A restart hid a refused fork. | Each backend kept its list in memory. | The gadget has one list, and stores it at the next tick. |
| A dead signer had "16 of the last 20". | The summary had no age. | In a pause it says how old the certificates are. |
| A stake lock was creditable. | Its output has a receipt. | `pawl_getTransactionContent` marks it with `is_stake`. |
| `litecoin:ADDRESS` and a short input were asked for 64 digits. | One text for all chains | The page reads BIP 21, and names the chain's format. |

**Cost.** One write of under 1 KiB per tick in which a fork was refused.

**Tests.** Each case has an assertion in `browser/litecoin.test.js` or `browser/node-page.test.js`, which failed on the earlier build. `refused_fork_is_listed_after_a_restart` covers the store.
