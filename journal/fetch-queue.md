# One queue of missing data, with a window per link

This replaces [backlog-download.md](backlog-download.md), and closes "Full links are not solved" in [flow-control.md](flow-control.md).
All figures are from the simulator or from engines with scripted links, so the shared machine does not affect them.

## Problem

Five known issues had one cause. A link was classed by its fastest response ever, and each class fetched in its own way: one download, requests ahead of a backlog, requests ahead to a distant link, and gossip.
None of the four knew what the others had in flight, so gossip queued ahead of blocks and votes. Seven tuned variants had failed on full links.

## Invariant

One queue, ordered by need. One window of bytes per link. A second request for what is overdue. Rule S20 has the terms.
Headers are now separate from bodies: checked headers enter one table, a link that holds a block holds its past, and any holder may deliver any body.

## The window

It is what the link has delivered within a round trip plus the permitted queue delay `Q`. With capacity `C`, the windows of all links that share it add up to `C (RTT + Q)`, so the queue is `Q`. No constant names a rate, and an idle window decays.

| Option | Why not |
|---|---|
| Double and halve, as before | It reacts only after a late response, and the harm is done in the first seconds. |
| Priorities in the sender's queue | The queue is often in the receiver's downlink or in the kernel, which no sender can reorder. |
| One window for the node | Peers that withhold would fill it. |
| A large first window per link | 100 idle links would each ask for a body at once. So links share one allowance, and earn their windows with it. |

## What failed

- **A standing queue became latency.** With a minimum over 20 s, each period's round trip included the last one's queue. Links now pause at the same time every 10 s, as in BBR.
  That was not enough: they resume at different times, and the later ones measured the earlier ones' burst. The model's queue reached 1.06 s; with empty requests during the pause, 0.55 s.
- **Those empty responses then hid a slow link.** They reset its response time, so all links repeated every body: 11 and 23 times the time of one copy. They now count only for the round trip.
- **A body that took 35 s counted as a round trip of 35 s,** since no other sample was left in the period. It took 4.5 times the time of one copy. No large body raises the round trip now.
- **A link's own deliveries postponed its second requests,** and a slow member's deliveries counted in MiB although the honest link carried 6 per round trip: 2.03 MiB per round trip, and over 2.5 with both corrected.
- **Wrong guess: transactions can always be requested by short id.** At a round trip of 30 s the peer has forgotten them, and each block took two round trips: a lag of 162 blocks. Such a link is asked for whole bodies.
- **Asking at once raced the first hop's push:** 1.20 copies of each transfer. A small request waits for the next interval of 100 ms, as it did before.

## Windows alone were not enough

With the queue bounded, one seed of eight still failed on full links. A block needed four trips through that queue and its missing transfers, 1 to 2.5 s in all. At 4 blocks a second, the miners forked, and the committee defended against them.
Each row adds one change to the row above:

| Variant | Seeds | Final per second | Longest gap, s |
|---|---:|---|---|
| Windows alone | 8 | 768 to 1,758 | 3.5 to 9 |
| At most 256 pushed transactions per link and second | 1 | 443 | 12.3 |
| At a high rate, pushes only of up to 8 transactions | 6 | 1,677 to 1,995 | 2.8 to 6.5 |
| Gossip on a link with a queue pauses while a block is owed | 6 | 2,133 to 2,374 | 2.3 to 3.8 |
| `Q` of 100 ms instead of 200 (not kept: the window of a distant link would grow half as fast) | 6 | 2,233 to 2,525 | 1.5 to 2.8 |

The fourth row paused any link that took over 200 ms, which includes every distant one. The rule that is kept compares with the round trip and lasts at most 1 s, so that no peer can starve gossip. It gains less.

## Results

| Case | Before | After |
|---|---|---|
| Four miners with downlinks of 600 kB/s, offered 6,000 a second: final per second | 128 to 797 | 1,368 to 2,456, 8 seeds |
| The same: longest gap between checkpoints | 5.8 to 12 s | 1.8 to 6.3 s |
| A distant miner beside a hostile miner with slow links: missing blocks, 8 seeds | Over 130 | 77 to 100 |
| A model of 1 to 8 links on one downlink, at twice its capacity: mean queue at 20 MB/s | | 0.17 to 0.25 s |
| The same at 300 kB/s, where the fixed parts take 0.6 to 0.9 s | | 0.44 to 0.67 s |

The queue has an entry per transaction and link, and costs the engine's thread about 1 µs more per transfer than the tables that it replaces: one run each on processes, in [batches.md](batches.md#results).

The full links carry about 3,000 transfers a second, and the model uses 89 to 99% of its downlink.

## A test that passed by luck

`false_times_neither_shorten_the_delay_of_a_restarted_quorum_nor_extend_it` failed after this change. Of 16 seeds, 7 fail before it and 6 after it, with a wait of 31 to 36 s: the downtime.
A review found the test wrong: two of seven signers keep honest times, and rule T5 adopts only what three attest, so no rule avoids that wait. The passing seeds relied on the false answers.
Its check of the wait now restarts two signers, whose votes the quorum needs, on 8 seeds.
