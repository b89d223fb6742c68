# The simulator and its checkers

## Problem

The promises must hold under faults that real-process tests meet a few times an hour. The target is 100,000 seeds and 10,000 simulated
hours, so a seed may cost about one CPU-second, and the same checkers must also judge an hour of 2,000 real nodes.

## Decisions

**An event queue over the engine's `Protocol` trait.** No runtime, no threads within a run. A seed of the default mix averages 387
simulated seconds and 0.29 CPU-seconds (1,500 seeds, on a shared machine). The profile is flat: SHA-256 7%, Ed25519 about 9%, the rest
maps and allocation. The event queue itself is 1%.

**Checkers judge at the end, from compact summaries.** Judging each event on arrival needs one global order, which several machines
cannot give: a tip is reported before its block's record arrives. So ancestry is one pre-order numbering at the end, votes are one bitmap
per step, and tips are deduplicated per checkpoint. Hashes are cut to 8 bytes.

**The delay of a withheld block starts at its release.** Measured from mining, a private fork passes P3 on the day it is published.

**A crash in the middle of an input.** Returning an error from the store at the crash point would run the engine's error path, which a
power loss never does. The disk instead freezes at that operation, the engine runs to the end of its input, and then its outputs and
later writes are dropped.

**The bound of 99 faulty seats is enforced, not hoped for.** Committees are random, so a stake share that is safe in every term of
100,000 seeds would be far below a third and would never test the edge. Malicious stake is up to 33%; when the next committee is drawn,
the keys that do not fit become honest for that term. Most early failures were holes in this accounting (`simulator-findings.md`).

**Every fault kind is enabled per seed with some probability** (swarm testing), since with all kinds at once the network is rarely
healthy long enough to reach a handoff.

**Verification results are shared among the nodes of a BLS run.** Without that, each of 300 signers verifies every other's address
record, and a large run spent nearly all its time in pairings.

## What the planted bugs changed

| Bug | First attempt | Change |
|---|---|---|
| Guard not synced | Not found before the search was stopped. The members that saw the lost vote tell the restarted signer, which then treats its guard as stale. | All signers lose power at the instant that one releases a signature. Caught at seed 14. |
| Missing guard recreated | Missed in 500 seeds: a guard was lost at random times, almost never between a proposal and its certificate. | The crash at a signature can also lose the guard. Caught at seed 573, which is still the hardest. |
| Lock ignored | Expected to hide: with one Sign per height, two decisions rarely give two certificates, and random loss is repaired by retransmission. | The network hides one step of one round from one signer, retransmissions included, and P1 also rejects honest keys that sign different checkpoints. Caught at seed 8. |
| No retransmission on the timer | Missed in 500 seeds. Timeouts carry the Sign again, and each new link gets the state, so the timer alone is not needed for liveness. | The patch removes both. The healed phase has a long timeout, so it detects stalls and not slow recoveries. |
| Voted blocks not synced | Missed in 1,000 seeds. Every node has to lose the block, and each lost an independent random suffix. | A power loss of the whole network loses every unsynced write, on observers too. Caught at seed 58. |
| Fork choice ignores the requirement | Missed in 400 seeds. The likely reason is that the censors obey an open requirement by themselves. | Dropped when the inclusion rule was redesigned. |
