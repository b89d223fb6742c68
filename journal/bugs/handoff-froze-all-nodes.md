# A handoff froze all nodes (N101, N105, K64)

Found by an independent tester (a model), with `handoff_freezes_all_nodes.py`: after a pause with 3 million unfinalized transfers, one `pawl stake lock` made every node answer nothing for 15 to 24 s at the next handoff.
The tester also saw freezes of 5 s at a release of stake and of 9 s after a restart, and two transfers per block between two accounts that pay each other (N105).

## Cause

The invariant is that no step of the event loop grows with the unfinalized transfers.

- A handoff undid every block if any had changed a stake, or if a stake was released. The next update executed them all. Reorgs, checkpoints on another branch and changes of parameters were single steps too.
- Any query or submission completed the mempool's recovery or reload at once.
- A miner dropped a sender whose next transfer was unfunded, also if a later one in the same block funded it.

## Fix

- Each block records what it has read of the state that a term changes. A handoff undoes only from the first block that it can alter. The lock of a new key and a release to an idle account alter none.
- `LatestState::undo_blocks` and `Ledger::update_latest` take a `Budget`. What a checkpoint cannot undo within it is marked as stale, by one new row of metadata, and no checkpoint takes over stale effects.
- The status and final data are served between the slices. Lookups and submissions wait for the last.
- The miner tries a waiting sender again after each transfer to it.

In the script, the slowest `pawl_getStatus` now takes 0.9 to 1.2 s, in three runs; the tester measured 14.6 to 18.9 s before.
With an unlock inside the backlog, which needs the slices, it took 3.4 s, and a `pawl_getAccount` waited 12 s (one run).

Clearing the tables instead was rejected, since the store deletes row by row. Patching the stake records in place would also spare the slices after an unlock, and was not built.

## Cost and limits

- An unlock or a transaction for a seated key among the unfinalized blocks still makes the handoff execute the later blocks again, as does any stake change among those from before a restart.
  The node votes meanwhile, but mines and stores no block, and `/metrics` waits like a lookup.
- Signers still execute side blocks for the inclusion rules on the thread that votes (K64).
- Not fixed: idle nodes mine a third of their capacity while a sender's nonces are split (N105).

## Tests

`crates/chains/chain/tests/ledger/backlog_steps.rs`, `neither_the_status_nor_a_submission_completes_a_long_recovery_in_one_step` and
`one_block_takes_all_transfers_of_two_accounts_that_fund_each_other` fail without the fix. `ledger_that_is_updated_in_slices_matches_model` checks the slices against the model.
