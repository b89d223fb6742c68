//! The effects of a possible next checkpoint. Rules L6 and L7.

use pawl_certificate::{Hash, Receipt, compute_receipts_root};
use pawl_finality::receipt_tables::{CHUNK_LENGTH, ChunkRoots, index_transaction, write_receipts};
use pawl_store::{Batch, StoreResult, Table};

use super::{
    ExecutionSummary,
    epoch_quota::load_quota,
    execution::{Changes, Executor, State},
    iter_prefetched,
    latest::BlockEffects,
    load_body, load_epoch, require_stored,
};
use crate::{Action, Transaction, dag::Dag, fork_join::map_chunks};

#[derive(Debug, Default, PartialEq)]
pub(super) struct Candidate {
    block_count: u32,
    pub changes: Changes,
    pub receipts: Vec<Receipt>,
    /// Set by [`Self::compute_summary`].
    pub chunk_roots: ChunkRoots,
    pub stake_transaction_hashes: Vec<Hash>,
}

impl Candidate {
    /// Executes the epochs from the checkpoint to the live block `pivot` on `final_state`.
    pub fn execute_blocks(final_state: &dyn State, dag: &Dag, pivot: &Hash) -> StoreResult<Self> {
        let (mut candidate, mut executor) = (Self::default(), Executor::new(final_state));
        for (block_hash, quota) in list_blocks(dag, pivot)? {
            candidate.block_count += 1;
            for transaction in
                iter_prefetched(final_state, &load_body(dag, &block_hash)?).take(quota)
            {
                if executor.apply(transaction)? {
                    candidate.add_transaction(transaction);
                }
            }
        }
        Ok(Self { changes: executor.into_changes(), ..candidate })
    }

    /// Returns the result of [`Self::execute_blocks`] from the effects that the same blocks have had
    /// on the same state. It reads no account, and needs `dag` only for blocks without `transfers`.
    pub fn merge_effects<'a>(
        dag: Option<&Dag>,
        blocks: impl Iterator<Item = &'a BlockEffects>,
    ) -> StoreResult<Self> {
        let blocks = Vec::from_iter(blocks);
        let mut candidate = Self {
            changes: Changes::with_capacity(blocks.iter().map(|it| it.accounts.len()).sum()),
            receipts: Vec::with_capacity(blocks.iter().map(|it| it.transaction_hashes.len()).sum()),
            ..Self::default()
        };
        for effects @ BlockEffects { accounts, stakes, .. } in blocks {
            candidate.block_count += 1;
            for &(address, account) in accounts.iter() {
                candidate.changes.accounts.insert(address, account);
            }
            candidate.changes.stakes.extend(stakes.iter().map(|it| (it.public_key, it.clone())));
            match &effects.transfers {
                Some(transfers) => candidate.receipts.extend(transfers.iter_receipts(effects)),
                None => {
                    let dag = require_stored(dag, "the body of block", effects.block_hash)?;
                    effects.visit_transactions(dag, |it| candidate.add_transaction(it))?
                }
            }
        }
        Ok(candidate)
    }

    fn add_transaction(&mut self, transaction: &Transaction) {
        let (transaction_hash, body) = (transaction.get_hash(), transaction.get_body());
        match &body.action {
            Action::Transfer { recipient, amount, memo } => self.receipts.push(Receipt {
                transaction_hash,
                sender: body.sender,
                recipient: *recipient,
                amount: *amount,
                memo: memo.clone(),
                output_index: None,
                block: None,
            }),
            _ => self.stake_transaction_hashes.push(transaction_hash),
        }
    }

    pub fn add_account_rows(&self, batch: &mut Batch) {
        let accounts = self.changes.accounts.get_entries();
        batch.writes.reserve(accounts.len());
        accounts.iter().for_each(|(address, it)| batch.put(Table::Accounts, &address.0, it));
    }

    /// Adds the receipts and the index by transaction, after [`Self::compute_summary`].
    pub fn add_receipt_rows(&self, checkpoint_height: u64, batch: &mut Batch) {
        batch.writes.reserve(self.changes.accounts.get_entries().len() + 2 * self.receipts.len());
        for hash in &self.stake_transaction_hashes {
            index_transaction(checkpoint_height, hash, batch);
        }
        write_receipts(checkpoint_height, &self.receipts, &self.chunk_roots, batch);
    }

    pub fn compute_summary(&mut self) -> ExecutionSummary {
        self.chunk_roots =
            ChunkRoots(map_chunks(&self.receipts, CHUNK_LENGTH, compute_receipts_root));
        ExecutionSummary {
            block_count: self.block_count,
            receipt_count: self.receipts.len() as u32,
            receipts_root: self.chunk_roots.compute_receipts_root(),
        }
    }
}

/// Returns the blocks that a checkpoint at the live block `pivot` finalizes, in ledger order,
/// each with the quota of its epoch.
fn list_blocks(dag: &Dag, pivot: &Hash) -> StoreResult<Vec<(Hash, usize)>> {
    let checkpoint = dag.get_checkpoint();
    let mut blocks = Vec::new();
    let mut hash = *pivot;
    while hash != checkpoint.hash {
        let summary = dag.get_summary(&hash)?;
        let summary = summary.filter(|summary| summary.header.height > checkpoint.height);
        let parent_hash = require_stored(summary, "the live block", hash)?.header.parent_hash;
        let epoch = load_epoch(dag, &hash)?;
        let quota = load_quota(dag, &epoch, 0)?;
        blocks.extend(epoch.into_iter().rev().map(|block_hash| (block_hash, quota)));
        hash = parent_hash;
    }
    blocks.reverse();
    Ok(blocks)
}
