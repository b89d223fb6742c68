# A syncing miner raised `PawlForkRefused`

**Found by** an independent tester (a model), who started a miner of the built-in chain with an empty directory. Another saw refused forks once after a miner was paused for 20 s.
The simulator reproduces the second: 8 refusals in five pauses.

**Causes.** There were three.

1. A miner extended its old tip until it had its peers' chain, and announced those blocks.
2. Its `Hello` and `Status` named the fork that it had mined before it had any link.
3. After a pause, the node itself read old offers of side blocks below its new checkpoint, and reported them as forks.

| Option | Result |
|---|---|
| Wait for a lease after each start, for up to 5 s | A miner that connects after 6 s still caused 13 refusals. It also delays mining after every start without a lease. |
| Name no tip to a peer that claims a later checkpoint | Rejected by reading. A node that has just executed the newest checkpoint claims the same one, and its tip is still a delay old. A dialer also names its tip before it knows the peer. |
| Count only longer forks | It would silence an attacker's shorter or lighter fork. |
| Ignore announcements from peers with an older checkpoint | Every peer's status is up to 2 s old. |
| Rule S18 | No refusal, with links after 0, 2, 6 or 15 s, and in five pauses |

S18 waits for the peers' claims instead of a timeout, so a miner without peers still mines. Claims are free, so they cost at most 10 s of mining per start or pause.
A tip in a `Status` comes with its checkpoint, so that case needs no tolerance.

A miner that was cut off for longer than the delay, and kept running, still raises the alert. Its fork is real.
