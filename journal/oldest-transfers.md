# An eighth of each block for the oldest transfers

## Problem

Rank ignored age. So 55 rich accounts kept a poor one's transfer out of 8 KiB blocks for ever. And a censor that used up the limit on references, and flooded 31 of 32 honest blocks, kept a deposit from ever being evidence.
Both had a failing test. Four [earlier repairs](inclusion-repairs.md#honest-blocks-that-no-block-references) had each changed what a signer tracks, but the cause was in the miner: the deposit was in too few honest blocks.

## Invariant

A funded transfer that stays in the mempool is in every honest block after a bounded number of them, whatever else is submitted or displaced.
Signers order their next block as miners do, so they then track it without a further rule.

## Options

| Option | Result |
|---|---|
| A rank that halves every few seconds | Rejected by reasoning. Under a lasting overload every transfer is old, so a light sender waits behind the whole backlog. |
| A lottery for a part of the body | Rejected by reasoning. The attacker chooses the number of tickets, and so the fraction of blocks that hold the deposit. That is the second bug again. |
| Half of the body for transactions that a block has named, all of which signers track | Rejected by reasoning. It leaves the first bug. On a chain with small blocks, a miner with 10% can name a backlog of minutes, and so start defense. |
| An eighth of the body for the oldest next transfers | Kept. Both tests pass. |
| The same, without keeping the position across reorgs | The deposit returns to the end of the queue each time its block is displaced, and `transfer_is_in_every_block_after_two_rotations…` fails. |

Only transfers that have waited 4 s take part, so nothing changes without a backlog. Concurrent miners take the same ones, which is why the share is small.
The position is recorded when a transaction first returns, and not when it is mined, so that the usual path costs nothing. The price is a second rotation.

## What remains

- **The rule on transient transactions stays** (I1). The invariant no longer needs it, but it finds a censor within the grace. Without it the deposit must first reach the oldest eighth.
  A censor can slow that rotation to one eighth of a body per 15 s, by including the oldest transfers just in time: twice 77 steps, or about 40 minutes with a full mempool (calculated).
- **A flood that fills the mempool** still evicts by rank, and the miners' mempools refuse the deposit. Capacity that ignores rank would go to whoever has the most accounts, so this needs fees.
  That conclusion was wrong: [a draw](bugs/flood-filled-the-mempool.md) needs no fees.

## Tests that changed

`one_block_and_a_flood_of_funded_transfers_start_no_defense` required that its flood delays a transfer for 240 s. It now requires that the flood fills the blocks, and that the transfer is mined.
`unreferenced_blocks_are_evidence_at_a_third…` got eight older transfers, so that it still tests the transient rule alone.
