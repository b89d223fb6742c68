# Two open defects beside Litecoin: a fork's payments, and a paused pawl

**Found by** an independent tester (a model). Release 0.3.0 has both. Neither was fixed at first.

**A payment that the border node's heavier fork mines while pawl is down** never reaches the miners. It has left the border node's mempool, and rule S5 refuses the fork without a request for its bodies.
A fix needs an exception to that rule, with a bound on the reads. The payer or payee can send the payment with `pawl_sendTransaction`.
The test is `open_defect_payment_that_a_border_fork_mines_during_a_restart_reaches_the_miners`.

**While pawl is paused**, its enforcing node gives templates on an old tip. Miners are admitted by pawl's peer connection, which the kernel keeps open until the node's timeout of 20 minutes.
A fix needs a second process that closes it. The test is `miners_get_no_template_while_pawl_is_paused`.

[The templates](templates-while-pawl-hangs.md) were fixed later. A repair for [the fork](payment-in-a-missed-border-fork.md) was undone.
