# A flood of dials evicted a miner's link again and again

> Partly replaced by [Reserved handshakes, links and buffers](../reserved-links.md).

The [sixth protocol review](../sixth-protocol-review.md) measured it. Under 1,000 dials a second from 65,536 addresses, a signer whose only miner accepts no connection had no checkpoint for minutes. It is fixed in part.

## Cause

Eviction knew only a link's age and address. By calculation, about one in 30 of the miner's dials lasted long enough to deliver blocks, and that link was evicted about 5 s later.

## Fix

The links that have most recently been the first to deliver a live block are exempt, up to an eighth of the limit. They take slots of the exempt oldest links, so a flood needs as many addresses as before.
`link_that_delivers_blocks_outlasts_1000_dials_a_second_from_distinct_sources` has a stall of 52 s without the change.
Beside a Bitcoin-family chain, a block counts once the enforcing node has stored it. Without that, `link_that_delivers_blocks_outlasts_a_flood_of_dials` loses the link after 147 dials.

The longest time without a checkpoint in 150 s, if the miner starts during the flood. The first checkpoint takes at least 13 s.

| Seed | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|
| Before, s | 150 | 43 | 114 | 50 | 81 | 105 | 110 | 40 |
| After, s | 150 | 35 | 114 | 27 | 16 | 19 | 110 | 16 |

## What remains

The wait for the first lasting link is unchanged, and `open_defect_miner_is_fetched_under_1000_dials_a_second_from_distinct_sources` still fails.
Until the signer has asked for blocks, a miner's link and a link that copies its `Hello` with another key and address give the signer the same inputs. With a bounded number of slots, the miner's chance therefore falls with the rate of dials.
Beside a Bitcoin-family chain, a miner that has no new block when its link opens stays subject to eviction until its next one.

## A failed attempt

In a prototype, a dialer announced its tip after the `Hello`, and the newest quarter of the limit was exempt so that this could arrive. An unknown header with valid work then counted as a delivery.

| Flood | Longest time without a checkpoint |
|---|---|
| 1,000 dials a second | 13 s with seeds 2, 4 and 8. The `open_defect_` test passed. |
| 3,000 dials a second | 36 to 40 s, of 40 s |
| 1,000 dials a second that each announce one and the same orphan header, after the miner has delivered blocks | 35 s, against under 20 s without the prototype |

So one block's work undid the fix above. The exemption also halves the addresses that a flood needs, and the prototype was removed.
A fix must count each header once, and have it in the first frame, which takes a new wire version.

## Cost

A hostile miner can hold the eighth of the slots.
