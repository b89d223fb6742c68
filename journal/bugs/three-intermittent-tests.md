# Three intermittent tests, and their causes

| Test | Failure | Cause | Fix |
|---|---|---|---|
| `lists all of 46 unfinalized transfers on request`, in a browser | 21 rows, expected 40 | **The page.** It read the row limit before its request and again after it. A click in between made it show the 21 transfers of the shorter request as a complete list, until the next refresh. | It reads the limit once. A new test clicks while the answer is held back, and fails without the fix. |
| `standby_replaces_the_active_node_within_the_documented_time` | A takeover after a kill took 2.2 s instead of 1 s, with about one chain id in 20 | **The simulator.** It closed a killed node's connection to the guard at once, so a call in transit arrived after the close and took the guard lease again. TCP delivers them in order. | The close travels like a call. 200 chain ids then passed with the same limit. |
| `one_payment_is_paid_if_a_saved_mempool_restores_a_replaced_one` | Error 1001 from a restarted node | **The test,** by reading. It waited for a final height that the node had on its disk, and sent before the node had reached litecoind. | Its helper repeats a request after 1001, as the manual tells clients to. Every other error still fails it. |

I had guessed that the first was a race in the test, and that the second was a failover bug. Both guesses were wrong.
