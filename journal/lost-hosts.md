# A run that survives its hosts

## Problem

The only run on 999 machines failed its check because eight of them had full disks and left no output ([large-runs.md](large-runs.md)). At that rate nearly every such run loses a host.
Nothing checked the clocks, on which the checker of P3 relies. And a host's output had no bound, while 1,000 machines can be copied back only at about 64 KB each.

**Invariant.** Nothing is required of a lost host, and no figure includes it. Every promise is still checked for the others, and a true record of a violation is never discarded.

## What a missing output breaks

Dropping the failure "the output of host N is missing" is not enough. The host's signers appear in certificates without a recorded signature (P2), and its miners' blocks leave holes in the ancestry (P1, P5).

| Option for the holes | Outcome |
|---|---|
| Count every check that crosses a hole as unverified | A tip is 360 blocks above its checkpoint. With 8 of 1,000 miners' hosts lost, 94% of the checks of P5 cross a hole (calculated), so the others would hardly be judged. |
| Every node records the blocks that it sees | 10,000 copies of each, far beyond the size limit. |
| Some nodes record them | It costs time on the exchange's path during the run, and announcements miss the blocks that a node fetches. |
| **The exchange reads the block graph from its nodes at the end** | Built. It costs nothing during the run, and hashes are recomputed from the headers. |

Those blocks have no time of mining, so P3 is not checked for a checkpoint whose pivot is one of them. They count in `unverified_count`. Without a lost miner they are ignored, so they excuse nothing in a complete run.
Beside a work chain the graph is not read, and the holes stay.

A host that stopped with an error writes what it has, with the reason. Its history is still read, because a conflicting signature is a violation whatever happened to the host later. Only a wrong clock invalidates it.

The clients' host cannot be lost: digests are compared with its certificates, and credits with its submissions. A second exchange would remove that risk of about 1%, and was not built.

## Clocks

| Option | Outcome |
|---|---|
| Compare with host 0 | One wrong or missing host then fails all. |
| Read `time_ms` from other hosts' nodes | They are starting at that time, and a dry run has none. |
| **UDP probes to six others, and a majority** | Built. A datagram has four integers, and its answer has the same size. |

A slow answer cannot tell an offset from a delay, so it counts as a difference only beyond half its round trip, and as agreement only within 500 ms.

## Size and time

Synthetic records of 10,000 nodes on 1,000 hosts over 780 s, with a sample every 2 s, which is five times the large scenarios' rate. A development build on a shared machine, with six threads:

    cargo test -p pawl-testnet --lib -- --ignored --nocapture thousand

| Measure | Result |
|---|---|
| Largest output of a host, with a limit of 64,000 bytes | 40,142 bytes, with one of 4 samples |
| The clients' host, with 17,940 deposits | 787,426 bytes |
| `check` of all; without ten hosts | 10.6 s; 8.8 s |

The check parses each output twice, so that a damaged one is found before any of it reaches the checkers.

## Rehearsals

The large scenarios ran at their full length with few nodes, on loopback hosts that shared two cores of a machine at a load of 100 to 500. So their waits say little, and both missed limits. Every deposit was credited once, and no promise was violated.

| Scenario | Hosts; nodes | Missed, besides counts that need the full size |
|---|---|---|
| `thousand-machines`, with two hosts killed and resumed, and the runner's own partition | 12; 40 | p99 5.4 s while calm, and 10.7 s during the fork. Relays had 38 to 40 MiB, against a limit of 32, in a build without link-time optimization. |
| `site-outage` | 4; 27 | p99 10.45 s, from deposits submitted in the 20 s after the site's restart. A repeat with a 20 s delay, at a lower load, had 6.0 s there. |
