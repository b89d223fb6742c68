# A database moved to a recovered Litecoin network across a gap or an overlap (N111, N112, N113)

**Found by** two independent testers (models).

| Id | How it showed |
|---|---|
| N112 | Final deposits between the database's end and the new anchor got no row, with `/ready` at 200. It took a newer certificate after the exchange's step, an older backup, two recoveries, or a new database. `compare` then said to reverse true deposits. |
| N111 | The database had credited a checkpoint above the anchor. The new network mined another spend of that coin, and both credits were valid. |
| N113 | A replaced database took an unchanged `--start-height` as a height of the new chain, where the moved one had taken it as one of the halted chain. It credited nothing until then. |

**Cause.** `--previous-chain` compared the cursor only with the operator's own number.

**Invariant.** A database covers each block once. The chain id's preimage proves the anchor, and `move_to_recovered_network` compares it with the cursor's block:

| The database ends | Result |
|---|---|
| At the anchor | It moves. |
| Below it | An error, until the operator states the number of skipped blocks. |
| At another block of that height | An error, as after a conflict. |
| Above it | It moves, and expects its credits above the anchor again. One that is absent once the network has passed the old block height is lost, with an alert. It is valid again if a later block has it. |

A new database on a recovered network needs `--start-height 1`, as on the built-in chain. One with a greater start refuses the options of a recovery.

**Rejected.**

- Reading the gap from `--previous-history`: only the cursor authenticates that file, so nothing above the cursor can be trusted.
- Waiting with the move until the new network has certified the overlap: a displaced payment may be mined much later, and all crediting would wait for it.

**What remains.** If the database ends above or below the anchor on a history that forks below the anchor, and has seen no conflict, its rows of that fork stay valid. A held transfer above the anchor is not compared. A migrated database that has passed no checkpoint knows no block, and still trusts the operator's height.

**Tests.** `network_recovery.rs` of the crediting service. The guide's test checks the proof of a recovery against a real genesis. `a_start_height_skips_the_halted_chain` now expects the refusal first, and then its old result without the history.
