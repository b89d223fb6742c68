# A payment that a border fork mined during a restart was lost

**Found by** an independent tester (a model). A deposit reached the border node while pawl was down, a heavier fork mined it, and no enforcing node ever saw it.

**Cause.** At a connection pawl read only the border node's mempool, which the fork had emptied.

**Fix.** After it connects to the border or the enforcing node, pawl walks back from the border node's tip if that is on a refused fork, and retains the transactions that the pivot chain lacks.
The fork is still refused at its first header, before any body is read. No block of it reaches the enforcing node, no peer is asked for one, and a fork that appears during a session is not read.

**Cost.** Up to 1,024 blocks or 16 MiB from the operator's own node per connection. Older blocks of the fork are not read.

**Test.** `payment_that_a_border_fork_mines_during_a_restart_reaches_the_miners`.
