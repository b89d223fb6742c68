//! Reads the unfinalized transactions in pages, for display.

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use super::Mempool;
use crate::{Transaction, ledger::Ledger};

impl Mempool {
    /// Yields the hashes of the pending transactions that a block can take now. Anyone can submit one that
    /// lacks its funds, so those are not shown.
    pub fn iter_ready_hashes(&self, skipped_count: usize) -> impl Iterator<Item = Hash> {
        let queues = self.pool.get_pending().iter_queues();
        let entries = queues.flat_map(|(_, queue)| queue.iter_ready_entries());
        entries.skip(skipped_count).map(|entry| entry.transaction.get_hash())
    }

    pub fn find_pending_transaction(&self, hash: &Hash) -> Option<Transaction> {
        self.pool.get_pending().get_transactions().lock().find_by_hash(hash).cloned()
    }
}

impl Ledger {
    /// Returns whether a transaction has taken effect in the unfinalized block `block_hash`.
    pub fn is_mined_in(&self, transaction_hash: &Hash, block_hash: &Hash) -> StoreResult<bool> {
        Ok(self.get_mining_block(transaction_hash)? == Some(*block_hash))
    }
}
