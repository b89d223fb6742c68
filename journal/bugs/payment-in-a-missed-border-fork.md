# A payment that a border fork mined during a restart was lost

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model). A deposit reached the border node while pawl was down, a heavier fork mined it, and no enforcing node ever saw it.

**Cause.** At a connection pawl read only the border node's mempool, which the fork had emptied.

**Attempt, undone before its release.** After it connected to the border or the enforcing node, pawl read up to 1,024 blocks or 16 MiB of a refused fork, and retained the transactions that the pivot chain lacked.
That broke the promise that no body of a refused fork is requested, and a second tester (a model) showed two effects:

- The fork held a double spend that no mempool had seen. After a kill of the miner's litecoind, pawl submitted it first, and it became final in place of an acknowledged payment.
- Six fork blocks with 84,000 transactions evicted a retained deposit, and pawl's memory grew from 28 to 85 MiB.

**Why it is open.** A block does not show whether a transaction passed a mempool or was inserted by the fork's miner, who pays no fee. A smaller limit or a later submission would still let that miner revive a cancelled payment. The old bug only delays a payment until it is sent again.

**Tests.** `no_body_of_a_refused_border_fork_is_requested` fails with the attempt. It allows one read of the border node's tip, which the check of `rpcserialversion` makes at each connection and discards. The open defect is `open_defect_payment_that_a_border_fork_mines_during_a_restart_reaches_the_miners`.
