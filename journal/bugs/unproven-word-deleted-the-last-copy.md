# One peer's word let a node delete the last copy of history (K80)

This was a known limit of [the archives' confirmations](../archives-and-leaves.md). A bootstrap peer confirmed a range by naming the hash at its end, which every node knows. If it lied while the real archives were down, or was the only one to confirm and then lost its disk, the history was gone.

## Fix

The invariant: a confirmation counts only with proof, and where the operator has provided two archives, no deletion rests on one.

- The node requests an epoch's headers and a body at the oldest checkpoint and at three random ones, and compares the responses with its own blocks. These are the requests of an ordinary sync, so the wire version stays, and an archive of release 0.4.0 passes.
- The node stores which bootstrap addresses have passed. Once there are two, each deletion needs two confirmations, also after a restart. An address stops counting only when the operator removes it.

| Option | Result |
|---|---|
| A hash of a nonce and the whole range | Rejected. It needs a new message, and an archive would read all history once per pruning node. |
| The sample alone | Rejected. A peer can hold the blocks now and delete them later, or fetch them from the node that asks. No message can prove that a peer will keep data. |
| Wait for every bootstrap address that has not said that it prunes | Rejected. One dead seed, or the IPv6 address of a name on an IPv4 host, would stop all pruning. |
| Forget an archive that answers that it keeps nothing | My first version. An archive that has just lost its disk gives that answer, so the rule lapsed when it was needed. |

## Cost

With exactly two archives, pruning now waits while either is down, and `PawlPruningBlocked` fires. `pruning_blocked_reason` names the address. An archive serves up to four epochs' headers and four bodies per confirmation, which is about once in 10 minutes for each node that asks.

## What remains

A node that has only ever had one archive still relies on it to keep what it has shown. The same holds while the name of the second does not resolve. An accepted gap still skips what pruning nodes hold.

## Tests

In `crates/node/engine/tests/engine/archives.rs`, both of these failed before the fix:

- `bootstrap_peer_confirms_only_the_same_history_and_only_if_it_serves_its_blocks`. It replaces `archive_of_another_history_confirms_nothing`, whose last step required this defect.
- `one_of_two_archives_permits_no_deletion_until_the_other_returns_or_is_removed`.

## What a second tester found (N170, N171)

An independent tester (a model) tried the fix on processes.

**N170, a regression.** A checkpoint may repeat its parent's pivot block. If that was the genesis, a pruning node panicked, which two seeds showed too. If it was the block of the node's snapshot, whose header is a placeholder, no archive could pass, and the node never pruned. The challenge now starts above a repeated pivot block. Tests: `repeated_pivot_block_is_not_sampled`, and the seeds 88100125 and 88100157.

**N171, a regression.** One archive that was listed at two addresses counted as two copies, because archives were keyed by address. Addresses at which one process has had a link or an answer now count as one. That is stored, since a restart changes a process's ids, and ends when both addresses have links to different processes.
A reviewer (a model) showed that my first version, which compared only links that were open together, missed answers in sequence. Test: `archive_at_two_addresses_counts_as_one_copy`, which has neither that case nor a restart. An archive that restarted between its first answers [counted twice](restarted-archive-counted-twice.md). By reading, an address that moves to a new archive counts with its old one until both are linked.
