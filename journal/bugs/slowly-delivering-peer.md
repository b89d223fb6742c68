# A peer that delivers slowly

> Replaced by [One queue of missing data, with a window per link](../fetch-queue.md).

The [fifth protocol review](../fifth-protocol-review.md) calculated from rule S7 that one peer can hold a node that is far behind at 4,096 transactions a second, or at 410 after one slow response of the honest link.

A model tried to reproduce that in 13 engine simulations. A new node started 10 s behind a chain with ten blocks and 1,000 to 10,000 transfers a second. A scripted member served it one or two blocks per response, after 100 to 300 ms.
In eight runs, the honest link had a round trip of 2 or 5 s for the first 8 to 25 s. In four it opened late, and in one it was fast throughout.

In every run, the node caught up within 8 s once the honest link was fast and could open. The member did not adapt its pace to the node's timers, and the backlog was short, so the calculation is not refuted. The issue stays open, without a test.

With the fetch queue, any holder may deliver any body. `member_that_delivers_slowly_does_not_limit_the_rate_of_a_download` and its sibling in `busy_backlog.rs` cover the case.
