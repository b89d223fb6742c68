# Nothing is certified before the activation

## Problem

An independent tester (a model) set pawl up for an exchange and a pool, and would not deploy it. With stock miners only, a deposit was certified at one confirmation, its block lost an ordinary race, and the credit stayed.
A pool with 30% that enforced alone lost all 18 of its blocks. pawl was safe once most miners enforced, and had no path to that point.

## Invariant

A node without a certificate follows the heaviest chain above the anchor, and no certificate exists until 201 seats each have the time, their operator's approval and a share of signals (B27 to B29).
Activation is the first certificate, so it needs no new message, format or state, and P1 to P5 and both verifiers are unchanged.

## Options

| Option | Result |
|---|---|
| Certify from the start, and enforce later | Rejected by argument. Following a reorg past a certificate breaks P1 or P2, and every API would need a second kind of "final". |
| "Invalidate nothing" | Tried with b94fd333: B2 alone strands a pool, without any invalidation. |
| The signal as a consensus rule | Rejected. Whoever mines chooses it. It is a signer's local condition, beside a person's approval. |
| A check in the voter | Not needed. The backend reports no eligible block and no inclusion view, which the voter already handles. The gadget gained one line of status and one of start-up. |

## Details

- **The flag is stored with each block,** in a spare bit of a byte that held a `bool`. Old records decode as "no signal", which is true, so there is no migration. Reading 2,016 bodies at each start would be 2.8 GB with full blocks.
- **The signal is a push.** Bare bytes of the chain id could be `OP_CHECKSIG`, and count against the block's limit.
- **A pool starts with an expired genesis; other nodes still exit.** The design let every node start. But a node with an empty disk and the old genesis of an *activated* network is in the same state, accepts no certificate, and would mine on any fork.
  So the exception is only for nodes with miners, and they get no template while a trusted peer claims a checkpoint.
- **The anchor's depth is checked,** not advised: B2 applies before the activation too, so a reorg past the anchor would strand every pool.
- **`min_confirmation_count`** counts the longest valid chain from a block, on or off the pivot chain, so that an eligible block stays eligible (T2). The status counts lateness from the confirming block. Otherwise every slow block ended in a moment of `paused`.

## A wrong guess

The design turns the inclusion rules off until checkpoint 1, and that was built first. `lateness_adds_up_over_reorgs_and_starts_defense_within_the_delay` then failed: a censor that is present from the start got a whole delay for free.
Worse, a miner that keeps replacing the chain from the anchor could prevent the first checkpoint for good, also of a recovery. The rules now start when the signer's own conditions hold. A defended first checkpoint needs the same 201 seats as any other.

## Figures

The machine was shared.

| Measure | Result | Kind |
|---|---|---|
| Heap of a signer with 17,280 unfinalized blocks, 110 MB of bodies | 6.8 MB | Simulator |
| Signals at which the first certificate appears | 1,613 of 2,016, and not 1,612 | Simulator, and processes |

30 days of full blocks were not run. By the figure above their size costs disk and no memory.
