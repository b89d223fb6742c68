# A flipped bit in the enforcing node's block file caused `conflict` (N73)

**Found by** an independent tester (a model), with `corrupt_block_file_causes_conflict.py`. A node that replayed the chain computed other receipts than the certified ones.

**Cause.** A node checks only the header of a block that it reads from its disk, and pawl checked only the header's hash.

**Fix.** Each block from the enforcing node must match its Merkle root and its witness commitment, on which a receipt's sender depends. Otherwise it counts as missing, the node is `degraded` with the block's hash, and pawl reads it again each second.
The check is in `Sessions::add_response`, which every response passes. The suggested `Mirror::insert_block` would have missed the reads for peers, for the other nodes, and for the scan that decides `failed`. A block that cannot be decoded no longer ends the process.

**Not covered.** The extension block and its marker, which neither commitment covers. A damaged one changes no amount or recipient. pawl also does not execute a peer's copy instead: the node would still serve the damaged one to others, and cannot be made to store it again.

**Cost.** Each block from that node is decoded and hashed once more.

**Tests.** `flipped_bit_in_a_block_file_is_a_fault_of_the_node_and_no_conflict`, and `damaged_block_with_any_flipped_bit_in_a_transaction_fails_its_commitments`.
