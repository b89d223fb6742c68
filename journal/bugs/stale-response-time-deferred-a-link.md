# One old slow response deferred a healthy link for up to 30 s (N240, open in part)

**Found by** an independent tester (a model). A relay answered one request after 10 s. Later a signer fell silent, and a deposit was final 19 s late on the node that had both links. LIVE-8 allows 4 s.

**Cause.** Commit bc14242d let [a slow link wait](../slow-or-silent-peers.md) for twice its last response time. Only a response replaced that time, and a link that waits gets no request. The wait also applied behind a link that was known to be fast, for which silence is the only explanation.

**Fix.** The invariant is that a link waits longer than 2 s only on present evidence that both links are slow.

1. A slow link that waits and owes nothing gets an empty request. Its answer bounds the response time that the wait follows.
2. The wait is at most twice the response time of the link that owes the item.

The manual states LIVE-8 again without a condition.

**Cost.** One empty request per slow relay link and round trip while it waits. A link whose responses were slow only because of their size counts as fast again, and can deliver a copy, as in release 0.4.0.
The script of N100, with 110 nodes, passes as before. In alternating runs of release builds on an idle machine, the backlog was final within 45, 47 and 45 s on 492d188b, against 63, 46 and 45 s on e1ee3461.
It checks every 15 s. Two runs of the new build and one of the old used 57 to 59% of the cores beforehand, just under the 60% that the script asks for.

`miners_with_full_links_stay_on_one_chain` failed on a8f4d098, which lacks this fix and that of the round timer: its longest gap was 8.25 s, against a limit of 8. With both, seeds 0 to 8 have 2 to 3.75 s. Which of the commits causes that was not isolated.

**Test.** `silence_defers_a_link_for_at_most_4_s_if_either_link_is_fast_now`. Its first case took 20 s without the fix.

## What remains

A peer that has answered slowly and then falls silent still defers a link whose round trip exceeds 2 s now. Until twice its response time has passed, it looks like the honest peers of an overloaded node.
One copy per slow link and round trip would keep the bound. By calculation that is 510 copies in `slow_links_are_not_asked_for_what_equally_slow_ones_owe`, which allows 360, so I did not build it.
Test: `open_defect_silence_of_a_slow_link_defers_another_for_at_most_4_s`.
