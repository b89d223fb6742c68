# 10,000 nodes, and 1,000 machines

## Questions that 32 cores cannot answer

On 32 cores, 2,000 nodes take 28 cores at peak ([large-runs.md](large-runs.md)). Their p99 wait of 6.4 s, against a floor of 3.5 s, then measures the machine as much as the protocol, and 10,000 nodes do not fit at all.

| Run | Question | Smallest size that answers it |
|---|---|---|
| `site-outage` | Is the p99 wait at most 10 s when 500 of 2,000 nodes fail and restart at peak, on machines that are not saturated? | 8 machines with 8 cores |
| The brief's three failures, and `signer-faults`, with the brief's 2,000 nodes | 1,000 nodes saturate 24 cores during the malice. Is the wait of 8 to 21 s there the protocol's or the machine's, and do the failures pass at full size? | 8 machines with 8 cores for each |
| `ten-thousand` | Do waits, traffic and memory hold with five times the nodes, also with 95 seats dead and through the deep fork? Where does the time go? | 32 machines with 8 cores, at the 14 ms/s of a node at peak plus the tunnels |
| A rehearsal of the next | Do ten nodes fit one core, and do the commands, power losses and the partition work as written? | 20 machines with one core |
| `thousand-machines` | Do those figures hold when no two signers share a machine, and every link crosses a network? | 1,000 machines with one core, once |

At most 500 machines were available, so the last run has 500 with two cores and 20 nodes each. No two signers share a machine there either, and 499 of 500 links cross the network.

Two questions remained after those runs:

| Run | Question | Size |
|---|---|---|
| `site-outage` again | On 8 machines, all 500 restarts fell on two, which also held seats of the quorum. Is the p99 wait at most 10 s when they are spread? | 75 machines with 2 cores |
| `throughput` | With a machine each, one of 16 nodes stayed behind at 25,000 transfers a second, before the fetch queue. Do all keep up now? 16 such nodes need about 30 cores and 110 GB of disk. | 17 machines with 4 cores, as then |
