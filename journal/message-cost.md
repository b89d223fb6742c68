# What a peer's message may cost

## Problem

One frame with 27,000 copies of a new transaction held the engine for 290 ms, as often as a peer liked. Each copy was verified, and only requests and address records had a quota.
A repeated `Hello`, `Status`, certificate or announcement was free too. An announcement with 20,000 short ids costs a lookup and a hash for each.

## Options

| Option | Outcome |
|---|---|
| Skip duplicates within a message | Built, and extended to transactions that are still being verified. Alone it leaves distinct transactions, and every other message. |
| Charge everything to the quota for requests | Not built. Honest transaction traffic would use up the share that block requests need, and a signer's 300 idle links would each count as busy. |
| A quota each for requests, transactions and the rest | Chosen (rule S9). The last two allow a burst of only 0.2 s. |

The engine has no clock, so costs are estimates: 1 µs per received transaction, 3 µs per check of the state, 18 µs per signature. That caps what a node takes from its peers at about 22,000 new
transfers a second [estimate]. A higher rate needs admitted transactions to be free, or a share that grows with the verifier's threads.

## The overflow

A node that is behind executed checkpoints without updating its latest state. That overlay then held a sender's old balance, above a final state in which the recipient had been paid.
The search for transactions to relay again applied the pending transfer once more, and the recipient's balance passed 2^64. Checked addition would have hidden the inconsistent view.
Now `Ledger::finalize` itself undoes or removes the blocks that do not continue the new final state, and relay executes nothing.
