# A recovery beside Litecoin repeated credits

**Found by** a developer (a model), and stated in the manual of 0.3.0.

**How it showed.** A lost signer certified a checkpoint that only the exchange received. The survivors anchored the new network below it, and the exchange's new database credited its deposits again.

**Cause.** The manual asked for a new database, which cannot know the old one's rows. The survivors cannot know that checkpoint either.

**Fix.** `--previous-chain` moves the existing database to the new network. An output has the same key on both, so the unique index prevents a second row.
The option names the last height, so that a restored backup does not move and skip deposits. After a conflict it is refused: a reversed credit can be mined again, and then needs a new row.

**Cost.** The halted network's blocks cannot be rescanned, as before.

**Tests.** `recovery_repeats_no_credit_of_a_checkpoint_that_the_survivors_lack`, and `recovered_network_repeats_no_credit_and_needs_a_complete_database`.
