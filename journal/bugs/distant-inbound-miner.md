# A signer did not follow a distant miner that accepts no connection

The [sixth protocol review](../sixth-protocol-review.md) found it (P28). The miner has a round trip of 30 s, and only its blocks carry its 300 transfers a second. The signer lacked 252 blocks after 150 s.

## Cause

A node requested bodies ahead only from the distant peers that it had chosen, so that other peers could not take memory or an honest link's window. Any other link carried 1 MiB per round trip.

## Fix

The chosen peers keep their own windows. All other distant links share one further window of 16 MiB, and are asked only for bodies that no link owes yet.
`signer_follows_a_distant_miner_that_accepts_no_connection` in `distant_links.rs` fails without the change.

## Cost

Up to 16 MiB of memory. By reading, a hostile distant link can fill the shared window, or offer the miner's blocks first and withhold their bodies. The miner's link then has its former rate, since no download waits for these requests.

## Hostile slow peers

Eight slow links that announced the miner's blocks first, and withheld the bodies, left the signer 183 blocks behind. The miner was asked for no body that they owed.

The four links in the shared window that have most recently delivered a live block now ignore the requests to all others. A peer that only claims blocks is never among them.
`signer_follows_a_distant_inbound_miner_beside_slow_peers_that_withhold_its_bodies` fails without that. It costs up to four more copies of a body, on distant links only.

By reading, a hostile miner can still take those four positions with its own blocks, or fill the window with 16 MiB of bodies whose past it withholds.
