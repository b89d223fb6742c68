# A recovery waited for a signed block that its own node had (N153)

**Found by** an independent tester (a model), with `signed_block_on_side_branch_halts_recovery.py`. A heavier fork reached the survivor's litecoind between `genesis new` and the start. The new network then waited for its signed block, which that litecoind listed as `valid-fork`, until someone ran `invalidateblock`. The fix of N121 had introduced the wait.

**Cause.** The mirror reads only the enforcing node's active chain. For a certified block that is enough, since its signers' mirrors have it. A recovered network starts with empty mirrors, so no peer could serve the block either.

**Fix.** While the signed block is missing, `SignedBlockSearch` reads it and its ancestors from the enforcing node by hash, until a parent is in the mirror. The ordinary import then stores them, the block becomes the base, and rule B5 displaces the fork.

**Rejected.** `ListBranches` and `GetAncestors` also name blocks of which the node has only the header, and the import would warn of each at every retry.

**Cost.** One `getblock` every 2 s while the block is missing. A side branch is read twice.

**Limit.** A border node is still asked only for its active chain. The node against which the genesis was built has the block, and its pawl node serves it.

**Test.** `recovery_reads_its_signed_block_from_a_side_branch`. `recovery_keeps_a_signed_block_against_a_heavier_fork` had asserted the halt: its signer's node held the block on a side branch. That node now never has the block.
