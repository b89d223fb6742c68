# Meeting the attack targets at full size

## The first run of `deep-fork`

1,000 nodes on three machines missed four targets. The local figures are from `deep-fork-small`, which has
the same 20,000-block fork.

| Miss | Cause | Change | Gain |
|---|---|---|---|
| Refusal of the full fork: 4.5 s at most | Two of the pool's three nodes were 5 s and 29 s behind their schedule, signing 18,000 filler transfers a second, and sent their announcement 3 s and 7 s after they recorded it. | The pool reuses one filler, and does not sync its records. No body of this fork is fetched, so the honest nodes see no difference. | Not measured locally, where the small pool keeps up. |
| Refusal of the long fork: 1.4 s at p99 | The refusals were evenly spaced, 20 ms apart: the attacker walked its 20,000 blocks twice for each of 64 requests. | It answers from the fork's base. | With 50 nodes, p99 0.57 to 0.10 s. |
| Both | An offer waited up to 2 s for any other download, although a fork hundreds of blocks away shares nothing with it. | Only offers within 32 heights of a download's target wait for it. | Found by reading; not measured alone. |
| Both | All 333 nodes of a host took their samples at the same instant, with up to three syncs each, and faults start on those instants. 112 of 141,985 samples were over 1 s late. | Each node has its own phase; samples and statuses are not synced. | Not measured alone. |
| The restored node's memory: 40.8 MiB | The write buffer held every row of the 20,000 blocks, since it was bounded only at 64 MiB. | Each per-block table gets 256 KiB of a generation (the hash index 2 MiB), and further rows go straight to it. The record cache has 1.5 MiB, not 3, and the latest state flushes after 2,500 blocks, not 5,000. | 44.7 to 31.3 MiB with 12 nodes, and 44.0 to 32.2 MiB with 50. |
| Its recovery: 3.2 s | One step undid 20,000 pivot blocks, executed 100 checkpoints and synced. It took 2.9 s, of which under 1 s was CPU time; the data directory grew to 56 MiB. | The finalizer returns to the host after a reorg of more than 512 blocks, and syncs in the next step. Direct rows are written once, not also to the log. | With 50 nodes, 0.63 s before; 0.17 s and 1.5 s in two runs after, on an overloaded machine. Inconclusive. |

The measurements are unchanged, with one exception that is stricter: since samples no longer fall on a
window's edges, memory is taken from every pair of samples that overlaps the window.

Rejected: reporting the checkpoint as the tip while a certificate excludes the stored tip. It would meet the
number at once and leave the node just as busy. Such a node already stops mining, and reports `syncing`.

## Restarting many signers at once

In `signer-faults`, finality stopped for 160 s when the 99 killed signers came back, 13 s before any misbehaved.
The live signers then sent about 1.5 MB a second each, and the restarted ones received a small part of it. Each of
those lacked a megabyte of bodies and had 300 peers. It asked one more of them every 400 ms, and repeated each
request after 1.5, 3, 6 and 12 s, so the duplicates fed the congestion that delayed them. `quorum-loss` fits the same cause:
its first checkpoints after the return were 9 and 8 s apart, and its backlog took 15 s beyond the delay.

A request for bodies is now repeated after 10 s, and one more peer is asked after 1.5 s per peer that owes the same body.
The cause is inferred from the byte counts and the code; no small network congests its links.

Rejected: backing off by the number of all downloads in progress. Silent peers that offer unrelated blocks could then hold
back honest offers. The chosen wait needs valid headers of the very blocks that are missing.

## Other findings

- `handoff-reorg` had no reorg within 10 s of a handoff. A reorg leaves a gap in finality one delay after its fork started, and
  with 130 s between forks each release fell into the previous gap. The interval is now 105 s, with four reorgs.
- `calm` missed by 0.03 s. From a pivot block's eligibility to its credit took 1.5 s at the median, and as long again passed between
  a submission and its pivot block. The tail is a gap of 3 s between blocks at peak.
- After the partition of `quorum-loss`, deposits from its 60 s were mined a few at a time for 45 s, which fits nonce gaps that the relay did not fill.
- In `censor`, a non-signer's median memory rose from 26 to 34 MiB with the peak, and stayed at 34.0 to 34.3 MiB for the remaining 900 s.
- A resumed host 0 submitted the stake transactions again, and a discarded one was refused, which failed the run. It now skips those
  that the exchange's node has seen.

## 1,000 hosts

For host 800 of `ten-thousand`, the runner takes 1 s of CPU time and 25 MiB to start. A node starts in 30 to 40 ms with
22 to 23 MiB, as in a network of 26 nodes. The plan (436 KiB) and the manifest (3.4 MiB) do grow with the node
count, which is too little to justify a format per host. With the first run's records copied to 10,000 nodes, a host's
output is 16 KB in `tar` and `xz`, and `check` reads 1,000 directories in 5.4 s with 100 MiB.
