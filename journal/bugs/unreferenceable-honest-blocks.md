# A censor made every honest block unreferenceable

The [sixth protocol review](../sixth-protocol-review.md) found it (I13, I14). A deposit was not final after four delays under a censor with 80% of the blocks, or with 69% and a flood that filled three of four honest blocks.

## Cause

An honest miner took references up to the limits of rule W11. The censor supplied that many dead transactions, so each honest block, with its own body, exceeded the limits of the next one.
The signer then counted the deposit only while a quarter of the new blocks held it.

A lower fraction is no fix. In the second attack 8% of the blocks hold the deposit, and a miner with 10% can publish such blocks where nobody censors, to start defense.
A separate limit on dead transactions would pass both tests, but live side blocks fill an epoch as well. Neither was built.

## Fix

While one of the last 64 live blocks is unreferenceable, a miner draws one of three sets of references: the usual ones, none, or the standalone blocks, which add only themselves to an epoch.
A block without references on the pivot chain's tip is standalone whatever the censor has published, and a signer counts its transactions without the quarter.

The third set keeps that evidence sound. Honest miners reference a small miner's standalone block within a few blocks, so it ages only if their blocks are displaced too.

`deposit_becomes_final_although_four_blocks_follow_each_unreferenced_one` and `deposit_becomes_final_although_a_flood_fills_three_of_four_unreferenced_blocks` fail without the change. The deposit is now final after 106 and 116 s, at a delay of 60 s.

## Cost

For 64 blocks after an unreferenceable one, side branches are merged by one block in three, and other blocks may repeat their transactions. Any miner can cause that, and so can a partition that leaves a branch of more than one epoch.
Validity is unchanged. Both the miner and the signers need the change.

By calculation, the deposit ages only while a standalone block that holds it is among the last 64 for more than half of the time. A flood that keeps it out of about nine in ten honest blocks still prevents that.
[The share of the oldest transfers](../oldest-transfers.md) closes that.
