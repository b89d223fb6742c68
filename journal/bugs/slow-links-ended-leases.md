# A node on a slow link was not current, and full members evicted without end (K72)

Both were known limits of [signed leases](../signed-leases.md) and of [large networks](../growth-with-nodes.md). Both are fixed in part.

## Slow links

A proof over a slow link is old when it arrives, and the next followed up to 2 s later. A node whose nearest source is 0.5 s of round trip away now requests one every 0.5 s, and so causes one round a second.
Test: `observer_stays_current_over_a_link_with_a_round_trip_of_up_to_3000_ms`. Its first version ended at 2.4 s, and passed without the fix: I had wrongly taken the known limit for one of the node's own link.

The share of 30 s in which ten observers of 30 signers are current, in the simulator, one run each. The middle row has the [other changes](../quorum-leases.md) without this one.

| | Own link: 2.4 s | 2.8 s | 3.2 s | Every link: 0.6 s | 0.8 s | 1 s | 1.4 s |
|---|---|---|---|---|---|---|---|
| Before | 99.9% | 98% | 78% | 100% | 98% | 62% | 26% |
| Without | 100% | 64% | 53% | 100% | 87% | 61% | 35% |
| Now | 100% | 100% | 99.9% | 100% | **94%** | 85% | 53% |

So 0.8 s on every link is worse than before.

**Open: slow links between the members.** A nonce must reach 199 seats, and their word must return. Through one member that is at least two round trips, which at 2.4 s leaves 0.2 s of the bound.
Only links of the node's own to 199 seats need one. That was not built: it can take 199 links per node, and an overload would look like a slow link to all nodes at once. Release b94fd333 needed one round trip because it took one peer's word.
Test: `open_defect_observer_is_current_with_a_round_trip_of_2400_ms`.

## Evictions

An evicted node dialed the next full member at once, because each address had its own backoff. All full addresses now share one while the node has a lease and a link to a member.
With 90 nodes for 110 slots, the evictions fell from 33 to 37 a second to 8 to 13, from 20 to 50 s after the start. Test: `nodes_with_a_link_to_one_member_seldom_dial_the_full_ones`.

They do not end. A member that refused newcomers could be filled for good by whoever came first, and a miner whose one member censors it must keep dialing.
