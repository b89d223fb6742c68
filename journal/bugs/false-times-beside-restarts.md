# Restarts and faulty signers together add the downtime (K65, open)

**Found** when a test passed by luck ([the queue of missing data](../fetch-queue.md)). Three of seven signers are down for 30 s, and two others attest false pivot times. Deposits then also wait for the downtime.

## No fix keeps P3

A quorum is five, so it needs a restarted signer `R`. Take a block that `R` first stores after its return, and these two runs:

| | Signers `A` and `B` | Signers `C` and `D` |
|---|---|---|
| 1 | Are honest, and have had the block on their pivot chain for the delay | Are faulty, and say that they have only just received it |
| 2 | Are faulty, and say what they say in run 1. A miner has withheld the block until now. | Are honest, and have only just received it |

`R` and the other restarted signers receive the same messages in both runs, and each run has only two faulty signers. If they vote early in run 1, they do so in run 2, where `A` and `B` complete a quorum.
That certifies a block which no honest node has had for the delay. A block that `R` held before its stop is no different, since it may have left every honest pivot chain meanwhile.

So T5 cannot adopt a time from a third of the seats or less. The wait arises only if the restarted and the faulty seats together hold two thirds.

## An attempt to refute it

A second developer (a model) looked for evidence that run 2 cannot supply, and found none. **The argument stands.**

- **Proof of work.** If a block that `R` held has left the honest pivot chains, `C` and `D` have the fork that displaced it, and in run 1 they cannot forge one. But in run 1 they can be silent, and in run 2 their messages can be late. P3 may not depend on message delays, so `R` cannot read their silence as an answer.
- **The blocks above it.** A miner that withholds the block can mine on it for the delay, and chooses the timestamps.
- **Certificates.** None was formed during the downtime, and an earlier one says nothing about a later block.
- **The other restarted signers.** They know no more than `R`.

## Rejected

Counting a member's report or Prepare as an attestation would pass the test, whose faulty signers lie in their answers and vote honestly. They would only have to withhold those too, so it fixes nothing.

**Test.** `open_defect_false_times_do_not_extend_the_delay_of_three_restarted_signers`.
