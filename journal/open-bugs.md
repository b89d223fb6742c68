# The bugs that are open after the first fixes of 0.4.0

The README's known issues have one line for each, and its test. This entry gives their ids. Ids from N110 on are new finds of independent testers (models).

## Tried, and fixed in part

Each has an entry in [bugs/](bugs/README.md) that says what remains and why.

| Ids | What remains |
|---|---|
| N27, K1 | Own coins from unlisted change or MWEB need `--wallet-url`. The chain does not identify them. |
| K5 | A joined row with too few columns equals a valid list. The argument was refuted for complete rows. |
| K6, K21, N45 | A list whose every row is commented out, the fee of a payjoin, and a time that a third failed round repeats. |
| K8, K14 | One form each, after a restore, an interruption or a snapshot. Of K14, only that a final-only node has no limit. [The reasons](crediting-open-defects.md) also cover K9 and K23. |
| K33, K34, K35, K36 | Payments that pawl has never read, and the space of the outbox's clients. |
| K106 | A payment that is `failed` before the public chain diverges, or on a node without a working border node. |
| K26 | Payments from over 14 days before a recovery's anchor. |
| N320 | Regtest, where a coinbase needs no witness commitment. |
| N360, N361, N363 | [What ends a divergence](bugs/border-crash-ended-a-divergence.md). N363 is new since fac1b692. |
| N381 | [A shortened delay after a skipped gap](bugs/gap-ended-crediting.md) is credited. It is new since fac1b692. |
| N382 | By reading, [a first start that finds no journal](bugs/restore-forgot-earlier-files.md). It has no row and no test. |
| N384, N385 | The prices of [N340's fix](bugs/stake-transaction-blocked-payments.md) and of [N287's](bugs/report-ignored-lost-commands.md). N385 is new since fac1b692. |
| K109 | A miner or a saved mempool that has the original, and a replacement that this node has not acknowledged. |
| K18, N342 | [A stall while the command prints its nonce](bugs/stalled-command-lost-its-nonce.md). |
| K80 | A sole archive, and [what an accepted gap includes](bugs/gap-ended-crediting.md#what-remains). |
| K72 | Members that are 0.8 s of round trip apart, which is worse than in fac1b692. Evictions are rarer, and continue. |
| K50, K51, K61, K65 | [The CPU time of catching up](backlog-after-a-loss-of-quorum.md), a reason to hold finality back, honest splits that last the grace, and a conflict with P3. Only K61 has a fix. |
| K57 | It has a test now. [A fix](bugs/load-above-the-capacity-of-checkpoints.md) needs another protocol version. |
| N239 | [A copy that shares the journal directory](bugs/limit-forgot-lost-credits.md) uses up the credit limit. It is new since fac1b692. |
| N123 | Omitted stake resumes by default. Unlocking it would break the promise that it does. |
| K87, K88, K89, N240, K64, N104, N105 | The parts that their entries name. |
| K52, K53 | 50,000 a second holds on sixteen machines. At 75,000, [the busiest senders stall](capacity-under-overload.md#what-stands-in-the-way) and fill the mempool. Five nodes keep about 40% of their capacity past it. |

## Not reached

| Area | Ids |
|---|---|
| Wallet | K19, K20 |
| Litecoin | K29, K39, K46, K108; and with [unbuilt designs](litecoin-open-defects.md), K27, K37, K38, K42 |
| Crediting | K9, K10, K22 |
| Finality | N103, N242, K56, K58, K59, K60, K62, K74, K77, K117 |
| Operations | K76, K78, K105 |
| Promises and tests, which have no line in the README | K91, K92, K93, K95, K96, K97, K98, K100, K118 |

## Probably gone, without a test of their own

| Id | Evidence |
|---|---|
| N49 | Its script passes since a descriptor has a reserve. It ran once. |
| K41, K43 | The fixes of N78 and N81 cover the forms that their scripts show. |
| K48 | The cause of N100 is fixed, and 1,000 nodes have not run again. |
