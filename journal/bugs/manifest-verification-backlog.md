# A backlog of manifests kept a node syncing

**Found by** the simulator, in seeds 31067193 and 31077297: a node with a retention stayed `syncing` after all faults had healed.

**Cause.** The node started empty while its CPU share was 0.6% or 0.2%. Its links closed and reopened, and each new link's manifest page became a job of up to 65 pairings, which outlived the link. The jobs were copies of one another, and nothing bounded them.
Each verdict came minutes late, when the peers had deleted that snapshot. The `Unavailable` answers were those of pruned peers to requests for blocks. The simulator prolongs the effect, because a queued job keeps the speed at which it was queued.

**Fix.** One page is verified at a time. A waiting page is dropped when its link closes, or if it claims nothing beyond what is verified by then. A peer's height is also read from its status, since a request for a pruned certificate resets its claim.

**Cost.** Pages of different peers are no longer verified in parallel.

**Tests.** `pages_of_closed_links_cause_no_backlog_of_verifications`. Both seeds pass and are regression seeds, but any change of messages changes their course.
