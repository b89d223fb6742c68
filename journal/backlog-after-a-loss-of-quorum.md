# Where the time goes after a loss of quorum (K50, open)

The target is 8 s from the return of the quorum until the backlog is credited. All figures are from the simulator, in the set-up of
`open_defect_backlog_waits_10_s_after_a_loss_of_quorum_with_2_percent_of_a_core`: 7 of 13 signers are down for 600 s and miss about 1,070 blocks. Every node has 2% of a core.

Six seeds take 11.2 to 13.7 s. Earlier figures of this set-up also had up to 6 s of [an error of the simulator's consumer](bugs/outscore-misses-its-limit.md#a-wrong-lead).
The 24.8 s of 300 signers on processes were not measured again.

## Seed 0

| Phase | Ends, after the return |
|---|---|
| Links, the guards' queries, and the height that was open | 1.5 s |
| A height for the 345 blocks that the returned signers already held, with one round change | 6.2 s |
| A height for one block, with three round changes | 9.4 s |
| The first, the median and the last returned signer have stored nearly all missed blocks | 10, 11 and 12 s |
| A height for the other 717 blocks, with two round changes, and its execution | 14.0 s |

A returned signer computes for nearly all of that time, so nothing waits for a timer alone. One of them spent these seconds:

| Work | Time | Needed, estimated |
|---|---|---|
| 47 pairings: quorums, timeout quorums, certificates and leases | 2.9 s | 0.5 s, for two heights |
| Writes to the store: five or six per block, and the checkpoints | 3.2 s | 3.2 s |
| 1,939 wakeups, of which 605 end the verification of one body | 1.5 s | 0.7 s |
| Signatures of the bodies | 1.1 s | 1.1 s |
| 56 own signatures, of which 37 are for leases | 1.1 s | 0.3 s |
| Frames, and the admission of transactions | 1.0 s | 0.8 s |
| Bytes: each body arrived about five times, because the first link served seven signers and was overdue after 2 s | 0.8 s | 0.2 s |
| Reads of the store | 0.7 s | 0.5 s |

The last column adds up to 7.3 s. Attestation and the votes of the last height follow that work, and add about 1.5 s. So 8 s is below the floor at 2% of a core, and 10 s needs most of the savings together.

## Tried

While starting members hold over a third of the seats, every proposer waits for them. So no starting proposer was skipped then, and the round timer was longer.

| Variant | Mean of 6 seeds |
|---|---|
| None | 13.0 s |
| Four times the timer, at the signers that stayed up | 12.3 s |
| The same at all signers | 12.7 s |
| Eight times, at all signers | 12.9 s |

The seeds differ by more than the variants, so it was dropped. Not tried: one verification job for many small bodies, and fewer copies from links that become overdue together.
