//! The blocks whose transactions have yet to return to the mempool. Rule L15.

use std::collections::{HashSet, VecDeque};

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use crate::dag::BlockReader;

/// Holds at most one stored block per distinct body, in the order of insertion.
#[derive(Default)]
pub(super) struct RecoveryQueue {
    /// The hash and the transactions root of each block.
    blocks: VecDeque<(Hash, Hash)>,
    transactions_roots: HashSet<Hash>,
    /// Whether transactions expire once the queue is empty.
    pub is_expiry_due: bool,
    /// Whether the client queue is pruned once the queue is empty.
    pub has_new_checkpoint: bool,
}

impl RecoveryQueue {
    /// Appends the block `hash`, unless its body is empty or already queued.
    pub fn push_block(&mut self, dag: &dyn BlockReader, hash: Hash) -> StoreResult<()> {
        // After a restart, the latest state may name blocks that were recovered and discarded since.
        if let Some(summary) = dag.get_summary(&hash)?
            && summary.transaction_count > 0
            && self.transactions_roots.insert(summary.header.transactions_root)
        {
            self.blocks.push_back((hash, summary.header.transactions_root));
        }
        Ok(())
    }

    pub fn pop_block(&mut self) -> Option<Hash> {
        let (hash, transactions_root) = self.blocks.pop_front()?;
        self.transactions_roots.remove(&transactions_root);
        Some(hash)
    }

    pub fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }
}
