# A payment with `--nonce` exited 1 on a recreated test network

Found by the second run of the black-box checker on one machine, whose funding payments never succeeded.

**Cause.** A recreated test network has the same chain id, so an unsalted payment has the same hash. The [marker](retry-reported-another-payment.md) of the first network excluded it.

**Fix.** Before it sends, a command removes the marker of a transaction that a current node does not know. The checker now keeps the markers of its funding payments in its network's directory, and its withdrawals handle `cannot tell`.

**Cost.** One query if a marker exists. A node that is cut off can answer 1004 for a few seconds after finality, and an equal payment's retry through it then exits 0, as in 0.3.0. Through a node that is not yet current, the marker stays.

**Test.** `payment_with_a_nonce_succeeds_on_a_recreated_network`.
