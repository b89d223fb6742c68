# Gossip lag starts defense (K61, open)

**Found in** `split-votes` with 333 nodes and few relays, where the miners heard each other late.

**Reproduction.** In the simulator, 24 signers that all mine receive blocks 0 to 5 s late for 370 s, with the default delay and grace. Defense started in 4 of 12 seeds. Their p99 waits were 23 to 30 s, and those of the others 18 to 23 s.

**Cause.** In those four runs a signer's evidence reached its threshold 71 times, and 70 times by a dispute (rule I3): honest forks split the signers for the whole grace. Once it was a lateness.

**Not fixed, and not attempted.** The dispute rule is also what bounds the wait under a balancing miner ([disputes](../disputes.md)), so a longer threshold trades one promise for another.
A lead is to end a window that only a dispute has opened once that dispute is settled. That changes what is certified.

**Test.** `open_defect_gossip_lag_of_5_seconds_starts_no_defense`.
