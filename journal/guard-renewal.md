# When a guard may start empty on another chain

**Problem.** Three documented procedures ended with keys that could not sign (N94, N122, N124). A guard was renewed only if a recovery listed its export, and a recovery needed a certificate and a guard.

**Invariant.** A guard starts empty on a chain only with evidence that its key has never signed there. `renew_guard` is the only place that does so, and `RenewalProof` lists the evidence.

| Case | Evidence |
|---|---|
| A recovery | Its chain id depends on the hash of the guard's present record, so it is newer than that record. |
| A recovery that replaces one without a certificate | The same. `--replaces` only lets `genesis new` accept exports of that chain, and carries its signed block over. |
| A lost guard | The same, for a record with 64 random bits. A constant record would be listed by an earlier recovery too, and a second loss would then renew it for a chain on which it had signed. |
| A genesis without a recovery | Its time is after that of the guard's votes. A checkpoint's time is at least that of its genesis, and a recovery now takes at least the time of its certificate. So times never decrease along a guard's chains. |

**Rejected for the last case.**

- A list of former chain ids in the guard. It needs a new guard format, and guards that earlier releases renewed have no list.
- Listing exports in every genesis. A launch would then wait for an export from each signer of the failed attempt, including those who never answered, and `recovery` skips the conditions of the activation.

**The first version renewed an exported guard, and was unsafe (N150).** The time does not tell the newest of a key's exported directories from one that a move left behind. An independent tester (a model) renewed such a directory for the running chain, and one key certified two checkpoints at height 1. A genesis without a recovery now renews only a usable guard, of which a key has one, so that step needs no export. The script of N94 exports first; without that line it passes, and `guard_moves_to_a_later_genesis_and_never_back` checks both.

A lost guard has no time, so its key joins such a network only through a quorum of the others.
