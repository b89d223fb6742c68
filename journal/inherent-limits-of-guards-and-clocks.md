# Which limits of guards and clocks are inherent

Five known issues were argued to be inherent. Another engineer (a model) tried to refute each. This replaces the open part of [trust-with-a-slow-clock.md](bugs/trust-with-a-slow-clock.md).

## Fixed: a correction that no certificate confirms

The old rule followed a forward step only as far as a certified time confirmed it, so that a false step could stop no node. A node that started with a slow clock therefore kept trusting retired keys after the correction.
Both cannot be had: a node that has followed a forged history with old times, and is corrected, sees the same as one that has followed the true history and steps falsely. Trust now expires by the later of the two clocks.

| Cost | Why it is accepted |
|---|---|
| A false step of over 7 days stops the node. | It resumes when the step is undone, and a restart with that clock was refused already. A quorum can no longer certify a time decades ahead, which released all stake. |
| A quorum that is over 7 days behind must correct its clocks in steps, or confirm its newest checkpoint. | Its nodes cannot tell that their history is genuine. |

Pruning still uses the confirmed time, so a false step deletes nothing. A history that stops being expired was new: the voter asserted that it had not run yet.

The lead that a correction of 14 days expires relayed payments ends with the outbox, whose rows expire by certified time.

## The arguments that stand

| Limit | Attempt to refute it | Why that fails |
|---|---|---|
| A restored disk and guard sign again | Store the guard file's inode and birth time. | A block or machine snapshot keeps both, and a legitimate move changes them. A signer with a third of the seats cannot recover, so a false alarm would halt finality. |
| | A sole quorum waits for another member without a timeout. | One absent member would stop 201 honest seats, against P6. |
| Lost guards of a third of the seats halt finality | Resume once all members have answered. | The member that hides a certificate answers too. |
| | Copy the votes to the data directory. | Operators restore that from backups, so a missing vote proves nothing. |
| A clock that stays a week behind accepts a forged history | Refuse a clock that is behind the newest certified time, the last stored reading or the build date. | That finds only a clock that was reset, and not one that stopped while the machine was off. It would also lock out every correct node of a chain whose quorum once certified a future time. |
| A pause of over 7 days needs operators | Leases show that no checkpoint exists, so no stake was released. Let them renew trust. | With 99 faulty seats, one honest member that is cut off completes a false lease, and P1 would rest on it. A sound proof needs 199 seats, which a pause for lack of a quorum hardly has. It would help only a chain that mines no block for a week, whose clients would expire all the same. |
| | A key with 100 seats knows from its own guard that nothing was certified. | True, but only for that node, and only while nobody restores the guard. |
| A quorum with slow clocks looks expired | Challenge it with a nonce. | Former members have the same keys. |

Their tests now assert the safe behavior, in `crates/node/engine/tests/engine/trust.rs` and `crates/lab/sim/tests/lost_guards.rs`.
