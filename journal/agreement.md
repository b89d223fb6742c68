# Agreement: latency and round changes

The wait beyond the confirmation delay is the product's number. Five steps through a collector are eight network
delays, 640 ms on 80 ms links, and a block that becomes eligible during a height also waits for that height to end.
With 99 faulty seats a third of the rounds have a faulty proposer, so the cost of a round change sets the p99.

All figures are from the voter's own test network, in simulated time: 300 members with one seat each, 80 ms links, two
eligible blocks a second (Poisson), no disk or CPU delay. "Wait" is from eligible to final at one member.
`cargo test --release -p pawl-finality --lib measure_ -- --ignored --nocapture` repeats the first table.

| Case | Mean | p99 | Messages per signer and checkpoint |
|---|---|---|---|
| Calm, three seeds | 0.82 s | 1.13 s | 8.7 |
| 99 seats dead | 0.82 s | 1.13 s | 11 |
| 99 seats silent, links up | 1.12 s | 3.07 s | 60, most of them the silent members' own |
| 99 seats silent as proposers, equivocating or sending bad shares | 0.96 s | 2.48 s | 12 |
| Gossip lags 0 to 5 s | 3.4 s | 4.0 s | 8.5 |
| Each message lags 0 to 5 s as well (22 checkpoints) | 21.4 s | 30.3 s | 1,257 |

The last two rows predate the correction of the interval below. `agreement-speed.md` has the later changes and figures.

## Calm latency

Each row changes one thing against 870 ms, the mean before the correction in the last row.

| Change | Mean |
|---|---|
| `checkpoint_interval` of 1 s, as first designed | 1,150 ms |
| No reports to the next height's proposer in advance | 907 ms |
| No Sign to the next height's proposer | 870 ms |
| Interval counted from when the proposal was sent, not received | 822 ms |

The default interval is therefore 500 ms, which gives 1.5 checkpoints a second where 1 s gave 0.86. Every node pays for that
with 0.6 more certificates a second.

Wrong guess: sending Sign to the next proposer should have saved one delay per height, and measured nothing. That proposer
counted the interval from its receipt of the previous proposal, so the period was 580 ms whatever it knew. It now subtracts
half a round trip.

CPU with real signatures was 7.7 and 8.1 ms per signer and checkpoint in two runs on a machine with a load average of 70 to 100,
the certificate check included. The floor is four pairings (VRF, two quorums, the certificate) and three signatures, 5.4 ms
at the idle machine's unit costs.

## Round changes

The starting design ends a round on a quorum of timeouts that all members see. That is 90,000 messages for each faulty proposer.

Tendermint's locking rule needs nothing from timeouts, so here a timeout promises nothing, and its sender keeps voting. That one
fact allows the rest:

- A timeout goes to the next proposer only, which aggregates and attaches the quorum to its proposal: 300 messages, and one more
  pairing per signer.
- A signer can time out a round before it starts. If a quorum expects the proposer to fail, the next one proposes at once; if
  fewer do, nothing is disturbed. Signers need not agree on whom they suspect.
- Timeouts need no guard write, so a restart cannot contradict one.

| Skipping unreachable and suspect proposers | Off: mean / p99 | On (before the interval correction) |
|---|---|---|
| 99 seats dead | 1.30 / 4.26 s | 0.87 / 1.21 s |
| 99 seats malicious | 1.43 / 4.71 s | 1.00 / 2.53 s |

Departure: "a third of the weight in a later round pulls a signer forward" became two rules. A round starts only on a quorum, which
is transferable and stored in the guard, so one message pulls a signer forward. A third of the weight in timeouts makes a signer join them.

Backoff counts round changes and not expirations. A pause has none, so the timeout is still short when the quorum returns.

## Slow networks

With 0 to 5 s per message, each collector phase costs two lags. Once the median vote takes over 1 s, votes go to all members at once.
These runs have 45 members, and gossip lag too.

| Variant | Mean | p99 |
|---|---|---|
| Collector, then all members after 1.5 s (one seed) | 28.3 s | 35.8 s |
| All members at once (three seeds) | 21.5 to 22.1 s | 28.2 to 30.7 s |
| And the proposer's own newest block, retransmission every 4 s | 20.0 to 20.6 s | 28.3 to 32.0 s |

The last step was two changes. With a fixed lag per member, where retransmission gains nothing, the mean fell from 24.1 s to 21.0 s, which
is the proposer's gain; the longer interval cut messages from 315 to 190 per signer and checkpoint. The p99 is at the 30 s target, not below
it: a height still takes four lags, about 12 s, and a block waits for up to two heights. The next gain would be to overlap heights.

## The proposer's fallback

The starting design proposes the proposer's own block if no quorum of reports covers one. By reasoning, not measurement: under gossip lag a fast
proposer would name a block seconds ahead of the quorum, lose its round and become suspect. So the fallback applies only after a round change,
and takes the oldest eligible block.

## Participation

An aggregate covers one message. If each slow member signs whichever checkpoint is newest for it, the shares name different heights and one
checkpoint can credit only one group. All members therefore sign the first checkpoint of the term. The guard remembers that one signature
separately, so that signing it late cannot break P4. A member with 3 s of extra delay each way is credited in every 20-height term of about
10 s; one whose round trip exceeds the term cannot be.
