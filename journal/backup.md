# Backing up a running node

**Problem.** `cp` of a running store misses files that a merge deletes, and can copy a sync marker that is ahead of the log.

| Option | Result |
|---|---|
| An RPC method that writes a copy | The RPC has no authentication, and would write to the disk at a client's request. |
| A signal that pauses merges | A copy that dies leaves them paused. |
| Hard links | They work only within one file system, which is the one whose loss the backup is for. |
| Copy from outside, in the order marker, manifest, files, log | Chosen. The node needs no code for it. |

The files that a manifest names are immutable and the log only grows, so the copy is what a kill would have left. If a file has been deleted, the copy starts again from the newer manifest and keeps the files that it has.
It then opens the copy and reads every row, so a damaged source is found when the backup is made.
