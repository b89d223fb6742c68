# Checks that changed after they failed

An independent tester (a model), who wrote none of them, ran their earlier forms on 3770cbb. None showed a bug that the README lacks.

## The simulator

One campaign had all these changes undone: 7defd7c (a node without a retention), b280b8d (a copy of the required block), 62bd15b (smaller clock steps), bc07276 (`Freshness`), b72e7d4 (`LedgerAudit`) and 61f209f (`Approval`).
It ran 500 seeds from 0, 500 from 100,000,000, and 11 that once failed. All passed.

That is weak evidence. The first failures were a few among tens of thousands of seeds, and an old seed no longer gives its old run. The first three changes still exclude faults that are known issues, each with a test of its own.
By reading, the earlier `LedgerAudit` and `Approval` compared different heights, and their replacements are as strict. `Freshness` exempts a lag only in a run with a faulty key, which is the known issue of a false lease.

Without any exemption (2dfc19b, 8a00dd7), `UnsyncedVote` would fail in three of those seeds. That form is wrong there. In 222 the Prepare has a prepare quorum, for which rule A6 needs no blocks, and an honest Prepare of that checkpoint had passed the check.
In 100000380 and 100000441 a signer repeats a request that had passed it.

## Tests

| Earlier form | Result | Judgment |
|---|---|---|
| 3f6eb71: a page without a cursor has the newest deposit | Fails in 2 of 40 runs | Wrong: only an empty page means caught up. By reading, a short page is at most 5 s stale. The replacement demands the same deposits by cursor. |
| 3f6eb71: idle links | Fails in 40 of 40 | Wrong: its setup receives a frame where it expects a connection. The assertions are unchanged. |
| 3f6eb71: with 150 s blocks, defense starts within 4.5 hours | Passes; fails in 2 of seeds 1 to 12, with 5.9 and 8.9 hours | A known issue |
| 0e796ad, 4488f5b: no deposit waits 5,000 s before defense | Passes, also in those 12 seeds | The count of blocks hides nothing in these seeds. |
| d65a029: a p99 below 3,600 s in defense | Passes; fails in 2 of those 12, with up to 3,794 s | [Wrong](bugs/cancelled-payment-paid.md): both seeds are within 300 s of the wait for an honest block. |
| ab6dc77: no limit at 4,000 transactions a second | Passes | |
| 4055ec9: the simulator's distant node | Passes | |
| 0d1247c, cb619fe: two pruning nodes have equal rows | Both fail, by 1 and 2 rows of receipts | Wrong: each node prunes from its own durable checkpoint (rule N1). The replacement still demands equality. |
| e462d58: a busy node fetches 30 blocks in under 30 round trips | Fails with 61 | Wrong for [the present fix](backlog-download.md), which counts bytes: its peer sends one body of one transfer per response. With whole responses it takes 3. The three replacements have real sizes, and also pass with short ids forced on. Links below 100 ms get no requests ahead, a known issue if their latency rises. |
| c527ced: `link_churn.rs` printed its stalls, and asserted nothing | At most 27 s up to 300 dials a second. At 1,000: 16, 27, 35, 114 and all 300 s | A known issue. Its test has the limit of 30 s, which the campaign's median of 240 s does not replace. |

## Not run

- The load generator without redirects (c47bbb1, 7cf59dc). It failed in `peak-attack`, which needs 100 cores. The replacement is less strict, so a client of one saturated node may still be refused for a minute.
- `throughput.toml`, which needs 17 hosts.
- The forms before cf3adc0, 234fbef and 319ebb8, and the overload test of 42 s, which were examined earlier.
