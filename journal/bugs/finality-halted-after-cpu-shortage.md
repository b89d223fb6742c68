# Finality stayed halted after a shortage of CPU time (N100, K48, N103)

Found by an independent tester (a model), with `finality_stays_halted_after_cpu_shortage.py`: 110 nodes on two cores have a quarter of them for 90 s.
Afterwards they stayed at 100% without any client, and about 80% of the acknowledged transfers never became final.

## Causes

The invariant is that work which a backlog causes does not grow with the backlog. Three loops broke it. The tester had named the first and the third.

1. **Duplicate requests.** Every holder of a body was overdue 2 s after it first waited, and a lagging signer gained a vote link as a holder every 2 s. Late requests were also repeated.
   The simulator's counter confirms it: after a shortage, a node received 700 to 1,450 transactions a second while at most 150 were mined (`--shortage`, seed 0).
2. **Bodies left the cache after 30 s.** With the first loop fixed, the script still failed at a third of the traffic. A profile had 40% of the time in `read_body`: each reorg, and each step of the
   inclusion rules, decoded and hashed old bodies from the store, with up to 16 times their size in shared segments. Peers also no longer found their transactions by short id.
3. **Lagging miners.** A saturated miner's limit was multiplied by the number of concurrent blocks, so that it could repeat them. Repeats cost time, which made more blocks concurrent.

## Fix

[Slow or silent](../slow-or-silent-peers.md) has the rules for requests. A body stays decoded for 30 s and for 32 checkpoints, within the same 24 MiB. The miner's factor is at most 3.

| Build | The script, on processes | Load average of the shared machine |
|---|---|---|
| fac1b692 | Fails twice: 9,681 of 12,249 and 7,984 of 11,581 are not final | 16 to 411 |
| The rules for requests | Fails: 8,845 of 11,359 | 45 to 228 |
| And the cache, and the timers for bodies | Passes in 96 s | 36 to 456 |
| And the miner's factor | Passes five times of five, in 62 to 82 s | 40 to 431 |

The nodes used 63 to 71% of their cores before the shortage. The script's own 50 busy loops count toward the load.
In a model of one downlink with 100 vote links, 600 items caused 31,308 copies before, and fewer than 900 after. In the simulator, `--shortage` seed 8 fails before and passes after.

## Cost

- While finality is slow or paused, the cache of bodies fills its 24 MiB.
- A lost request for a block is repeated one round trip later than before.
- A link whose own responses take over 1 s waits up to twice that for a faulty member, instead of 2 s.
- A saturated miner among more than two concurrent blocks mines fewer transactions.

## What failed

- The rules for requests alone: see above.
- Limiting a miner to 16 transactions while both of its chosen members had held missing blocks for 6 s. It changed nothing in the simulator, and two faulty members could have triggered it.

## Open

- N103 was not run again: it needs 2,000 nodes.
- Recovery still takes over a minute in the script, whose nodes have a third of their time to spare. A fifth of it goes to the inclusion rules, since the forks of the shortage start defense (K61).
- [A later entry](pushes-and-probes-in-a-shortage.md) has the bootstrap nodes' links and `--shortage` seed 3.

## Tests

`slow_node_gets_few_copies_from_a_hundred_vote_links`, `slow_links_are_not_asked_for_what_equally_slow_ones_owe`, `old_body_stays_decoded_until_finality_has_advanced` and
`concurrent_blocks_at_most_triple_the_limit_of_a_saturated_miner` fail without the fix. `pawl simulate --shortage` is the campaign.
