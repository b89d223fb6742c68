# Remote guards and standbys in the simulator's random runs

The simulator had one remote guard, in scripted tests, and it never hung. Testers then found four halts with standbys (N86 to N89).

`Scenario::from_standby_seed` gives each of 2 to 10 members a remote guard and a standby. It draws hangs of a guard, late replies, cut links, restarts, a lost guard, a takeover at every member, the usual faults of nodes and links, and in a quarter of the seeds a block every 10 s.
The property is that once the faults end, every key has a ready node that signs a later checkpoint. A small key must also be able to stop, which holds only if the others' voting nodes are linked.

These runs have seeds of their own. Adding nodes to the existing ones would have changed every regression seed.

| Code | Result |
|---|---|
| Without the four fixes | Several of the first 24 seeds failed with `SilentKey`. |
| Without only that of N86, and pauses of mostly 1.5 to 2.5 s | 400 seeds did not find it. |
| The same, with pauses of mostly 1.8 to 2 s and more links of 200 ms | Seeds 54 and 244 of 400 failed. They are regression seeds now. |

N86 is rare because the reply must arrive in the 250 ms after the lease has ended, and because the next pause ends the halt. N89 needs a partition that does not heal, so only a scripted test shows it.

## On processes

With the fixes, on a debug build and a shared machine, the four scripts passed once in each of their forms. After 15 takeovers there were 89 checkpoints in 75 s, or 85 if restarts of `pawl signer` had caused them, against 91 in the control. The longest gaps were 3.0, 6.5 and 2.2 s; I did not find the cause of the 6.5 s.

The tester's `partition_chaos.py`, changed to give all five members a standby, found no violation in three seeds of 150 s on each chain.
