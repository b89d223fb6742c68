# An edited guard export made a recovery say `PROVEN` (N95, K86)

**Found by** an independent tester (a model), with `replaced_export_proves_false_recovery.py`. Someone without the key removed the votes from an export. `pawl genesis recover` then built a genesis from a data directory that was behind, dropped a final deposit, and said `PROVEN`.

**Cause.** An export was the bare record, and the proof counted its seats.

**Fix.** A seat counts only if its key has signed the record, and the record names this chain. An invalid signature is an error. An unsigned export, as all earlier releases wrote, still opens, keeps its checkpoints and renews its guard, but counts no seat, and the report says `UNSIGNED`. A data directory without a checkpoint (K86) gives `PROVEN` only if 199 seats have signed that they signed nothing.

**Rejected.** Signing every export. The export of a move would then be a signed statement that the key stopped at that height, which anyone who kept the file could replay beside an old data directory. A move also would need the password, which breaks scripts. So only an option signs.

**Cost.** A recovery with exports of an earlier release says `RESTS ON TRUST` until they are repeated. Earlier releases cannot read a signed export.

**Limit.** An operator who signs an export and then imports it to continue the old chain leaves a signed record that is outdated. It does not count once the history has a later signature of that key. That was not enough: see [N151](stale-signed-guard-export.md).

**Test.** `only_a_signed_and_unchanged_guard_export_proves_a_recovery`.
