# Pushes and probes piled up in a shortage of bandwidth

**Found by** `pawl simulate --shortage` with seed 3: 124 nodes have downlinks of 48 kB/s for 88 s, at 146 transfers a second. Afterwards no deposit was credited for 30 s.
[The earlier entry](finality-halted-after-cpu-shortage.md) blamed the verification of the gossip. That took under 2 s of the 30 s at the two nodes that were traced.

## Causes

The invariant is again that work which a backlog causes does not grow with the backlog.

1. **Pushes have no window.** Below the high rate, every relay link carries every transaction whole. Eight links then need 176 kB/s, and the excess queues for as long as the shortage lasts, with the heartbeats and leases behind it.
2. **Every node without a lease probed a bootstrap node, and kept it as a persistent peer.** No node evicts a member, so one had about 115 relay links. In 30 s it received 78,000 pushed transactions, and stored no block.
3. **The round timer outlasts the shortage.** See below.

## Fix

1. A link with a round trip above 1 s gets batches of more than 8 transactions as short ids, which the receiver requests within its window. The sender sees only its own inbound delay, so this does not help a slow node whose peers are fast.
2. A member with direct links to a quorum dials no probe. It has no better source of leases to find.

| Simulator | Before | After |
|---|---|---|
| Copies of a transfer per node, with 12 nodes and a round trip of 3 s | 9.3 | 2.3 |
| Seed 3: pushed transactions at one signer, in 30 s after the shortage | 28,100 | 4,300 |

## The round timer

Seed 3 still failed with these two fixes, by about 2 s. The forks of the shortage gave most signers evidence, and no block was eligible for a quorum. Two proposals that only named a required block got no quorum.
Those rounds ended 13 and 29 s after the shortage, because the timer still followed the quorum times of the shortage (A11). The next proposal had its prepare quorum within 0.7 s.

- A failed round gives no sample, and a fast ping does not end the sustained latency, [for a reason](heights-of-a-minute-under-lag.md).
- **The invariant is that the timer follows the present links.** A ping that takes under a quarter of the longest since the last sample, which was over 1 s, now suspends the sustained latency until the next sample.
  The samples stay: a member whose own lag ends may still need others that lag, and has its long timer again after one quorum instead of three heights. Until then it can time out early, which is the cost.
- Letting only the first round name a requirement while quorums are slow changed nothing: those proposers had no other block to propose. It was dropped.

With this, seed 3 passes. That is one run, which also had the fixes of N240 and N241, and no other seed was run.

**Tests.** `slow_links_carry_few_copies_of_a_transfer` and `members_without_a_lease_open_no_relay_link_to_a_bootstrap_node` fail without the fix.
So does `round_timer_shortens_once_the_links_are_fast`.
