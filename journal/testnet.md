# Scenarios on real processes

## Problem

Faults must hit all peer traffic of up to 10,000 processes on up to 1,000 machines, with no root
privileges, no fault switch in `pawl node`, no machine commanding another, and at a cost that leaves
the CPU figures meaningful (6 ms/s per node).

## Where links are shaped

| Option | Verdict |
|---|---|
| `tc netem` and network namespaces | Needs root, and cannot tell a vote from a block inside TLS. Not built. |
| A proxy process per link | Doubles the socket writes, which are the main CPU cost. Not built. |
| A wrapper around `Protocol` in each node | Chosen. It sees decoded messages, and costs timer wake-ups only. |

Site latency is added on sending: a broadcast then costs one wake-up per site, not one per receiver.
A lag is added on receiving, because it belongs to the lagging node. Its jitter is keyed by the block,
not drawn per message: a node hears each block from about eight peers, and the minimum of eight
independent draws would cancel most of the jitter.

The wrapper drops frames and leaves sockets open. So a partition shorter than the link timeout ends
with lost frames on a live link, where TCP would have retransmitted them. That is harsher than a real
partition: in `quorum-loss-small`, the backlog was credited 6.5 s beyond the delay after the heal,
against 0.7 s after a restart.

## No channel between processes

Every process derives its part from the scenario, the seed and a start time. Consequences:

- `seats = 99` is resolved against the genesis committee. Resolving it at fault time would need all hosts
  to read the same committee at a handoff. The report gives the seats really held, and scenarios bound them.
- A pool of several processes can mine one private fork only if the fork reads nothing from the public
  chain. Its double spends are therefore derived from the seed, on both branches, and not copied from the mempool.
- In a DAG a displaced block is merged later, so a stake transaction on a losing branch does take effect.
  "Stake that exists only on a discarded branch" needs the winning fork to spend the same nonce; that is `rival_of`.

## History

Each process appends to its own files, before it sends what the record describes. One shared file or
a collector would serialize 2,000 writers and lose records in a power loss. Records are synced only on
several machines: on one, only kills are possible, and a sync per vote would double a signer's fsyncs.

Certificates enter the history only through the exchange, which verifies them from the genesis record.
Nodes record 8-byte checkpoint ids. At the end, the runner waits until the exchange has verified every
height that a node reported, so that runs without kills tolerate no missing event at all.

## Expectations

One mechanism, bounds on a dotted path of the report, replaces a list of special cases. A path that does
not exist fails, so a misspelled expectation cannot pass.

A wrong first version: the time to refuse a fork was measured from the pool's last announcement for every
refusal. The restored node rightly adopts the fork and refuses it only much later, which read as 15.6 s.
Only refusals of announced tips, by nodes with a current disk, count now.

## Load generator

One request in flight per node, with whatever has queued meanwhile in one batch: connections are bounded by
the node count, also when a node hangs. Acceptance by a node is not enough, because a node that dies within
its relay delay takes the nonce with it and blocks a hot sender for good. An acceptance is therefore
remembered until the node answers a request that was sent a second later. Resubmitting everything to a
second node was rejected, because it would hide a product that loses transactions in a reorg.

With 4 nodes it had 90,000 transfers accepted at 6,000 a second, for 44 µs of its own CPU each.

## Full-length timelines on few nodes

Four full-size files were first run with 8 to 20 nodes and the real 180 s delay, on a machine that was
overloaded about eightfold, so the times are upper bounds.

- `handoff-reorg`: with 10 checkpoints per term, the release nearest to a handoff was 9.25 s away. Checkpoints
  are scarce while the pool withholds, so terms are now 6 checkpoints.
- `split-votes`: the last deposits of the block-lag window were still waiting when the vote lag began, so that
  now starts 15 s later. "Each signs its own block" had a quorum at 6% of the ticks, and would have certified
  10 blocks, with a gap of 79 s, where the real rule certified 62.
- `deep-fork`: the restored node peaked at 44 MiB on the 20,000-block fork and took 6.3 s to leave it.
