# The rolling requirement

Problem: a requirement was chosen once per delay by a score over blocks ([inclusion-rule.md](inclusion-rule.md); removed in ff91ae7). Every attack cost 180 to 660 s at p99, and a fast miner won the score.

Figures are waits beyond a 180 s delay in the simulator (`attack_figures`, a 70% miner, one or two seeds of 400 to 1,500 s). A p99 rests on 400 to 1,500 deposits, so a difference of 1 s is noise.

## Evidence

| Trigger | Longest wait under `censor` |
|---|---|
| One lateness of 90 s (`grace=120`) | 91 s |
| Also 30 s in which the pivot chain excludes a mined transaction | 91 s |
| Also 30 s of lateness beyond its deepest reorg (chosen) | 38 s |

The second row was a wrong guess: each honest block is the tip for a moment, so a censored transaction is often included when it is sampled. The third still ignores one 30-block reorg, which costs 50 s at once.

A transaction is tracked only once blocks have named it and its sender's earlier nonces. Honest miners then have it, so a small miner gains nothing from transactions that only signers hold.
Without the condition on earlier nonces, a `skip` miner with 10% started defense in 14 s.

Suspending ages without a quorum was not enough. Links take time to close, and the other side's blocks arrive at once after a heal, so a healed partition started defense at a 30 s delay. Ages now run backward.

## The window

| First window, with the early trigger | p99 after the first trigger: `censor` | `merging_restart` |
|---|---|---|
| 86,400 heights (chosen) | 10 to 11 s | 9 s |
| 200 heights, doubling | 48 to 51 s | 163 to 177 s |

Each end of a window grants a new first attack, and doubling from 200 needs nine to reach a day. A short first window limits only the cost of a false start, which no test of calm operation produced.
A chain that fears that more sets `initial_window_heights`.

## The choice and its check

Weights are lateness, not age, so that a censor's promptly included transfers weigh nothing. The required block also advances over empty pivot blocks, so that there is never much above the base to orphan.

| Change, in order | `balance`, p99 in defense: 0 seats | 99 seats |
|---|---|---|
| A pivot block is required after 3 s | 15.7 s | 14.9 s |
| After 0.5 s if it has transactions (the median falls by 1.2 s) | 14.0 s | 16.3 s |
| A signer refuses a fork that consumes less than its own | 12.1 s | 14.6 s |

Accepting the fork with more transactions after a round change altered no wait, and was dropped.

Signers on two forks refuse honest proposals. Marking those proposers as failed displaced the marks of 99 silent seats, whose rounds then cost doubled timeouts: one height took 33 s, and the first attack 418 s.
Without such marks in defense the first attack took 367 s; without them after two round changes as well, 336 s, with a p99 of 15.3 s. Rounds of 30 s dominate that figure, so other seeds may exceed 340 s.

At first a displaced chain was restored if no honest block came within a second or two. Now one deep reorg always wins, and a chain is restored only if its transactions were late before.
[inclusion-review.md](inclusion-review.md) has the attacks that led to this and to two other changes.

## Cost

`cargo bench -p pawl-chain --bench ledger -- steady 2000 20 1`, at optimization level 2 and a load average of 30: 3.6 to 5.0 µs per transfer, and at most 14 ms per update.
Reading the pivot time of every followed block in each update made a long pause slow; two reads now suffice. A signer's heap still grew from 1.8 to 4.7 MiB in a pause of two hours, so a pause now keeps only 256 old entries.

## Limits

- Executing side blocks is limited per update, newest first. A fast miner whose side blocks each reference a full epoch can use that limit up. That is reasoned, not measured.
- An update runs in a voter step, and brings the latest state to the tip first. A vote can wait for that.
