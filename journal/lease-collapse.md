# The congestion collapse of lease rounds

Explains the open regression of [lease-schedule.md](lease-schedule.md), and replaces its penalties, those of [signed-leases.md](signed-leases.md), and the pacing of [restart-load.md](restart-load.md).

## Problem

With signed leases the p99 wait of `signer-faults` was 21 to 37 s, against 6.5 to 10.8 s for b94fd333. Networks of 50 to 100 signers never showed it, because they had spare CPU time.

I scaled the benchmark to the same saturation: 300 signers and 233 other nodes on 16 cores, a 20 s delay, 17 s of downtime and 30 s of malice. A temporary patch logged each node's messages and jobs by kind, once a second.
The first run showed the cause. All figures of this scale are single runs on processes, while other work loaded the machine's other 16 cores.

| Per signer and second | By design | Measured at ba4a0035 |
|---|---|---|
| Requests to sign a lease | 0.5 | 27 to 55 |
| Lease signatures | 0.5 | 16 to 34 |
| Vote signatures | 3 | 0.4 to 1.4 |

**The load sustained itself.** The cores were still saturated 38 s after the traffic had ended, and BLS on the signers' job threads took 5.9 of the 16.

1. Under load a collector's answer takes over 1.1 s. Each member then penalized it, and asked four more.
2. One member's request was enough for a collector to run a round, and a round costs all 300 members a signature. So the earliest timeout of 300 members decided how many collectors ran: all 17.
3. Requests outside the schedule made each of them run 2.5 rounds a second, and those signatures kept the answers late.

Any short overload started the loop: the start-up here, and the kill at full size. The median signer's CPU time hid it, because saturated cores cap that.
The earlier candidates, the seed proofs, the handshake limit and the fetch queue, were not needed to explain it.

**Invariant.** Slow members never cause more lease signatures than a small multiple of the schedule's, and one faulty collector ends no lease.

## Design

| Rule | Why |
|---|---|
| The hedge's timeout doubles until some collector answers within 1.1 s. | An honest backup's answer is a measurement of the network that a faulty collector cannot lengthen. |
| Beyond the first two, a candidate passes requests on to its own collector, unless it is hedging itself. | The number of collectors then follows the opinion of a few members, and not the maximum over 300. |
| Between scheduled rounds, a collector waits for twice its last round's duration. | A slow round leaves only the scheduled ones: 0.5 a second. |
| No hedge while the member waits for the certificate of what it has signed, and no penalty unless the answer trails another's by 0.5 s. | Every proof waits for that certificate, and then the member's own round wins the race. |
| No round without the heartbeats of 100 seats. | In a deep overload, restarted members had no valid heartbeat, and each became its own collector: 28 requests to sign a second again. |

What a lease states, and how it is dated and verified, did not change, nor did any message.

| Rejected | Why |
|---|---|
| A member signs only for collectors that it has asked | Members without requests never learn of a failure, so one with requests could get no proof. Not built. |
| One budget of signatures per member | Faulty collectors could use it up. Not built. |
| A timeout from the voter's latency estimate | Faulty vote collectors can raise that to 2 s. Not built. |
| Backoff per collector, which only its own timely answer ends (6ac49219) | A faulty collector could answer just before each hedge, and so raise its timeout beyond a lease. Honest collectors were still penalized by races: 6 to 9 signatures a second during the restart. |
| Every backup passes requests on | A request that is passed on misses the scheduled round. When the first collector withheld from a third of the members, leases ended in the simulator. |

In the simulator, with 30 members whose shares take 1 s, 30 s had 412 rounds before, and have at most 75 with shares of 1 to 6 s. The schedule alone has 15.

## The restart

With the collapse gone, the wait was that of b94fd333, and its slowest deposits met the restart. The survivors lose their links at the same instant, so their backoffs were synchronized, and 20,000 handshakes started at once.
The old pacing covered only first dials, and its queue shrank as they completed. Now all dials of members share a rate of 6 a second. A stall still lifts it, but only once eight peers confirm it: a restarted signer's first peers had often restarted too.

A restarted signer also repeated its query for pivot times while its links could not yet give a quorum of answers. It now waits for them. With both changes a signer got 152 queries in place of 409; I did not measure them apart.
In the simulator, a restart of 33 of 100 signers opens at most 945 links in a second, in place of 1,700.

Members that became ready together also sent their heartbeats in the same 2 s of every 10 s: 90,000 frames at once. The key now selects the slot, and the rate is even.

Three small costs came from the profile: attestations were sorted in every turn of the event loop, each answer with pivot times looked up all 300 members, and each comparison of keys called `memcmp`.
The profile put them at about 0.3 of the signers' 10 cores when calm, and 0.7 of 12 during the restart.

## Results

Each row adds to the one above. b94fd333 has link-time optimization, which is worth about a tenth of the CPU time; the other builds have the logging patch instead. Waits are p99.

| Build | Wait, s | Windows: calm / kill / restart / malice, s | Signer; relay, ms/s | Remark |
|---|---|---|---|---|
| b94fd333 | 14.2 | 4.1 / 11.5 / 15.0 / 4.9 | 25.4; 11.5 | Other work took 1.6 to 2.4 of the cores |
| ba4a0035 | 26.5 | 13.8 / 26.0 / 27.4 / 20.6 | 42.9; 12.6 | |
| Hedges back off | 13.1 | 6.7 / 13.6 / 12.7 / 6.0 | 31.7; 14.6 | |
| Paced dials, and the small costs | About 9 | 5.6 / 8.2 / 8.9 / 9.2 | 30.0; 14.1 | |
| The other rules (cee2a0f6) | 10.7 | 11.1 / 10.6 / 7.5 / 4.9 | 23.7; 12.0 | Other work took about 6 cores until the restart |

The last run shows the invariant: with three eighths of its cores gone, a signer got 2 to 5 requests to sign a second, and 1 as soon as there was idle time. During the restart it still got 8.
Two further runs are void as timings, since the test suite took a third to a half of their cores throughout. Heights then took 10 to 75 s. The first showed the members that became their own collectors.
At full size, 1,000 nodes on 24 cores of an idle machine, the builds alternated. c4576773 lacks the rules of cee2a0f6.

| Build | p99 wait, s | Calm / kill / restart / malice, s | Signer; relay, ms/s | Host CPU, s |
|---|---|---|---|---|
| b94fd333 | 11.2 | 4.8 / 12.6 / 10.6 / 7.6 | 25.6; 10.9 | 4,110 |
| | 6.9 | 4.1 / 6.4 / 7.6 / 6.3 | 26.2; 11.2 | 4,112 |
| | 6.0 | 5.1 / 5.5 / 5.7 / 6.1 | 26.6; 11.0 | 4,045 |
| c4576773 | **20.8** | 5.1 / 9.4 / 8.5 / 21.3 | 28.5; 12.5 | 4,518 |
| | 7.9 | 4.5 / 6.6 / 7.8 / 8.8 | 27.3; 11.9 | 4,294 |
| | 8.0 | 4.0 / 6.9 / 6.3 / 9.1 | 27.3; 12.0 | 4,213 |

Most of the regression from 21 to 37 s is gone, and the kill and the restart are level with b94fd333. **The malice is still worse in every run,** and the 21 s of the first are unexplained: its logs were not kept.

`split-votes` is unchanged within its noise. These ran at the same time, with 30 signers and 11 other nodes, for three seeds:

| Build | Blocks lag, s | Votes lag too, s |
|---|---|---|
| b94fd333 | 9.2; 8.5; 8.7 | 28.5; 30.9; 28.0 |
| 97bb5901 | 8.1; 11.2; 8.4 | 25.4; 29.6; 28.8 |

## What remains

**The wait of 4.5 s.** A restart of 99 signers still saturates the shared cores for about 15 s: it needs 25,000 handshakes, and each signer catches up. The malice alone costs 4.9 s, in heights of up to 2.9 s with two faulty proposers.

**12 and 4 ms/s.** At peak, BLS is a quarter of a signer's time, Ed25519 and the kernel an eighth each, and no other function has 3%. The rest is about 100 µs per turn of the event loop, of which gossip causes half.
Fewer batches of transactions would save most, and lengthen the wait. Not tried.

**The backlog after a loss of quorum.** With 300 signers and 63 other nodes on 16 cores, 150 seats down for 55 s and 12 blocks a second, it waited 23.6 s at 97bb5901, in one run. The first certificate came after 3 s.
The cores were saturated for 22 s. The 33,600 handshakes took about a quarter of that time, since a stall lifts the pacing, and queries for pivot times about a sixth: each restarted signer asked each member five times, and discarded the answers that came after its next query.
A query now waits up to 4 s for a quorum's answers; its gain is not measured. The target of 8 s needs fewer links before the first vote, or resumed TLS sessions. Neither is built.
