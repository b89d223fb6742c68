# Large evidence closed links and halted finality

**Found by** an independent tester (a model).

**How it showed.** A key with the minimum stake signed two checkpoints that were padded with `stake_updates`. Nodes relayed several such `submit_evidence` in one frame above 4 MiB, and their peers closed the link after each redial. Evidence larger than a block stayed pending for good, and made nodes refuse all other evidence against its key.

**Cause.** Relay limits a message by its number of transactions, and assumed that each is small. Version 3 added a list without a bound to the checkpoint.

**Fix.** The mempool holds no transaction above 4,000 bytes, whether from a client, a peer, a displaced block or the stored queue, and relay serves none from a recent block. An assertion at compile time ties that limit to the frame.
A signer ignores a Sign vote whose checkpoint exceeds 1,800 bytes. Otherwise a double signer could send padded votes first, so that all evidence against it is refused. A checkpoint that can be certified is smaller.
The validity of blocks is unchanged, so every history stays valid. Splitting messages by size was rejected, because it leaves the evidence that no block can hold.

**Cost.** Signing a padded checkpoint, which no honest signer signs, forfeits stake only if a miner includes the evidence by other means. A node drops such evidence that an earlier release acknowledged.

**Tests.** The two of `oversized_evidence.rs`, and `oversized_sign_votes_do_not_displace_evidence`.
