//! Holds verified transactions in memory and in the store, and takes them back after a reorg or a
//! restart, so that no client resubmits. Rule L15.

use std::{mem, sync::Arc};

use pawl_certificate::{Address, Hash};
use pawl_store::{Batch, Store, StoreResult, Table};

use super::{
    Admission, AdmissionResult, Origin,
    admission::{Decision, Projection, Sender, check_admission},
    client_queue::{ClientQueue, PruneAction, StoredEntry, WaitingTransaction},
    eviction::Priority,
    overflow_table::{Cursor, OverflowTable},
    pending_set::PendingSet,
};
use crate::{
    Transaction,
    key_hash::HashedAddress,
    ledger::{Account, Ledger, StateView, execution::Executor},
    probe_table::PREFETCH_COUNT,
    transaction::prefetch_transactions,
};

/// Pivot blocks after which a blocked transaction may be dropped for lack of capacity: one hour.
const EXPIRY_BLOCKS: u64 = 7200;
/// Pivot heights between two searches for expired transactions.
const EXPIRY_INTERVAL: u64 = 64;
/// Rows that one call reads from the overflow table. More than a full block, so mining sets the pace.
const DRAIN_STEP: usize = 16_384;
/// Senders in the overflow table that one call finds without capacity.
const MAX_SKIPPED_SENDERS: usize = 256;

/// What becomes of a verified transaction that is offered to the mempool again.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Recovery {
    Inserted,
    /// Already pending, or of no use.
    Unneeded,
    LacksCapacity,
}

pub(super) struct Pool {
    store: Arc<dyn Store>,
    pending: PendingSet,
    client_queue: ClientQueue,
    overflow_table: OverflowTable,
    /// Where the rotation over `overflow_table` continues.
    overflow_cursor: Cursor,
    /// Moved from `overflow_table` to `pending`, and not yet relayed.
    restored_transactions: Vec<Transaction>,
    tip_height: u64,
}

impl Pool {
    pub fn open(store: Arc<dyn Store>, byte_limit: usize) -> StoreResult<Self> {
        Ok(Self {
            pending: PendingSet::new(byte_limit),
            client_queue: ClientQueue::open(store.clone())?,
            overflow_table: OverflowTable::open(store.clone())?,
            overflow_cursor: Cursor::default(),
            restored_transactions: Vec::new(),
            tip_height: 0,
            store,
        })
    }

    pub fn get_pending(&self) -> &PendingSet {
        &self.pending
    }

    pub fn get_overflow_table(&self) -> &OverflowTable {
        &self.overflow_table
    }

    /// Returns the sender and nonce of a transaction that overflowed or lost its nonce.
    pub fn load_displacement(&self, hash: &Hash) -> StoreResult<Option<(Address, u64)>> {
        self.store.load(Table::DisplacedTransactions, &hash.0)
    }

    /// Also writes the client transactions that were stored since the last call.
    pub fn write_batch(&mut self, mut batch: Batch) -> StoreResult<()> {
        self.client_queue.finish_row(&mut batch);
        super::write_batch(&*self.store, batch)
    }

    pub fn take_restored_transactions(&mut self) -> Vec<Transaction> {
        mem::take(&mut self.restored_transactions)
    }

    fn start_waiting(&self, transaction: &Transaction) -> WaitingTransaction {
        WaitingTransaction { transaction: transaction.clone(), arrival_height: self.tip_height }
    }

    /// Admits a verified transaction. Blocks and other submissions may have arrived during its
    /// verification, so the state decides again. `known_account` is its sender's in the latest state.
    pub fn admit_transaction(
        &mut self,
        ledger: &Ledger,
        transaction: &Transaction,
        known_account: Option<Account>,
        origin: Origin,
        batch: &mut Batch,
    ) -> StoreResult<AdmissionResult> {
        let (is_client, projection) = (origin == Origin::Client, Projection::default());
        let decision = check_admission(
            &self.pending,
            ledger,
            transaction,
            is_client,
            projection,
            known_account,
        )?;
        let admission = match decision {
            Decision::Refuse(error) => return Ok(Err(error)),
            Decision::Known => Admission::Known,
            Decision::Admit(placement) => {
                if let Some(replaced) = placement.replaced {
                    self.pending.remove(&replaced);
                    record_displacement(&replaced, batch);
                }
                let waiting = self.start_waiting(transaction);
                self.insert_pending(waiting, placement.account, placement.priority)?;
                Admission::Added
            }
        };
        if is_client {
            self.store_client_transaction(ledger, transaction, batch)?;
        }
        Ok(Ok(admission))
    }

    /// Adds a client's pending or mined transaction to the client queue, unless that is known to have
    /// it. A mined one needs it too, because its block can be discarded.
    pub fn store_client_transaction(
        &mut self,
        ledger: &Ledger,
        transaction: &Transaction,
        batch: &mut Batch,
    ) -> StoreResult<()> {
        let waiting = self.start_waiting(transaction);
        if self.pending.mark_stored(transaction) {
            self.client_queue.push_back(&waiting);
        } else if ledger.get_mining_block(&transaction.get_hash())?.is_some() {
            self.client_queue.push_unique(&waiting, batch)?;
        }
        Ok(())
    }

    /// As [`Self::recover_transactions`], for the body of a stored block.
    pub fn recover_body(&mut self, ledger: &Ledger, body: &[Transaction]) -> StoreResult<()> {
        let mut others = Vec::new();
        for chunk in body.chunks(PREFETCH_COUNT) {
            prefetch_transactions(chunk);
            self.pending.prefetch_queues(chunk.iter().map(Transaction::get_sender));
            others.extend(chunk.iter().filter(|it| !self.pending.mark_queued(it)).cloned());
        }
        self.recover_transactions(ledger, &others)?;
        others.iter().for_each(|transaction| self.pending.mark_mined(transaction));
        Ok(())
    }

    /// Puts verified transactions in memory or in the overflow table, unless they are of no use.
    fn recover_transactions(
        &mut self,
        ledger: &Ledger,
        transactions: &[Transaction],
    ) -> StoreResult<()> {
        let mut batch = Batch::default();
        for transaction in ledger.iter_with_mining_blocks(transactions) {
            let waiting = self.start_waiting(transaction);
            if self.offer_transaction(ledger, &waiting, &mut batch)? == Recovery::LacksCapacity {
                self.push_overflow(&waiting)?;
            }
        }
        self.write_batch(batch)
    }

    fn offer_transaction(
        &mut self,
        ledger: &Ledger,
        waiting: &WaitingTransaction,
        batch: &mut Batch,
    ) -> StoreResult<Recovery> {
        let transaction = &waiting.transaction;
        let (hash, body) = (transaction.get_hash(), transaction.get_body());
        if let Some(entry) = self.pending.get_entry_mut(transaction) {
            entry.is_retained = true;
            return Ok(Recovery::Unneeded);
        }
        if ledger.get_mining_block(&hash)?.is_some() {
            return Ok(Recovery::Unneeded);
        }
        // Rule L14. Signers that hold this one expect a block to have room for it (rule I1).
        let needs_pairing = |it: &Transaction| it.get_body().action.needs_pairing();
        if let Some(other) =
            self.pending.get_conflicting(transaction).filter(|it| needs_pairing(it))
            && !needs_pairing(transaction)
        {
            let other = other.clone();
            self.pending.remove(&other);
            record_displacement(&other, batch);
        }
        let sender = Sender::load(&self.pending, ledger, &transaction.get_sender(), None)?;
        let is_obsolete = match body.action.uses_nonce() {
            true => body.nonce < sender.account.nonce,
            false => !ledger.can_take_effect(transaction)?,
        };
        if is_obsolete || self.pending.get_conflicting(transaction).is_some() {
            if !ledger.has_taken_effect(&hash)? {
                record_displacement(transaction, batch);
            }
            return Ok(Recovery::Unneeded);
        }
        let priority = sender.compute_priority(ledger, body, 0, true);
        if self.pending.has_capacity(priority) {
            self.insert_pending(waiting.clone(), sender.account, priority)?;
            return Ok(Recovery::Inserted);
        }
        let is_needed = priority.is_ready || !is_expired(waiting, self.tip_height);
        Ok(if is_needed { Recovery::LacksCapacity } else { Recovery::Unneeded })
    }

    /// Inserts a transaction for which the mempool has capacity. An evicted transaction that only a
    /// peer sent is dropped, since its first node relays it again.
    fn insert_pending(
        &mut self,
        waiting: WaitingTransaction,
        account: Account,
        priority: Priority,
    ) -> StoreResult<()> {
        while let Some(entry) = self.pending.evict_entry(priority) {
            if entry.is_retained {
                self.push_overflow(&entry.to_waiting())?;
            }
        }
        self.pending.insert(waiting, account, priority.is_retained);
        Ok(())
    }

    fn push_overflow(&mut self, waiting: &WaitingTransaction) -> StoreResult<()> {
        let mut batch = Batch::default();
        record_displacement(&waiting.transaction, &mut batch);
        self.overflow_table.insert(waiting, batch)
    }

    /// As [`PendingSet::set_accounts`].
    pub fn set_accounts(
        &mut self,
        accounts: &[(HashedAddress, Account)],
        removed: &mut Vec<Transaction>,
    ) {
        self.pending.set_accounts(accounts, removed);
    }

    /// Removes what has taken effect or lost its nonce or its purpose, after a change of the accounts
    /// `addresses`, or of any. Inclusion alone removes nothing. `removed` is from [`Self::set_accounts`].
    pub fn remove_inapplicable_transactions(
        &mut self,
        ledger: &Ledger,
        addresses: Option<&[HashedAddress]>,
        mut removed: Vec<Transaction>,
    ) -> StoreResult<()> {
        let start = removed.len();
        for entry in self.pending.iter_nonceless() {
            if !ledger.can_take_effect(&entry.transaction)? {
                removed.push(entry.transaction.clone());
            }
        }
        for transaction in &removed[start..] {
            self.pending.remove(transaction);
        }
        let all_senders =
            if addresses.is_none() { self.pending.list_senders() } else { Vec::new() };
        self.pending.refresh_accounts(ledger, addresses.unwrap_or(&all_senders), &mut removed)?;
        let mut batch = Batch::default();
        for transaction in ledger.iter_with_mining_blocks(&removed) {
            if !ledger.has_taken_effect(&transaction.get_hash())? {
                record_displacement(transaction, &mut batch);
            }
        }
        self.write_batch(batch)
    }

    /// Records the height of the pivot tip, and returns whether a search for expired transactions
    /// is due.
    pub fn set_tip_height(&mut self, tip_height: u64) -> bool {
        mem::replace(&mut self.tip_height, tip_height) / EXPIRY_INTERVAL
            != tip_height / EXPIRY_INTERVAL
    }

    /// Moves transactions between memory and the overflow table. Called for each new pivot tip.
    pub fn rebalance_capacity(&mut self, ledger: &Ledger, is_expiry_due: bool) -> StoreResult<()> {
        self.evict_blocked_transactions(ledger, is_expiry_due)?;
        self.pending.adapt_to_load();
        self.drain_overflow_table(ledger)
    }

    /// Continues the rotation over the senders of the overflow table, and moves the lowest nonces of
    /// each to the mempool while they fit. A row that stays is read at most, never written.
    fn drain_overflow_table(&mut self, ledger: &Ledger) -> StoreResult<()> {
        let (mut read_count, mut skipped_count) = (0, 0);
        while read_count < DRAIN_STEP
            && skipped_count < MAX_SKIPPED_SENDERS
            && let Some(waiting) = self.overflow_table.read_next(&mut self.overflow_cursor)?
        {
            read_count += 1;
            let mut batch = Batch::default();
            batch.delete(Table::DisplacedTransactions, &waiting.transaction.get_hash().0);
            let recovery = self.offer_transaction(ledger, &waiting, &mut batch)?;
            if recovery == Recovery::LacksCapacity || read_count == DRAIN_STEP {
                self.overflow_cursor.skip_sender();
                skipped_count += 1;
            }
            if recovery != Recovery::LacksCapacity {
                self.overflow_table.delete(&waiting.transaction, batch)?;
            }
            if recovery == Recovery::Inserted && self.restored_transactions.len() < DRAIN_STEP {
                self.restored_transactions.push(waiting.transaction);
            }
        }
        Ok(())
    }

    /// Frees the capacity of transactions that cannot be mined now. A half full mempool drops the
    /// expired ones, if `is_expiry_due`. At the limit of pairings, it evicts those that cost any.
    fn evict_blocked_transactions(
        &mut self,
        ledger: &Ledger,
        is_expiry_due: bool,
    ) -> StoreResult<()> {
        let has_reached_pairing_limit = self.pending.has_reached_pairing_limit();
        let mut entries = self.pending.iter_queues().flat_map(|(_, queue)| queue.iter_entries());
        let has_expired_entries = is_expiry_due
            && self.pending.is_half_full()
            && entries.any(|entry| is_expired(&entry.to_waiting(), self.tip_height));
        drop(entries);
        if !(has_reached_pairing_limit || has_expired_entries) {
            return Ok(());
        }
        let (mut executor, mut evicted) = (Executor::new(ledger), Vec::new());
        for entry in self.pending.iter_sorted_entries() {
            let body = entry.transaction.get_body();
            if !executor.apply(&entry.transaction)? {
                let waiting = entry.to_waiting();
                let is_expired = is_expired(&waiting, self.tip_height);
                if is_expired || (has_reached_pairing_limit && body.action.needs_pairing()) {
                    evicted.push((waiting, entry.is_retained && !is_expired));
                }
            }
        }
        // From the highest nonce, so that a removal moves few entries of a queue.
        for (waiting, is_kept) in evicted.into_iter().rev() {
            self.pending.remove(&waiting.transaction);
            if is_kept {
                self.push_overflow(&waiting)?;
            }
        }
        Ok(())
    }

    /// Reloads the next part of the client queue after a start.
    pub fn reload_client_transactions(&mut self, ledger: &Ledger) -> StoreResult<()> {
        let entries = self.client_queue.reload_entries()?;
        let transactions = Vec::from_iter(entries.into_iter().map(|entry| entry.transaction));
        self.recover_transactions(ledger, &transactions)?;
        for transaction in &transactions {
            self.pending.mark_stored(transaction);
        }
        Ok(())
    }

    /// Deletes final, failed and expired transactions from the front of the client queue.
    pub fn prune_client_queue(&mut self, ledger: &Ledger) -> StoreResult<()> {
        let final_state = ledger.get_state(StateView::Final);
        let select_action = |waiting: &WaitingTransaction| {
            let (sender, body) = (waiting.transaction.get_sender(), waiting.transaction.get_body());
            // A row leaves the overflow table for memory, which a restart does not keep.
            let is_needed = self.pending.contains(&waiting.transaction)
                || self.overflow_table.contains_transaction(&waiting.transaction)?
                || (body.action.uses_nonce()
                    && body.nonce >= final_state.get_account(&sender)?.nonce
                    && !is_expired(waiting, self.tip_height));
            Ok(if is_needed { PruneAction::MoveToBack } else { PruneAction::Delete })
        };
        // The final state has used the nonce of every entry.
        let is_settled = |entries: &[StoredEntry]| {
            let senders = Vec::from_iter(entries.iter().map(|it| it.body.sender.into()));
            final_state.prefetch_accounts(&senders);
            for (StoredEntry { body, .. }, sender) in entries.iter().zip(&senders) {
                if !body.action.uses_nonce() || body.nonce >= final_state.get_account(sender)?.nonce
                {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        self.client_queue.prune_entries(is_settled, |entries| {
            // Later rows arrived later, so few of them are final.
            for waiting in entries {
                if ledger.get_mining_block(&waiting.transaction.get_hash())?.is_some() {
                    return Ok(None);
                }
            }
            entries.iter().map(select_action).collect::<StoreResult<_>>().map(Some)
        })
    }
}

fn is_expired(waiting: &WaitingTransaction, tip_height: u64) -> bool {
    waiting.arrival_height + EXPIRY_BLOCKS < tip_height
}

/// Remembers the nonce of a transaction that is neither in memory nor mined, from which a query
/// derives whether it is pending or has failed.
fn record_displacement(transaction: &Transaction, batch: &mut Batch) {
    let body = transaction.get_body();
    if body.action.uses_nonce() {
        let key = transaction.get_hash().0;
        batch.put(Table::DisplacedTransactions, &key, &(body.sender, body.nonce));
    }
}
