//! Follows the pivot chain with the latest state and the mempool. Rules L13 and L15.

use std::collections::BTreeSet;

use pawl_certificate::{Address, BlockId};
use pawl_store::{Batch, StoreResult};

use super::{
    Ledger,
    epoch_quota::load_quota,
    execution::State,
    latest_state::UndoRecord,
    load_epoch, require_stored,
    stored_body::{StoredBody, stream_body},
};
use crate::dag::Dag;

/// Pivot heights between two searches for expired transactions.
const EXPIRY_INTERVAL: u64 = 64;

impl Ledger {
    /// Brings the latest state and the mempool in line with the pivot chain. O(1) if the tip is
    /// unchanged. Called before `discard_dead_blocks` and before any use of the latest state.
    pub fn update_latest(&mut self, dag: &Dag) -> StoreResult<()> {
        let previous_tip = self.tip.replace(dag.get_tip());
        let has_new_checkpoint = std::mem::take(&mut self.new_checkpoint_count) > 0;
        if has_new_checkpoint || previous_tip != self.tip {
            self.follow_pivot_chain(dag)?;
            let get_interval = |tip: BlockId| tip.height / EXPIRY_INTERVAL;
            let is_expiry_due = previous_tip.map(get_interval) != self.tip.map(get_interval);
            self.evict_blocked_transactions(is_expiry_due)?;
            self.mempool.adapt_to_load(self.get_tip_height());
            self.drain_overflow_table()?;
        }
        if previous_tip.is_none() {
            // The mempool of the previous process held the transactions of the side branches.
            for hash in self.list_merged_blocks(dag, &dag.create_template()?)? {
                self.observe_transactions(stream_body(dag, &hash)?)?;
            }
        }
        self.reload_client_transactions()?;
        if has_new_checkpoint {
            self.final_state.flush_above(self.limits.final_buffer_rows)?;
            self.prune_client_queue()?;
        }
        Ok(())
    }

    fn follow_pivot_chain(&mut self, dag: &Dag) -> StoreResult<()> {
        let (checkpoint, tip) = (dag.get_checkpoint(), dag.get_tip());
        let is_invalidated = self.latest_state.is_invalidated_by(&self.final_state);
        let max_height = if is_invalidated { checkpoint.height } else { tip.height };
        let mut changed_senders = BTreeSet::new();
        let mut undone_blocks = Vec::new();
        while let Some(record) = self.latest_state.undo_displaced_block(dag, max_height)? {
            changed_senders.extend(self.filter_senders(&record));
            undone_blocks.push(record.block_hash);
        }
        self.latest_state.prune(checkpoint, self.final_state.get_term())?;
        let executed_height = self.latest_state.get_height()?;
        if executed_height.is_none() {
            // Blocks may have become final without passing through the overlay.
            changed_senders.extend(self.mempool.iter_queues().map(|(sender, _)| *sender));
        }

        let mut blocks_with_skips = Vec::new();
        for height in executed_height.unwrap_or(checkpoint.height) + 1..=tip.height {
            let hash = require_stored(dag.get_pivot_hash(height)?, "pivot block", height)?;
            let epoch = load_epoch(dag, &hash)?;
            let quota = load_quota(dag, &epoch, 0)?;
            for block_hash in epoch {
                let (mut body, mut skipped_hashes) = (stream_body(dag, &block_hash)?, Vec::new());
                let record = self.latest_state.execute_block(
                    &self.final_state,
                    BlockId { height, hash },
                    block_hash,
                    body.by_ref().take(quota),
                    &mut skipped_hashes,
                )?;
                changed_senders.extend(self.filter_senders(&record));
                let excess_hashes = body.map(|excess| excess.map(|excess| excess.get_hash()));
                for hash in skipped_hashes.into_iter().map(Ok).chain(excess_hashes) {
                    let hash = hash?;
                    if self.mempool.get_pending(&hash).is_none() && !self.has_taken_effect(&hash)? {
                        blocks_with_skips.push(block_hash);
                        break;
                    }
                }
            }
        }
        self.remove_inapplicable_transactions(&changed_senders)?;

        undone_blocks.reverse();
        let mut displaced_blocks = Vec::new();
        for hash in undone_blocks {
            if !self.latest_state.contains_block(&hash)? {
                displaced_blocks.push(hash);
            }
        }
        for hash in displaced_blocks.iter().chain(&blocks_with_skips) {
            // After a restart, the snapshot may name blocks that were recovered and discarded since.
            self.observe_transactions(StoredBody::load(dag, hash)?.into_iter().flatten())?;
        }
        Ok(())
    }

    /// Yields the accounts that a block changed and that have pending transactions.
    fn filter_senders(&self, record: &UndoRecord) -> impl Iterator<Item = Address> {
        record.iter_addresses().copied().filter(|address| self.mempool.get_queue(address).is_some())
    }

    /// Removes what has taken effect or lost its nonce or its purpose. Inclusion alone removes nothing.
    fn remove_inapplicable_transactions(&mut self, senders: &BTreeSet<Address>) -> StoreResult<()> {
        let mut removed = Vec::new();
        for entry in self.mempool.iter_nonceless() {
            if !self.can_take_effect(&entry.transaction)? {
                removed.push(entry.transaction.clone());
            }
        }
        for transaction in &removed {
            self.mempool.remove(transaction);
        }
        for sender in senders {
            let account = self.get_latest_view().get_account(sender)?;
            self.mempool.set_account(*sender, account, &mut removed);
        }
        let mut batch = Batch::default();
        for transaction in removed {
            if !self.has_taken_effect(&transaction.get_hash())? {
                self.record_displacement(&transaction, &mut batch);
            }
            self.mempool.insert_recent(transaction, self.get_tip_height());
        }
        self.write_batch(batch)
    }
}
