# The accumulator, and trust that expires

## Problem

At 626f18d a record, a cursor or a data directory of any age was trusted, and trust led only forward. Keys whose stake had been released could therefore feed
a forged history to `pawl deposits` or to a new node, and an old deposit could be checked only with those same keys.

## The accumulator

It is the tree of rule F5 over all checkpoint hashes, so verifiers reuse `fold_path`. That tree's root equals its complete subtrees folded from the right,
which makes it append-only. A leaf's index is its height.

| Choice | Alternative, not built | Reason |
|---|---|---|
| Store every complete subtree: 2 rows of 41 bytes per checkpoint | Store only the upper levels, and hash certificates for the rest | A path then needs no certificate, which leaves old certificates free to be pruned. |
| Build the rows of a migrated directory when it is first opened | Build them in the background while voting | The migration already verifies every signature before the node starts, at about 600 µs per certificate. A background build would add a state in which a node cannot compute the next record. |

Measured on the chain store with 1,000,000 certificates, in the debug build, at a load average of 30 on 32 cores, three runs:

| | |
|---|---|
| Building the rows | 8.0, 10.7 and 8.7 s |
| Opening afterwards | 0.08 to 0.13 ms |
| One path, mean of 1,000, warm cache | 55 to 88 µs |

The checkpoint that names a record cannot be in that record's accumulator, so its child's `parent_hash` proves it. The same form with more checkpoints in between
serves a version 1 record, which has no accumulator.

A history proof includes the old record although the path alone proves the checkpoint. Without it the certificate's `signers` and `signature` would be the only
fields of a proof that could be changed unnoticed.

## Expiry

- **The position's time, not the record's.** A record's time is that of its handoff. With it alone, a stream would stay expired for the rest of a term after a pause,
  and always on a chain whose terms outlast the period.
- **Before each delivery, not only at start.** An attacker who can isolate a running stream for two weeks gains as much as from a stopped one.
- **A node's pin has a time.** The first idea was that `trusted_checkpoint` equal to the newest checkpoint means "resume". But a node with an old setting and an empty disk
  syncs up to that checkpoint, and its next restart would then trust retired keys. `confirmed_at` expires by itself.
- **A stream's pin is kept in its cursor,** because the first checkpoints after a pause may repeat their parent's time.
- **A node follows no step of the wall clock that [no certificate confirms](bugs/trust-with-a-slow-clock.md).** The simulator steps wall clocks by decades, and such a step must not stop a signer.
- **A rescan needs no new option.** The stored cursor names a record, whose accumulator covers all that a rescan reads. The conflict monitor starts at the anchor too,
  or retired keys could stop the service for good with a forged conflict in an old term.
- **`pawl verify` only warns.** It cannot know when its input was obtained, and archived proofs and the vectors must keep their result.
- **Version 1 never expires.** It has no certified time, and block timestamps are the forger's choice. Refusing it would stop every existing cursor and data directory.
