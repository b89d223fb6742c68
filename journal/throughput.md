# 6,000 transfers a second

Figures are from `pawl testnet run scenarios/throughput.toml` with overrides, on a shared 32-vCPU machine at a load average of 30 to 290. A node needs about 0.4
cores at this rate, so 50 nodes need 20, and they got 5 to 15. The kernel shared the CPU between groups of processes, so `nice` did not help. **No run on 50 nodes passed.** The one that had enough cores
accepted the full rate for 59 s, and was stopped because it would have filled the disk. Each
figure is one run, and the evidence for a change is its share of a profile, not a wait.

## Changes, in order

| Change | Evidence before | After |
|---|---|---|
| An offer remembers how many short ids are resolved | Each pass of the scheduler searched the mempool for every transaction of every open offer: 64% of CPU time. No checkpoint in 69 s. | These searches and all other B-tree searches of the mempool: about 25%. |
| A client's transaction is sent at once at most once per batch delay | By reading: each submission flushed every link's queue, so peers verified signatures in batches of a few. | Not isolated: that run was starved of CPU. |
| Hash tables in the mempool | B-tree searches and `memcmp`: about 25%. | About 8%. |
| Nonces near a gap get more capacity than distant ones | 10 nodes followed the rate for 95 s, then fell to under 2,000 a second and stayed there. | 10 nodes accepted 1,500,000 transfers in 250 s, but see below. |

## The collapse

It looked like a slow disk or a shortage of CPU. But all mempools held 33,500 transactions, exactly half of their limit. A busy sender's nonces enter at different
nodes, so most arrive behind a gap. After one stall, distant nonces had filled the half that blocked transactions may use. Only the very next nonce was then
admitted, one per relay hop, and each retry of the others cost a signature check before it was refused.

The limit now rises from half to three quarters as a nonce nears the gap, so the nearest are always admitted first. A nonce that is too distant is refused
before its signature is checked. Evicting the most distant nonce was the alternative; it would drop transactions that a node has acknowledged. A larger mempool only postpones the collapse.

**That only postpones it too.** In a later run of 10 nodes the load average rose above 300 at second 130, and each node got 0.2 cores. The mempools settled at 72% of their limit, where
only the next few nonces fit, and about 500 transfers a second were accepted from a backlog of 700,000. Mined transfers still became final. The rate had risen to 2,200 when the run was stopped,
so a full recovery was not observed. The submitter retries in no nonce order and at changing nodes; a sender that resubmits to one node in nonce order is ready as a whole and is not affected.
Eviction by rank has since replaced this rule: [mempool-eviction.md](mempool-eviction.md).

## The longest run

10 nodes, a delay of 180 s, 250 s of traffic, on disk. All 1,500,000 deposits were credited. The wait beyond the delay had a p50 of 2.2 s and a p99 of 32.6 s, which misses the target. Per 5 s of
submissions, the p50 was 0.7 to 3.2 s from second 15 to 175. It was 5 to 11 s before, when a release build ran beside the first checkpoints, and 3 to 30 s after, when a
network of 50 nodes started on the same disk. Those causes fit the times, and were not confirmed by a run without them.

While transfers arrived and became final together, a node used 460 to 520 ms of CPU a second and 118 to 130 MiB.

## What remains

The profile is flat: about 35% Ed25519, 15% kernel, 10% `malloc`. Not tried: verification on another thread, a cache of decompressed keys, another allocator,
and a minimum interval between the syncs for submissions, of which an entry node made about 190 a second. On one node, 54 turns of the event loop in 290 s took more than 250 ms, 2 of them more than 1 s;
the write buffer's stalls were not changed. Under a lasting shortage of CPU, 50 nodes finalize far less than they could execute, because no part of a node puts votes and blocks ahead of new transactions.

## Release 0.1.0 on separate machines

    pawl testnet run scenarios/throughput.toml --hosts FILE ...

On 50 nodes and 12 machines with 8 cores, with the 180 s delay and 5 minutes of traffic, the exchange credited 1,800,000 of 1,800,000 transfers once and verified 339 sampled proofs.
The wait was 1.4 s at p50, 3.9 s at p99 and 5.6 s at most. While transfers both arrived and became final, the median node used 400 ms of CPU a second and 118 MiB.
