//! Returns transactions to the mempool after a reorg or a restart, so that no client resubmits.
//! Rule L15.

use pawl_store::{Batch, StoreResult, Table};

use super::{
    Account, Ledger,
    eviction::Priority,
    execution::{Executor, State},
    transaction_queue::WaitingTransaction,
};
use crate::Transaction;

/// Pivot blocks after which a blocked transaction may be dropped for lack of capacity: one hour.
const EXPIRY_BLOCKS: u64 = 7200;
/// Entries that one call reads from the store. More than a full block, so mining sets the pace.
const QUEUE_STEP: u64 = 16_384;
/// Senders in the overflow table that one call finds without capacity.
const MAX_SKIPPED_SENDERS: usize = 256;
/// Entries that one call moves from the front of the client queue to its back.
const MAX_ROTATED_ENTRIES: usize = 16;

/// What becomes of a verified transaction that is offered to the mempool again.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Recovery {
    Inserted,
    /// Already pending, or of no use.
    Unneeded,
    LacksCapacity,
}

impl Ledger {
    /// Offers the mempool the transactions of a verified block that was just stored and is not about
    /// to be finalized, so that they are mined again if that block is never ordered.
    pub fn observe_body(&mut self, transactions: &[Transaction]) -> StoreResult<()> {
        self.observe_transactions(transactions.iter().cloned().map(Ok))
    }

    pub(super) fn observe_transactions(
        &mut self,
        transactions: impl Iterator<Item = StoreResult<Transaction>>,
    ) -> StoreResult<()> {
        let mut batch = Batch::default();
        for transaction in transactions {
            self.recover_transaction(self.start_waiting(&transaction?), &mut batch)?;
        }
        self.write_batch(batch)
    }

    /// Returns the transactions that have moved from the overflow table to the mempool since the
    /// last call. The caller relays them, because its peers have evicted or refused them too.
    pub fn take_restored_transactions(&mut self) -> Vec<Transaction> {
        std::mem::take(&mut self.restored_transactions)
    }

    /// Puts a verified transaction in the mempool or the overflow table, unless it is of no use.
    fn recover_transaction(
        &mut self,
        waiting: WaitingTransaction,
        batch: &mut Batch,
    ) -> StoreResult<()> {
        match self.offer_transaction(&waiting, batch)? {
            Recovery::LacksCapacity => self.push_overflow(&waiting),
            _ => Ok(()),
        }
    }

    fn offer_transaction(
        &mut self,
        waiting: &WaitingTransaction,
        batch: &mut Batch,
    ) -> StoreResult<Recovery> {
        let transaction = &waiting.transaction;
        let (hash, body) = (transaction.get_hash(), transaction.get_body());
        if let Some(entry) = self.mempool.get_entry_mut(transaction) {
            entry.is_retained = true;
            return Ok(Recovery::Unneeded);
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
            return Ok(Recovery::Unneeded);
        }
        let priority = self.compute_priority(body, account, 0, true);
        if self.mempool.has_capacity(priority) {
            self.insert_pending(waiting.clone(), account, priority)?;
            return Ok(Recovery::Inserted);
        }
        let is_needed = priority.is_ready || !self.is_expired(waiting);
        Ok(if is_needed { Recovery::LacksCapacity } else { Recovery::Unneeded })
    }

    /// Inserts a transaction for which the mempool has capacity. An evicted transaction that only a
    /// peer sent is dropped, since its first node relays it again.
    pub(super) fn insert_pending(
        &mut self,
        waiting: WaitingTransaction,
        account: Account,
        priority: Priority,
    ) -> StoreResult<()> {
        while let Some(entry) = self.mempool.evict_entry(priority) {
            if entry.is_retained {
                self.push_overflow(&entry.to_waiting())?;
            }
        }
        self.mempool.insert(waiting, account, priority.is_retained);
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

    fn push_overflow(&mut self, waiting: &WaitingTransaction) -> StoreResult<()> {
        let mut batch = Batch::default();
        self.record_displacement(&waiting.transaction, &mut batch);
        self.overflow_table.insert(waiting, batch)
    }

    fn is_expired(&self, waiting: &WaitingTransaction) -> bool {
        waiting.arrival_height + EXPIRY_BLOCKS < self.get_tip_height()
    }

    /// Continues the rotation over the senders of the overflow table, and moves the lowest nonces of
    /// each to the mempool while they fit. A row that stays is read at most, never written.
    pub(super) fn drain_overflow_table(&mut self) -> StoreResult<()> {
        let (mut read_count, mut skipped_count) = (0, 0);
        while read_count < QUEUE_STEP
            && skipped_count < MAX_SKIPPED_SENDERS
            && let Some(waiting) = self.overflow_table.read_next(&mut self.overflow_cursor)?
        {
            read_count += 1;
            let mut batch = Batch::default();
            batch.delete(Table::DisplacedTransactions, &waiting.transaction.get_hash().0);
            let recovery = self.offer_transaction(&waiting, &mut batch)?;
            if recovery == Recovery::LacksCapacity || read_count == QUEUE_STEP {
                self.overflow_cursor.skip_sender();
                skipped_count += 1;
            }
            if recovery != Recovery::LacksCapacity {
                self.overflow_table.delete(&waiting.transaction, batch)?;
            }
            if recovery == Recovery::Inserted
                && self.restored_transactions.len() < QUEUE_STEP as usize
            {
                self.restored_transactions.push(waiting.transaction);
            }
        }
        Ok(())
    }

    /// Frees the capacity of transactions that cannot be mined now. A half full mempool drops the
    /// expired ones, if `is_expiry_due`. At the limit of pairings, it evicts those that cost any.
    pub(super) fn evict_blocked_transactions(&mut self, is_expiry_due: bool) -> StoreResult<()> {
        let has_reached_pairing_limit = self.mempool.has_reached_pairing_limit();
        if !(has_reached_pairing_limit || (is_expiry_due && self.mempool.is_half_full())) {
            return Ok(());
        }
        let view = self.get_latest_view();
        let mut executor = Executor::new(&view);
        let mut evicted = Vec::new();
        for entry in self.mempool.iter_sorted_entries() {
            let body = entry.transaction.get_body();
            if !executor.apply(body)? {
                let waiting = entry.to_waiting();
                let is_expired = self.is_expired(&waiting);
                if is_expired || (has_reached_pairing_limit && body.action.needs_pairing()) {
                    evicted.push((waiting, entry.is_retained && !is_expired));
                }
            }
        }
        // From the highest nonce, so that a removal moves few entries of a queue.
        for (waiting, is_kept) in evicted.into_iter().rev() {
            self.mempool.remove(&waiting.transaction);
            if is_kept {
                self.push_overflow(&waiting)?;
            }
        }
        Ok(())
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
        self.stored_mined_hashes.clear();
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
            // A row leaves the overflow table for the mempool, which a restart does not keep.
            let is_pending = self.mempool.get_pending(&hash).is_some()
                || self.overflow_table.contains_transaction(&waiting.transaction)?;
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
