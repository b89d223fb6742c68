# The signing guard, and how it is checked

## Three syncs per height

Prepare, Commit and Sign each change the record. A separately recorded proposal would be a fourth sync on the critical path, so the
proposal is the proposer's Prepare vote. Timeouts and VRF proofs have one possible value and need no record. Measured: 3.00 syncs per
signer and checkpoint in calm operation, and 3.06 with 99 malicious seats. A member that signs a term's first checkpoint late adds one per term.

The guard must not trust the voter about quorums, and a second pairing per quorum would add 2.2 ms a height. It takes a `VerifiedQuorum`,
which only verification can construct and which remembers its committee.

## A hole in the starting design's recovery

The design has a signer without a guard take the highest certificate M from a quorum of the committee at M+1, and cast only Sign through M+2.
The argument is that a certificate at M+2 means that a quorum holds M+1. It fails if M+1 is the last height of a term: M+2 is signed by the next
committee, which can go on indefinitely while a partitioned quorum of the old one still answers M. Answers therefore carry the last signed
height, and at the last height of a term a member that has signed it does not count.

An answer's Sign signature comes with its checkpoint. The hash alone does not bind a height, so any member could have replayed an old
signature with a large height and forced a signer into recovery.

## A second process with the key

A node with a running signer's key and no guard recovered and became active: recovery proved only that no *earlier* vote was unknown.

| Evidence of a running process | Verdict |
|---|---|
| Its votes during the Sign-only heights | Votes go to one collector and a quorum needs only two thirds of them, so they can be missed. A pause has none. |
| A newer address record | An old record that arrives late looks the same. |
| The members' links | Chosen. A signer has a link to every member, and recovery already needs a quorum of answers. |

A member's report holds for 30 s, so that a restart of the first process does not let the second in. Answers are renewed every second: otherwise
members that restart one by one would add up to a quorum.

The first version (fe09a70) marked a just-recovered guard stale if more than a third reported another process. A simulator seed then stalled for good: the reports
were about a process that had stopped, and by then the signer had 105 seats and could not recover again. Such reports now only suspend voting.

## A failed sync

After a failed `fsync`, the log's newest record is readable but never written. The next process copied it to the database and kept the log, so a power loss
replayed the older log over it, after the repeated vote had been signed without a save. Now a start empties the log durably, and the guard saves before its first
recorded vote in any case, which costs one sync per start.

SQLite can report a read that fails with `EIO` as corruption, so the store calls a guard corrupt only if both files are readable and a second attempt agrees.
In 240 runs of `key show`, `export-guard` and `import-guard` with `EIO` or `ENOSPC` set for the first to fifteenth read, write or sync, once or from then on,
134 reported an error. None said "corrupt", and the newest record survived all.

## Model check

`stateright` drives the real voter and guard: 4 signers, one malicious, one height, unlimited crashes.

The first model had one action per delivered input and did not finish two rounds in 100 s. Two changes together brought that to about a second:
clearing timers and incomplete tallies from the state, and merging a signer's silent steps into the step that releases its next signature.

| Rounds | States, by the malicious signer's first turn as proposer (round 0, 1, ..., none) |
|---|---|
| 2 | 113,813; 141,803; 42,375 |
| 3 | 11,110,420; 10,993,557; 36,704,841; 3,703,579 |

With two malicious signers it finds two signed checkpoints in six steps. With the guard's lock check removed and one malicious signer, it finds them
after 1,556 states. [A voter that never blocks](voter-requests.md) has the model that replaced this one.
