# Pruning deletes nothing that is still needed

This replaces the conclusions of [the gap](bugs/gap-in-all-histories.md) ("prevention needs a new setting"), of [the returning node](bugs/returning-node-in-its-trusted-term.md) ("what no fix can cover") and of
[the snapshot over another history](bugs/snapshot-over-another-history.md) ("what cannot be checked"). The rules are N8, N10 and N11.

## Problem

Two open defects had one cause: a node decided alone what nobody needed any more.

- Signers with a retention deleted checkpoints that no archive had. The simulator hid that: it removed a node's retention just before it would have happened.
- A returning node replaced a conflicting history silently if its peers had only handoffs, as every node has that started from a snapshot.

## Invariants

1. A node deletes a checkpoint, by pruning or by a snapshot, only after a recent confirmation by an archive that its operator has named. What it copied during its initial sync is exempt.
2. Within `evidence_terms` terms, no snapshot is installed over a history unless a Merkle path proves that the snapshot's record commits to that history.

The simulator's `LastCopy` check states the first, and its workaround is deleted.

## Whose confirmation counts

| Option | Result |
|---|---|
| Any peer that says it has no retention | Built earlier, and broken by a peer without stake in 2 s. |
| Any member | Rejected. One seat could make every node delete. |
| Members with a third of the seats | Rejected. A node without a seat links to two members, and most signers prune. |
| A new list of archives | Rejected. No existing config has it, so every pruning node would stop at the upgrade. It also needs a second resolver for host names. |
| Relaying confirmations through pruning peers | Rejected. One lying seed would reach nodes whose operators never named it, and the ages would need the machinery of leases. |
| **The bootstrap peers** | Chosen. The operator has named them, and they already decide leases. |

A confirmation names a range and the hash at its end. The range matters because an archive may have started from a snapshot, and the hash because it may follow another history.
It expires after 10 minutes, and is not stored: otherwise a node with a retention of 30 days would go on deleting for 30 days after the archive's disk had failed.
A node asks only when a deletion waits, so about once in 10 minutes, and closes the link afterwards.

My first design gated only the pruner. An installation deletes history too, and a returning signer can hold the last copy if its peers have lost their disks.
Waiting for an archive there would break the promise that such a node continues, and the quorum may need it. So it installs the snapshot and keeps its history, with the code that an accepted gap already had.

**What remains.** An archive that is down fills the pruning nodes' disks, at the rate of an archive. That is the price of the invariant, and it has an alert. A lying bootstrap peer can cause a loss while all real archives are down.

## What a returning node compares

| Option | Per node, at the defaults (calculated) | Result |
|---|---|---|
| Fetch and keep the certificates of the evidence period | 730 MB, and 12 minutes of pairings after each snapshot | Rejected. It would always name the double signers. |
| **Keep the accumulator's rows, and fetch their leaves after a snapshot** | 120 MB on disk, 39 MB to fetch | Chosen. Each record already commits to them, so no protocol version is needed. |
| Put the leaves into the snapshot | The same | Rejected. It changes the state root, and delays the start by the download. |

Leaves are fetched backward. Each page carries the peaks before it, and appending its leaves must give the peaks that the node has, so a page costs no signature.

The review proposed to ask each peer for a path before its snapshot. That is not enough: any peer can copy the node's own certificate, and then serve the honest snapshot of the other history.
`peer_that_hides_the_conflict_gets_no_snapshot_installed` plays that. So the proof is against the record of the snapshot that is about to be installed, and any peer may supply it.

The comparison used to be a step of snapshot sync, so a node without a retention never made it. It is now its own component, and starts whenever a peer says that it has pruned the next checkpoint.

**What remains.** A conflict that only a leaf shows has no second certificate of that height, so it names nobody, and a client cannot verify it. The node keeps asking for that certificate.

## Leaves that an earlier release deleted

Nodes that pruned with an earlier release fetch the leaves from an archive. In a network without one, invariant 2 made a returning node wait for `evidence_terms` terms, against the promise that it continues.
No message can help there: the peers hold only roots, whose preimages are gone.

| Option | Result |
|---|---|
| Continue if the peers say that they lack the leaf | Rejected. A peer that hides a conflict says the same, in every network and for good. |
| Accept a peer's certificate of that height | Rejected. Any peer can copy the node's own. |
| **Continue after 30 s, only if the node's newest checkpoint precedes version 5** | Chosen. No release that deletes leaves runs version 5, and the version is certified, so no peer can claim the exception. |

Invariant 2 therefore holds from version 5. Before it, one peer with the leaf still shows the conflict within those 30 s, and otherwise the node does what the earlier releases did at once. Exploiting that takes 102 seats and an eclipse.
Without an archive's confirmation the node keeps its history, so the evidence of such a fork survives.
