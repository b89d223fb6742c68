# A stalled node answers as current, and two tests race

All three are open. They appeared on ae7994b7, while simulator seeds ran beside the CI.

**Seed 52000986** fails Freshness and P6. Node 7 has a key without stake, and ends at checkpoint 38 of 52. At 478.8 s it still receives certificate 40 from several peers, and requests epochs.
Its wall clock is set at 478.939 s, and at 479 s it is current, with a staleness of 45 s that it reports as 549 ms. Neither the stall nor the answer is traced, and no earlier commit was tried.

**Two tests failed once each,** and had passed on nearly the same code 15 minutes earlier. The causes are from reading:

| Test | Failure | Likely cause |
|---|---|---|
| `lists all of 46 unfinalized transfers on request`, in a browser | 21 rows, expected 40 | The test waits for the 21st row and then counts. Either the page was still adding rows, or the node returned a short page. |
| `one_payment_is_paid_if_a_saved_mempool_restores_a_replaced_one` | Error 1001, "the enforcing node does not answer, or is catching up" | `send_through_pawl` does not wait until a restarted pawl is ready. |
