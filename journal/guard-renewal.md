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

**Limit.** The time does not tell the newest of a key's exported directories from one that an earlier move left behind. Renewing both makes two guards, like importing one export twice. An expired genesis is refused, which bounds that mistake to 7 days. A lost guard has no time, so its key joins such a network only through a quorum of the others.
