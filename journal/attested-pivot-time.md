# Attested pivot time

Problem: a restart cost a signer its downtime on every unfinalized block, so a quorum that needed it was that late.

Simulator, `signer_figures`, seed 0, p99 wait with adoption switched off and on:

| Case | Off | On |
|---|---|---|
| `restart-then-silence` | 59.2 s | 4.7 s |
| `rolling-restart` | 48.3 s | 4.3 s |
| `move` | 168.3 s | 4.2 s |
| `backlog`, longest wait after the quorum returns | 181.6 s | 5.7 s |
| `false-times` | 4.4 s | 4.3 s |

- **The queries end on evidence, not after a fixed time.** No certificate shows that a signer lacks blocks during a loss of quorum, so answers carry their sender's tip height.
- **The asker chooses the sampled heights,** from its newest eligible block up. Answers then align, and the second query is finer than the first.
- **Answers are evaluated in a later call than their arrival.** A clock reading from before a pause of the process would otherwise count that pause twice.
- **Not after a partition.** It would shorten that backlog too, but whoever controls the network could then make two honest seats the only witnesses at will.
- **Wrong assumption:** code that subtracted a block's pivot time from its age overflowed. An attested time can exceed the age.

At 626f18d, `restart-then-malice` failed for lack of an equivocating proposal. The stall of 55 s left two checkpoints in the 60 s of malice. A third of the proposers are malicious, and half of their
proposals are withheld instead, so two heights have none about 70% of the time. On 33 processes the same interval now has 71 checkpoints and 18 equivocating proposals.

## Attestation that never ended

A false `tip_height` counted toward the third that attests a time, and not toward the quorum that ends the queries. With 99 such seats and one offline, no signer ever stopped.
A fork that one two-seat signer had seen for 170 s was then final 14.6 s after the majority adopted it (`attestation_window`).

- **Chosen: stop one delay after a third of the seats can attest the tip.** Blocks that arrive later have served most of their delay on the signer's own clock.
- **Rejected: one delay after the first query.** A signer with an empty disk can take longer than that to sync, and would then wait a whole delay.
- **Rejected: restart the period while the signer lacks certificates.** Whoever controls the network could keep it open.
- **Kept: the quorum of matching tips,** which ends the queries after seconds. That quorum can consist of other restarted signers, so answers to the last query count for 16 s more.
