//! Returns transactions to the mempool after a reorg or a restart, so that no client resubmits.
//! Rule L15.

use pawl_store::{Batch, StoreResult, Table};

use super::{
    Ledger,
    execution::{Executor, State},
    transaction_queue::WaitingTransaction,
};
use crate::Transaction;

/// Pivot blocks after which a blocked transaction may be dropped for lack of capacity: one hour.
const EXPIRY_BLOCKS: u64 = 7200;
/// Entries that one call reads from a queue. More than a full block, so mining sets the pace.
const QUEUE_STEP: u64 = 16_384;
/// Blocked entries that one call returns to the overflow queue, unless a ready one follows them.
const MAX_REQUEUED_ENTRIES: u64 = 1024;
/// Entries that one call moves from the front of the client queue to its back.
const MAX_ROTATED_ENTRIES: usize = 16;

impl Ledger {
    /// Offers the mempool the transactions of a verified block that was just stored and is not about
    /// to be finalized, so that they are mined again if that block is never ordered.
    pub fn observe_body(&mut self, transactions: &[Transaction]) -> StoreResult<()> {
        let mut batch = Batch::default();
        for transaction in transactions {
            self.recover_transaction(self.start_waiting(transaction), &mut batch)?;
        }
        self.write_batch(batch)
    }

    /// Puts a verified transaction in the mempool or the overflow queue, unless it is of no use.
    fn recover_transaction(
        &mut self,
        waiting: WaitingTransaction,
        batch: &mut Batch,
    ) -> StoreResult<()> {
        let transaction = &waiting.transaction;
        let (hash, body) = (transaction.get_hash(), transaction.get_body());
        if let Some(entry) = self.mempool.get_entry_mut(transaction) {
            entry.is_from_block = true;
            return Ok(());
        }
        let account = self.get_latest_view().get_account(&body.sender)?;
        let is_obsolete = match body.action.uses_nonce() {
            true => body.nonce < account.nonce,
            false => !self.can_take_effect(transaction)?,
        };
        if is_obsolete || self.mempool.get_rival(body).is_some() {
            if !self.has_taken_effect(&hash)? {
                self.record_displacement(transaction, batch);
            }
            return Ok(());
        }
        let is_ready = self.is_ready(body, account);
        let nonce_distance = self.mempool.compute_nonce_distance(body, account.nonce);
        if self.mempool.has_capacity(&body.action, is_ready, nonce_distance) {
            self.mempool.insert(waiting, account.nonce, true);
        } else if is_ready || !self.is_expired(&waiting) {
            self.push_overflow(&waiting, batch);
            // The limit on pairings can requeue a ready transaction at every call.
            if is_ready && !body.action.needs_pairing() {
                self.overflow_ready_end = self.overflow_queue.get_range().end;
            }
        }
        Ok(())
    }

    /// Remembers the nonce of a transaction that is neither in the mempool nor mined, from which a
    /// query derives whether it is pending or has failed.
    pub(super) fn record_displacement(&self, transaction: &Transaction, batch: &mut Batch) {
        let body = transaction.get_body();
        if body.action.uses_nonce() {
            let key = transaction.get_hash().0;
            batch.put(Table::DisplacedTransactions, &key, &(body.sender, body.nonce));
        }
    }

    fn push_overflow(&mut self, waiting: &WaitingTransaction, batch: &mut Batch) {
        self.overflow_queue.push_back(waiting, batch);
        self.record_displacement(&waiting.transaction, batch);
    }

    fn is_expired(&self, waiting: &WaitingTransaction) -> bool {
        waiting.arrival_height + EXPIRY_BLOCKS < self.get_tip_height()
    }

    pub(super) fn drain_overflow_queue(&mut self) -> StoreResult<()> {
        let mut batch = Batch::default();
        let range = self.overflow_queue.get_range();
        for sequence in range.clone().take(QUEUE_STEP as usize) {
            if self.mempool.is_full() {
                break;
            }
            let waiting = self.overflow_queue.get(sequence)?;
            self.overflow_queue.delete_front(&mut batch);
            batch.delete(Table::DisplacedTransactions, &waiting.transaction.get_hash().0);
            let previous_end = self.overflow_queue.get_range().end;
            self.recover_transaction(waiting, &mut batch)?;
            let end = self.overflow_queue.get_range().end;
            if end > previous_end
                && end - range.end >= MAX_REQUEUED_ENTRIES
                && sequence >= self.overflow_ready_end
            {
                break;
            }
        }
        self.write_batch(batch)
    }

    /// Frees the capacity of transactions that cannot be mined now. A half full mempool drops the
    /// expired ones, if `is_expiry_due`. A full one gives up all: those that only a peer sent are
    /// dropped, since their first node relays them again, and the others go to the overflow queue.
    pub(super) fn evict_blocked_transactions(&mut self, is_expiry_due: bool) -> StoreResult<()> {
        let is_full = self.mempool.has_reached_limit(1);
        if !(is_full || (is_expiry_due && self.mempool.has_reached_limit(2))) {
            return Ok(());
        }
        let view = self.get_latest_view();
        let mut executor = Executor::new(&view);
        let mut evicted = Vec::new();
        for entry in self.mempool.iter_sorted_entries() {
            let is_blocked = !executor.apply(entry.waiting.transaction.get_body())?;
            let is_expired = self.is_expired(&entry.waiting);
            if is_blocked && (is_full || is_expired) {
                let is_kept = !is_expired && (entry.is_stored || entry.is_from_block);
                evicted.push((entry.waiting.clone(), is_kept));
            }
        }
        let mut batch = Batch::default();
        for (waiting, is_kept) in evicted {
            self.mempool.remove(&waiting.transaction.get_hash());
            if is_kept {
                self.push_overflow(&waiting, &mut batch);
            }
        }
        self.write_batch(batch)
    }

    /// Reloads the next part of the client queue after a start. The newest part comes first, because
    /// after a long finality pause the older entries are many and already mined.
    pub(super) fn reload_client_transactions(&mut self) -> StoreResult<()> {
        let start = self.client_queue.get_range().start;
        let start = self.reload_end.saturating_sub(QUEUE_STEP).max(start);
        let mut batch = Batch::default();
        for sequence in start..self.reload_end {
            let transaction = self.client_queue.get(sequence)?.transaction;
            self.recover_transaction(self.start_waiting(&transaction), &mut batch)?;
            self.mempool.mark_stored(&transaction);
        }
        self.reload_end = self.reload_end.min(start);
        self.write_batch(batch)
    }

    /// Deletes final, failed and expired transactions from the front of the client queue.
    pub(super) fn prune_client_queue(&mut self) -> StoreResult<()> {
        let range = self.client_queue.get_range();
        if range.start < self.reload_end {
            return Ok(());
        }
        let mut batch = Batch::default();
        let mut rotated_count = 0;
        for sequence in range.take(4 * QUEUE_STEP as usize) {
            let waiting = self.client_queue.get(sequence)?;
            let (hash, body) = (waiting.transaction.get_hash(), waiting.transaction.get_body());
            // Later entries arrived later, so few of them are final.
            if rotated_count == MAX_ROTATED_ENTRIES
                || self.latest_state.get_mining_block(&hash)?.is_some()
            {
                break;
            }
            let is_pending = self.mempool.get_pending(&hash).is_some();
            let is_needed = is_pending
                || (body.action.uses_nonce()
                    && body.nonce >= self.final_state.get_account(&body.sender)?.nonce
                    && !self.is_expired(&waiting));
            self.client_queue.delete_front(&mut batch);
            if is_needed {
                self.client_queue.push_back(&waiting, &mut batch);
                rotated_count += 1;
            }
        }
        self.write_batch(batch)
    }
}
