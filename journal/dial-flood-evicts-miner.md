# A flood of dials evicted a miner's link again and again

The [sixth protocol review](sixth-protocol-review.md) measured it. Under 1,000 dials a second from 65,536 addresses, a signer whose only miner accepts no connection had no checkpoint for minutes. It is fixed in part.

## Cause

Eviction knew only a link's age and address. By calculation, about one in 30 of the miner's dials lasted long enough to deliver blocks, and that link was evicted about 5 s later.

## Fix

On the built-in chain, the links that have most recently been the first to deliver a live block are exempt, up to an eighth of the limit. They take slots of the exempt oldest links, so a flood needs as many addresses as before.
`link_that_delivers_blocks_outlasts_1000_dials_a_second_from_distinct_sources` has a stall of 52 s without the change.

The longest time without a checkpoint in 150 s, if the miner starts during the flood. The first checkpoint takes at least 13 s.

| Seed | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|
| Before, s | 150 | 43 | 114 | 50 | 81 | 105 | 110 | 40 |
| After, s | 150 | 35 | 114 | 27 | 16 | 19 | 110 | 16 |

## What remains

The wait for the first lasting link is unchanged, and `open_defect_miner_is_fetched_under_1000_dials_a_second_from_distinct_sources` still fails.
Until the signer has asked for blocks, a miner's link and a link that copies its `Hello` with another key and address give the signer the same inputs. With a bounded number of slots, the miner's chance therefore falls with the rate of dials.
A fix needs evidence in the first frame, such as a header with work, and so a new wire version. That was not built. Beside a Bitcoin-family chain, no link is exempt for its blocks.

## Cost

A hostile miner can hold the eighth of the slots.
