# The cost of a relayed and a stored Litecoin transaction

Figures are measured on processes with `scripts/litecoin_load throughput --duration 30`, on 4 cores of a shared machine at a load of 36 to 140, one run each. Differences below 10% are noise.

## Relay

| Build | Mined a second | Direct peers, minutes apart |
|---|---|---|
| Before | 1,634 | 2,349 |
| A ping after each full `inv`, and no fee limit outside MWEB | 1,974 | |
| And `getmempoolancestors` for `getmempoolentry`, in the same request | 1,839 | 2,103 |
| The same, at a load of 36 | 2,044 | 2,788 |

The target of 90% is missed: 87% and 73%. The ratio is worse on the quieter machine, where pawl's path left 8,700 transactions waiting.
The first two changes were not timed separately, and the third is within the noise.
The limit is now the entry node: it spends 520 to 600 µs per transaction, against 310 to 345 with a direct peer. Besides admission it returns each transaction and block as hexadecimal, parses each block from it, and builds a template every 3 s under its main lock. pawl needs 80 µs.
Next would be `getdata` and `block` on the peer connection in place of those calls. A link's quota (S9) also ends near 2,300 of these transactions a second (calculated).

## Storage

A receipt repeated its transaction's hash, sender and memo of 110 bytes for each of 3.8 outputs. A chunk now stores them once: 350 bytes per transaction instead of 850 (calculated). The growth in 20 s fell from 1,720 to between 1,370 and 1,550 bytes.
Most of that rest is temporary: the block's body stays until the node's next flush, after an hour or 256 MiB, and keeps its whole log file alive. What lasts is about 610 bytes (calculated): the receipts, 55 for the index, and 210 for the unspent outputs' recipients.
Compressing the chunks was not tried. It would also halve the memo's hexadecimal, for a new dependency on the read path of every proof.

## Less code: not reached

Counted without tests, `transactions/`, the driver's `mempool`, `invalidation` and `requests`, and the RPC's two files had 3,513 lines in b94fd333, and have about 3,780. The wallets' resubmission adds 160.

I removed the repeated relay of transactions that stay in the template, since the repair of mempools seemed to cover it ("Leave a transaction that stays in the template to the repair of mempools", and its revert). Two simulator tests then missed their deadlines. Repair asks one link every 8 s, which is too slow at two blocks a second.
That would have saved 30 lines. The other candidates are the recent set, which the cache could replace, and one reader for the border and the final-only node: about 70 lines together, by reading. The rest of the growth is what b94fd333 lacked: repair, `failed`, the migration and the operator's methods.

## Two leads, on processes

- **A full outbox** was filled with 2,760 transactions of 96 kB. The next got 1012 and then 1004, and a repeated one its hash. After SIGKILL of pawl and both nodes, all were `pending` and back in the mempool within 48 s. After four blocks, the refused one was acknowledged.
- **The lag behind a border node** gave no false `syncing` at a full block a second. But after a pause in which the border node gained 3,000 blocks, pawl was ready for 5 s: a new lead got the usual grace, although it could be as old as the pause. It now counts at once, as after a start.
