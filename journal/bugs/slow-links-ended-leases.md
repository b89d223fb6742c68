# A node on a slow link was not current, and full members evicted without end (K72)

Both were known limits of [signed leases](../signed-leases.md) and of [large networks](../growth-with-nodes.md). Both are fixed in part.

## Slow links

A proof over a link with a round trip of 2.4 s is 3 s old when it arrives, and the next followed 2 s later. A node whose nearest source is 1 s away now requests one every 0.5 s.
Test: `observer_stays_current_over_a_link_with_a_round_trip_of_up_to_2400_ms`. Such a node causes one round a second, in place of one in 2 s.

**Open: slow links between the members.** A nonce must reach 199 seats, and their word must return. Through one member that is at least two round trips, which at 2.4 s leaves 0.2 s of the bound.
Only links of the node's own to 199 seats need one. That was not built: it can take 199 links per node, and an overload would look like a slow link to all nodes at once. Release b94fd333 needed one round trip because it took one peer's word.
Test: `open_defect_observer_is_current_with_a_round_trip_of_2400_ms`.

## Evictions

An evicted node dialed the next full member at once, because each address had its own backoff. All full addresses now share one while the node has a lease and a link to a member.
With 90 nodes for 110 slots, the evictions fell from 33 to 37 a second to 8 to 13, from 20 to 50 s after the start. Test: `nodes_with_a_link_to_one_member_seldom_dial_the_full_ones`.

They do not end. A member that refused newcomers could be filled for good by whoever came first, and a miner whose one member censors it must keep dialing.
