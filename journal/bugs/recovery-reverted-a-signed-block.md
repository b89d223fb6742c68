# A recovery beside Litecoin reverted a block that a survivor had signed (N121)

**Found by** an independent tester (a model), with `recovery_reverts_signed_checkpoint.py`. A lost signer completed one more certificate, and an exchange credited it. The new network then certified a heavier fork from the anchor.

**Cause.** `genesis new` only printed the height that the exports had signed, and advised against border nodes. Any pawl peer could still bring the fork.

**Invariant.** A block that the halted network may have certified is on every chain that its successor certifies.

**Fix.** The genesis names that block as `recovery.signed_block`. `CertifiedBlocks` treats it as a certificate's pivot block: it is fetched by its hash, also as a lighter branch, it becomes the base, and miners wait for it. `Activation` allows no vote before that, since a signer's own node may be on the fork. A withdrawn requirement (I9) does not lower the base below it.

**Rejected.** Making it the anchor. Blocks up to the anchor have no receipts, so an exchange that never saw the lost certificate would miss their deposits.

**Cost.** A genesis with the field needs this release on every node; earlier ones refuse the file. Without the field the chain id is unchanged, so there is no new protocol version. If no node has the block, the network waits, and `pawl status` names the block.

**Test.** `recovery_keeps_a_signed_block_against_a_heavier_fork`.
