# Version 5, and tests that run the version that ships

## Problem

Several redesigns each needed a new rule, and one needed a parameter. A review also found that scripted attacks, planted bugs and the default `pawl simulate` ran version 3, while networks started at 4.
The chain id covers the version, so a newer default would have turned each recorded seed into another run.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How many versions | One for all rules until the release. Each step costs every network an approval and every verifier an upgrade. | One per rule |
| The default of a new parameter | Zero, which a getter resolves from the version and the other parameters | A nonzero default. It is right for one block interval only, and `Parameters::DEFAULT` would have become invalid in versions 3 and 4. |
| Recorded seeds | Each is stored with the version that was the newest when it failed. | Ranges of seeds per version, as before: the seeds that people type, from 0 on, never reach new rules. |
| `cohort_count` | No longer restricts `seat_count` from version 3, where it has no effect | Writing 1 into each new genesis, which misses `--set`, scenarios and recoveries |
| An open defect's expected failure | `#[should_panic(expected = …)]` | A list of messages for the script. A panic on a `rayon` thread is missing from the test's captured output, but its payload reaches the test. |

## What it found

- The genesis of a Bitcoin-family chain hashed `Parameters` in the newest layout, whatever its own version. The new field would have changed the id of every existing network. A genesis that b94fd333 wrote now pins that id.
- The black-box checker had the same fault, which I introduced and its own vector caught.
- Under the new chain id, two of the simulator's scripted tests failed, and neither for a broken promise. One run had one failover where the test demands two, so it now adds faults until it has them. The other read `can_stop` 3 s after a restart, which depended on the phase of the heartbeats.
- All open defects of the simulator and the engine still failed in version 5.
