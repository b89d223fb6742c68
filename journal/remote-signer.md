# A separate signer with a standby

Problem: the key lived on a machine that faces the network, and a second node with it could forfeit the stake.

| Option | Outcome |
|---|---|
| Both nodes vote through one guard | Rejected from reading. The guard prevents double signing, but as proposers the two would send different checkpoints and lose the round. Each would also find the other's signatures missing from its copy of the record, and mark the guard stale. |
| The standby restarts as a signer when it is needed | Rejected. It would open its 299 links only then, and drop its RPC clients. |
| **One node holds a lease, and the standby keeps its links and follows the rounds** | A takeover is one call and one round trip of queries. |

- **The lease is not for P4.** A node that has lost it must stop attesting that its key has signed nothing newer, so its side ends first and is checked before every input.
- **No request is sent twice.** A `Recover` that waited out a partition could otherwise reset a guard to an old height.
- **The guard verifies the quorums again,** for one pairing per vote. A verified quorum then still has one constructor. Each request carries the committee record, about 17 kB, so the connection has no state.
- **Found while writing the guide:** the guard trusts its caller for the committee. A compromised node could forge one that starts at any old height, and ask for that height's participation signature. The server now refuses a committee that overlaps what the key has signed.
- **The standby keeps its round state** unless the guard has a quorum that it lacks. A restoration would discard quorums that it has already received.
- **One shared secret** gives both TLS keys. A list of keys would allow revoking one node, for more setup.
- **Wrong guess: a node id for each node.** Members recognize a key by the id in its newest address record, so they ignored the standby until it had published one. The simulator showed a takeover of 3.2 s. Both nodes now derive one id from the secret.
- Two nodes with one key supersede each other's address record every 5 s, and every node verifies each. A standby therefore signs one record with sequence 0 for its handshakes.

On processes, with 1,000 transfers a second and a key that every quorum needs, the standby was active 0.09 to 0.16 s after five kills of the other node, and 2.1 s after a sixth.
After six pauses it took 1.9 to 2.1 s. The next certificate followed within 0.5 s.

**Found by the guide's test:** after the move to `pawl signer`, the members never recognized the node. It had a new node id and an empty store, and signed sequence 0 again.
The directories' digests covered only keys and sequences, so no repair ran. Records of one sequence are now ordered by their hash, which also removed a special case.
