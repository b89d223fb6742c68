# The outcome of a payment

## The problem

An exchange's trial of release 0.2.0 paid a withdrawal twice by following the manual. A recovery keeps a checkpoint that a survivor has signed, even if no node
reported it. The new chain knew no old transaction, so the wallet said "unknown" for paid and unpaid ones alike, and the manual said to send them again.
A fault test also got error 1011, "cannot take effect", for 8 of 5,641 transactions that then became final.

## Refusals

| Option | Result |
|---|---|
| Let the mempool mark a refusal as permanent | It reads the latest state, which includes blocks that are not final, and the status at submission was up to 9 s old. Not built. |
| Decide in the RPC layer, from a snapshot taken after the refusal | Chosen. The mempool is unchanged, and the snapshot is final, durable and fresh. It costs one account read per refusal, on a worker thread. |

The same snapshot turns a refusal into success if the transaction has become final meanwhile.

## The history of a halted chain

| Option | Result |
|---|---|
| Keep a node of the old chain | It lacks a checkpoint that only a guard export holds, which is the case that paid twice. |
| Let the wallet read `history.jsonl` | Programs that use the RPC stay wrong, and the file listed no stake transaction. |
| Put all transaction hashes in the genesis | The genesis would grow with the history, and prove no deposit. |
| Commit to the history in the chain id, and let each node import the file | Chosen. |

The parent hashes from the recovery point already authenticated the checkpoints, but a proof along them grows with the chain. One Merkle root over all kept checkpoints,
of all earlier recoveries too, gives a path of at most 26 hashes and needs no signature, so it never expires. A kept checkpoint may have no certificate, and two nodes may hold
different ones, so the proof carries none.

Three siblings turned up while testing this:

- Sending the old signed bytes again, which the manual calls safe, gave 1010, "invalid in every state", for a transaction that had taken effect. It now succeeds.
- A new crediting database on a recovered chain skipped the old deposits. A node's link proves that the chain is recovered, so the service asks for the history.
- A retry with `--nonce` could report a new, equal payment as its own, because the salt log is per chain. The retry now counts the salts of the halted chains too.

## Guard exports

Both suspicions of the protocol review held. One export with an invented checkpoint forced `--checkpoint` and suppressed `PROVEN`. Ignoring every claim that does not verify
would be wrong: an honest signer on another history, or a term ahead, has a committee that the chosen history lacks. So such a claim is ignored only if the other exports prove
that nothing later is certified. And with half of the stake lost, each survivor's share doubled, from 25% to 50% in the test. That is inherent, so the report states it.

## Missing rows

A rescan used to accept the rows that exist as the new count. Three ways to keep the error until the rows are back:

| Option | Result |
|---|---|
| A digest of all keys | It cannot separate restored rows from the late deposits that the same rescan finds. |
| Count the rows that the rescan writes | Late deposits hide rows that it cannot write: those of pruned addresses and of halted chains. |
| Count them, but make every row of the current chain restorable, and count those of halted chains apart | Chosen. While rows are missing, a rescan covers the whole database and watches each pruned address up to its removal. |

Two reviews found that this was still too weak. A late deposit early in a rescan took the count to 0 and so ended the repair, and one in a halted chain's history offset a row that no history has.
The count now falls only when the rescan ends, and in a history only for recipients that were watched at that height.
