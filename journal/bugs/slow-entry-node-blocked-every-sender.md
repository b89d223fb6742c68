# A slow entry node blocked the busy senders on every node (K52, K53)

Our own runs found it: sixteen machines fell behind at 50,000 transfers a second, and five nodes fell to a fifth of their capacity past it. [The measurements](../capacity-under-overload.md) have each step.

## Cause

1. **A node that trailed acknowledged transfers that it did not deliver.** Announced ids filled its inbox. Its peers' requests waited behind those, or were dropped: 36 to 177 messages a second on one machine.
   A busy sender's nonces enter at every node, so each such transfer blocked the sender's later ones everywhere.
2. **Nothing bounded the blocked transfers.** They left the backlog after 4 s, and the backlog limit exceeded the mempool. So the other nodes admitted until it was full.
3. **A full mempool refuses what peers send,** which makes further gaps. 680,000 transfers were still blocked 15 s after the traffic, on idle nodes.

The delay and the number of accounts are no part of it: it showed within 30 s with a delay of 8 s and a million accounts.

## Fix

| Invariant | Change | Test |
|---|---|---|
| A peer's request waits for no backlog of gossip. | Ids join the fetch queue on arrival, and requests alternate with responses. | `request_does_not_wait_for_the_announced_ids_of_its_link`, `requests_alternate_with_responses_precede_transactions_and_keep_their_order` |

The separate backlog limit of a congested node was deleted too, and is restored: without it, `miners_with_full_links_stay_on_one_chain` had a gap of 8.75 s, for a limit of 8.
With it, that seed has 7 s, and the campaign's eight seeds have 2 to 4 s. That margin is thin, and the seed had 3.25 s without this entry's changes. The figures of [the capacity](../capacity-under-overload.md) were measured without that limit.

## Undone: a backlog limit within the mempool

Commits bba8d26d and 37d27a20 limited the backlog to 70% of the mempool, and counted blocked transfers for 30 s while their sender closed gaps. Both are undone, so cause 2 remains.

- **LIVE-7 was weaker.** A node that was not saturated refused the busiest senders from 70% of its mempool. `idle_node_refuses_no_client_before_its_mempool_is_full` now guards that.
- **SEC-8 was weaker.** By calculation, about 3,700 transfers a second from 1,000 accounts that keep gaps could narrow every sender's window to about 100 nonces. It takes 27,000 again.
  The first version had no bound of 30 s, and needed 670 a second. An independent reviewer (a model) found that.
- **They gained nothing.** [Five nodes](../capacity-under-overload.md#five-nodes-at-150000) had a median rate 12% lower than c41bc631, and on sixteen machines the mempool still filled.

Right after that, `miners_with_full_links_stay_on_one_chain` failed with a gap of 8.25 s (a8f4d098). At 492d188b, it has 3.25 s. Which change did that was not traced, so it may pass by its seed.
The two tests of those rules went with them. The figures of sixteen machines were measured with both rules, and not again.

## What remains

Both ids stay open. Sixteen machines hold 50,000 a second and stall their busiest senders at 75,000, and five nodes keep about 40% of their capacity past it.
A node that is just too slow still announces ids that are seconds old. They fill its peers' queues for that link, ahead of its clients' ids. A dropped id then waits for a rebroadcast, for 3 to 8 s in the runs.
Blocked transfers leave the backlog after 4 s, so they still fill the mempool: `open_defect_senders_with_stalled_gaps_do_not_fill_the_mempool`.
