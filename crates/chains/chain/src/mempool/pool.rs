//! Holds verified transactions in memory and in the store, and takes them back after a reorg or a
//! restart, so that no client resubmits. Rule L15.
//!
//! A client's transaction stays in the client queue until it is final or has failed, and returns from
//! there if memory and the overflow table lack it. Memory holds one transaction per sender and nonce.

use std::{cell::RefCell, mem, sync::Arc, time::Duration};

use pawl_certificate::{Address, BlockId, Hash, PublicKey};
use pawl_store::{Batch, Store, StoreResult, Table};

use super::{
    Admission, AdmissionResult, MAX_PENDING_TRANSACTION_BYTES, Origin,
    admission::{Decision, Projection, Sender, check_admission},
    client_queue::{ClientQueue, PruneAction, StoredEntry, WaitingTransaction},
    eviction::Priority,
    expiry::{CLIENT_ARRIVAL_HEIGHT, ExpiryClock},
    overflow_table::{Cursor, OverflowTable},
    pending_set::PendingSet,
    storage_limit::StorageUsage,
};
use crate::{
    Action, Transaction, TransactionError,
    key_hash::HashedAddress,
    ledger::{Account, Ledger, StateView, execution::Executor},
    probe_table::PREFETCH_COUNT,
    transaction::prefetch_transactions,
};

/// Rows that one call reads from the overflow table. More than a full block, so mining sets the pace.
const DRAIN_STEP: usize = 16_384;
/// Rows of the overflow table that one call reads and leaves there: about one per sender.
const MAX_SKIPPED_SENDERS: usize = 256;

/// Blocked rows that one call moves to a half full mempool, which is likely to evict them again.
const MAX_RESTORED_BLOCKED_ROWS: usize = 1024;

/// What becomes of a verified transaction that is offered to the mempool again.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Recovery {
    Inserted,
    /// Already pending, or of no use.
    Unneeded,
    LacksCapacity,
    /// A pending or mined transaction has its nonce, and is not final.
    HasConflict,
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
    expiry: ExpiryClock,
}

impl Pool {
    pub fn open(store: Arc<dyn Store>, byte_limit: usize) -> StoreResult<Self> {
        Ok(Self {
            pending: PendingSet::new(byte_limit),
            client_queue: ClientQueue::open(store.clone())?,
            overflow_table: OverflowTable::open(store.clone())?,
            overflow_cursor: Cursor::default(),
            restored_transactions: Vec::new(),
            expiry: ExpiryClock::default(),
            store,
        })
    }

    pub fn get_pending(&self) -> &PendingSet {
        &self.pending
    }

    pub fn get_pending_mut(&mut self) -> &mut PendingSet {
        &mut self.pending
    }

    pub fn get_overflow_table(&self) -> &OverflowTable {
        &self.overflow_table
    }

    /// Returns the sender and nonce of a transaction that overflowed or lost its nonce.
    pub fn load_displacement(&self, hash: &Hash) -> StoreResult<Option<(Address, u64)>> {
        self.store.load(Table::DisplacedTransactions, &hash.0)
    }

    /// Returns the key against which evidence that overflowed or lost its effect is directed.
    pub fn load_accused_key(&self, hash: &Hash) -> StoreResult<Option<PublicKey>> {
        self.store.load(Table::DisplacedTransactions, &encode_evidence_key(hash))
    }

    /// Returns the key and `suspended_term` of a `ResumeStake` that overflowed or lost its effect.
    pub fn load_resumption(&self, hash: &Hash) -> StoreResult<Option<(PublicKey, u64)>> {
        self.store.load(Table::DisplacedTransactions, &encode_resumption_key(hash))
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
        WaitingTransaction {
            transaction: transaction.clone(),
            arrival_height: self.expiry.get_tip_height(),
        }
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
            Decision::Refuse(error) => {
                return self.decide_refusal(ledger, transaction, error, origin, batch);
            }
            Decision::Known if is_client => {
                return self.acknowledge_known_transaction(ledger, transaction, batch);
            }
            Decision::Known => Admission::Known,
            Decision::Admit(placement) => {
                if is_client && let Some(hash) = self.find_overflow_conflict(ledger, transaction)? {
                    let reason = format!("transaction {hash} conflicts and is pending");
                    return Ok(Err(TransactionError::Inapplicable(reason)));
                }
                if is_client && !self.has_storage_capacity(transaction, placement.account) {
                    return Ok(Err(TransactionError::MempoolFull));
                }
                if let Some(replaced) = placement.replaced {
                    self.move_to_overflow(&replaced)?;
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

    /// Returns whether a client's `transaction`, whose sender has `account`, may be stored. Rule L14.
    fn has_storage_capacity(&self, transaction: &Transaction, account: Account) -> bool {
        let (body, queue) =
            (transaction.get_body(), self.pending.get_queue(&transaction.get_sender()));
        let usage = StorageUsage {
            memory_row_count: self.pending.get_max_entry_count(),
            row_count: self.overflow_table.count_client_rows(),
            sender_count: self.overflow_table.count_client_rows_of(&body.sender)
                + queue.map_or(0, |queue| queue.count_entries() as u64),
        };
        let is_ready = queue.is_some_and(|queue| queue.is_ready_with(body));
        usage.has_capacity(body, account, is_ready)
    }

    /// Returns `error`, unless it would tell a client that this node lacks a transaction that the
    /// overflow table has.
    pub fn decide_refusal(
        &mut self,
        ledger: &Ledger,
        transaction: &Transaction,
        error: TransactionError,
        origin: Origin,
        batch: &mut Batch,
    ) -> StoreResult<AdmissionResult> {
        if origin == Origin::Client
            && matches!(error, TransactionError::Inapplicable(_))
            && self.overflow_table.contains_transaction(transaction)?
            && !has_final_nonce(ledger, transaction)?
        {
            let account = ledger.get_account(&transaction.get_body().sender, StateView::Latest)?;
            if !self.overflow_table.has_client_row(transaction)? {
                if !self.has_storage_capacity(transaction, account) {
                    return Ok(Err(TransactionError::MempoolFull));
                }
                self.overflow_table.mark_client_row(transaction)?;
            }
            self.client_queue.push_unique(&self.start_waiting(transaction), batch)?;
            return Ok(Ok(Admission::Known));
        }
        Ok(Err(error))
    }

    /// Returns the hash of a row of the overflow table that has the nonce of `transaction`, and that
    /// `transaction` may not replace. Rule L14.
    fn find_overflow_conflict(
        &self,
        ledger: &Ledger,
        transaction: &Transaction,
    ) -> StoreResult<Option<Hash>> {
        let body = transaction.get_body();
        let others = self.overflow_table.list_transactions(&body.sender, body.nonce)?;
        if body.action.uses_nonce() && !others.contains(transaction) {
            for other in others {
                if ledger.can_take_effect(&other)? || !ledger.can_take_effect(transaction)? {
                    return Ok(Some(other.get_hash()));
                }
            }
        }
        Ok(None)
    }

    /// Returns whether no transaction of `sender`, in memory or in the overflow table, can take effect
    /// as the next one.
    pub fn is_sender_blocked(&self, ledger: &Ledger, sender: &Address) -> StoreResult<bool> {
        let nonce = ledger.get_account(sender, StateView::Latest)?.nonce;
        let entry = self.pending.get_queue(&(*sender).into()).and_then(|it| it.get_entry(nonce));
        let rows = self.overflow_table.list_transactions(sender, nonce)?;
        for transaction in entry.map(|entry| &entry.transaction).into_iter().chain(&rows) {
            if ledger.can_take_effect(transaction)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns whether a transaction that is not ready may be dropped.
    fn is_droppable(&self, ledger: &Ledger, waiting: &WaitingTransaction) -> StoreResult<bool> {
        Ok(self.expiry.is_expired(waiting)
            && self.is_sender_blocked(ledger, &waiting.transaction.get_body().sender)?)
    }

    /// Answers a client that has sent a pending, mined or final transaction.
    pub fn acknowledge_known_transaction(
        &mut self,
        ledger: &Ledger,
        transaction: &Transaction,
        batch: &mut Batch,
    ) -> StoreResult<AdmissionResult> {
        // Otherwise a sender could pass the limit by sending each transaction as a peer first.
        if self.pending.get_entry_mut(transaction).is_some_and(|entry| !entry.is_stored)
            && let Some(queue) = self.pending.get_queue(&transaction.get_sender())
            && !self.has_storage_capacity(transaction, queue.account)
        {
            return Ok(Err(TransactionError::MempoolFull));
        }
        self.store_client_transaction(ledger, transaction, batch)?;
        Ok(Ok(Admission::Known))
    }

    /// Adds a client's pending or mined transaction to the client queue, unless that is known to have
    /// it. A mined one needs it too, because its block can be discarded.
    fn store_client_transaction(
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
        self.recover_transactions(ledger, &others, self.expiry.get_tip_height())?;
        others.iter().for_each(|transaction| self.pending.mark_mined(transaction));
        Ok(())
    }

    /// Puts verified transactions in memory or in the overflow table, unless they are of no use.
    fn recover_transactions(
        &mut self,
        ledger: &Ledger,
        transactions: &[Transaction],
        arrival_height: u64,
    ) -> StoreResult<()> {
        let mut batch = Batch::default();
        for transaction in ledger.iter_with_mining_blocks(transactions) {
            let waiting = WaitingTransaction { transaction: transaction.clone(), arrival_height };
            match self.offer_transaction(ledger, &waiting, &mut batch)? {
                Recovery::LacksCapacity | Recovery::HasConflict => self.push_overflow(&waiting)?,
                Recovery::Inserted | Recovery::Unneeded => {}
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
        if transaction.get_byte_count() > MAX_PENDING_TRANSACTION_BYTES
            || ledger.get_mining_block(&hash)?.is_some()
        {
            return Ok(Recovery::Unneeded);
        }
        let account = Sender::load(&self.pending, ledger, &transaction.get_sender(), None)?.account;
        let is_obsolete = match body.action.uses_nonce() {
            true => body.nonce < account.nonce,
            false => !ledger.can_take_effect(transaction)?,
        };
        if is_obsolete {
            return classify_obsolete_transaction(ledger, transaction, batch);
        }
        let conflicting = self.pending.get_conflicting(transaction).cloned();
        if let Some(other) = &conflicting {
            if !body.action.uses_nonce() {
                record_displacement(transaction, batch);
                return Ok(Recovery::Unneeded);
            }
            if compute_precedence(ledger, transaction)? <= compute_precedence(ledger, other)? {
                let is_needed = !self.is_droppable(ledger, waiting)?;
                return Ok(if is_needed { Recovery::HasConflict } else { Recovery::Unneeded });
            }
            self.move_to_overflow(other)?;
        }
        let sender = Sender::load(&self.pending, ledger, &transaction.get_sender(), Some(account))?;
        let priority = sender.compute_priority(ledger, body, 0, true);
        if conflicting.is_some() || self.pending.has_capacity(transaction, priority) {
            self.insert_pending(waiting.clone(), account, priority)?;
            return Ok(Recovery::Inserted);
        }
        let is_needed = priority.is_ready || !self.is_droppable(ledger, waiting)?;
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
        for entry in self.pending.insert_with_eviction(waiting, account, priority) {
            if entry.is_retained {
                self.push_overflow(&entry.to_waiting())?;
            }
        }
        Ok(())
    }

    /// Takes a replaced transaction out of memory. After a reorg it may be the one that can take effect.
    fn move_to_overflow(&mut self, transaction: &Transaction) -> StoreResult<()> {
        let entry = self.pending.remove(transaction);
        entry.map_or(Ok(()), |entry| self.push_overflow(&entry.to_waiting()))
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
            let recovery = classify_obsolete_transaction(ledger, transaction, &mut batch)?;
            if recovery == Recovery::HasConflict {
                self.push_overflow(&self.start_waiting(transaction))?;
            }
        }
        self.write_batch(batch)
    }

    /// Records the pivot tip, and returns whether a search for expired transactions is due.
    pub fn set_tip(&mut self, now: Duration, tip: BlockId) -> bool {
        self.pending.start_draw(&tip.hash);
        self.expiry.set_tip_height(now, tip.height)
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
        let (mut read_count, mut skipped_count, mut blocked_count) = (0, 0, 0);
        while read_count < DRAIN_STEP
            && skipped_count < MAX_SKIPPED_SENDERS
            && blocked_count < MAX_RESTORED_BLOCKED_ROWS
            && let Some(waiting) = self.overflow_table.read_next(&mut self.overflow_cursor)?
        {
            read_count += 1;
            let mut batch = Batch::default();
            batch.delete(Table::DisplacedTransactions, &waiting.transaction.get_hash().0);
            let recovery = self.offer_transaction(ledger, &waiting, &mut batch)?;
            match recovery {
                Recovery::Inserted | Recovery::Unneeded => {
                    self.overflow_table.delete(&waiting, batch)?;
                }
                Recovery::LacksCapacity | Recovery::HasConflict => {
                    self.skip_overflow_rows(ledger, &waiting.transaction, recovery)?;
                    skipped_count += 1;
                }
            }
            if recovery == Recovery::Inserted && self.pending.is_half_full() {
                let queue = self.pending.get_queue(&waiting.transaction.get_sender());
                let nonce = waiting.transaction.get_body().nonce;
                blocked_count += usize::from(queue.is_some_and(|it| nonce > it.next_nonce));
            }
            if read_count == DRAIN_STEP || blocked_count == MAX_RESTORED_BLOCKED_ROWS {
                self.overflow_cursor.skip_sender();
            }
            if recovery == Recovery::Inserted && self.restored_transactions.len() < DRAIN_STEP {
                self.restored_transactions.push(waiting.transaction);
            }
        }
        Ok(())
    }

    /// Moves the rotation past the rows that stay in the overflow table because `transaction` does.
    fn skip_overflow_rows(
        &mut self,
        ledger: &Ledger,
        transaction: &Transaction,
        recovery: Recovery,
    ) -> StoreResult<()> {
        let (body, cursor) = (transaction.get_body(), &mut self.overflow_cursor);
        let next_nonce = ledger.get_account(&body.sender, StateView::Latest)?.nonce;
        let has_conflict = recovery == Recovery::HasConflict;
        if body.nonce <= next_nonce && (has_conflict || !ledger.can_take_effect(transaction)?) {
            // Any further row with the next nonce may be the one that can take effect.
            cursor.skip_to_nonce(&body.sender, next_nonce);
        } else if has_conflict
            && let Some(queue) = self.pending.get_queue(&transaction.get_sender())
        {
            cursor.skip_to_nonce(&body.sender, queue.find_gap(body.nonce));
        } else {
            cursor.skip_sender();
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
            && entries.any(|entry| self.expiry.is_expired(&entry.to_waiting()));
        drop(entries);
        if !(has_reached_pairing_limit || has_expired_entries) {
            return Ok(());
        }
        let (mut executor, mut evicted) = (Executor::new(ledger), Vec::new());
        for entry in self.pending.iter_sorted_entries() {
            let body = entry.transaction.get_body();
            if !executor.apply(&entry.transaction)? {
                let waiting = entry.to_waiting();
                let is_expired = self.is_droppable(ledger, &waiting)?;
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

    /// Returns whether the client queue has entries that are not reloaded yet.
    pub fn is_reloading(&self) -> bool {
        self.client_queue.is_reloading()
    }

    /// Reloads the next part of the client queue after a start, and returns the number of its entries.
    pub fn reload_client_transactions(&mut self, ledger: &Ledger) -> StoreResult<usize> {
        let entries = self.client_queue.reload_entries()?;
        let (entry_count, mut transactions) = (entries.len(), Vec::new());
        for WaitingTransaction { transaction, .. } in entries {
            // Otherwise a replaced transaction would take the nonce back from its replacement.
            if !self.overflow_table.contains_transaction(&transaction)? {
                transactions.push(transaction);
            }
        }
        self.recover_client_transactions(ledger, &transactions)?;
        Ok(entry_count)
    }

    /// As [`Self::recover_transactions`], for entries of the client queue.
    fn recover_client_transactions(
        &mut self,
        ledger: &Ledger,
        transactions: &[Transaction],
    ) -> StoreResult<()> {
        self.recover_transactions(ledger, transactions, CLIENT_ARRIVAL_HEIGHT.into())?;
        for transaction in transactions {
            self.pending.mark_stored(transaction);
        }
        Ok(())
    }

    /// Deletes final and failed transactions from the front of the client queue. Of the others, returns
    /// those to the mempool that have left it: evidence that other evidence displaced, and a transaction
    /// that expired as part of a discarded block.
    pub fn prune_client_queue(&mut self, ledger: &Ledger) -> StoreResult<()> {
        let (final_state, missing) = (ledger.get_state(StateView::Final), RefCell::new(Vec::new()));
        let select_action = |WaitingTransaction { transaction, .. }: &WaitingTransaction| {
            // A row leaves the overflow table for memory, which a restart does not keep.
            if !self.pending.contains(transaction)
                && !self.overflow_table.contains_transaction(transaction)?
            {
                if !is_undecided(ledger, transaction)? {
                    return Ok(PruneAction::Delete);
                }
                missing.borrow_mut().push(transaction.clone());
            }
            Ok(PruneAction::MoveToBack)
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
        })?;
        self.recover_client_transactions(ledger, &missing.into_inner())
    }
}

/// Returns whether the final state lets `transaction` take effect later.
fn is_undecided(ledger: &Ledger, transaction: &Transaction) -> StoreResult<bool> {
    Ok(match &transaction.get_body().action {
        Action::SubmitEvidence(evidence) => {
            let stake = ledger.get_stake(&evidence.public_key, StateView::Final)?;
            // A lock that a reorg has removed can become final later.
            stake.is_none_or(|stake| !stake.is_forfeited)
        }
        Action::ResumeStake { public_key, suspended_term, .. } => {
            can_resume_stake(ledger, public_key, *suspended_term)?
        }
        _ => !has_final_nonce(ledger, transaction)?,
    })
}

/// Returns whether the final state has, or can still get, a suspension of `key` for `suspended_term`.
/// Only the end of that term creates one.
pub(super) fn can_resume_stake(
    ledger: &Ledger,
    key: &PublicKey,
    suspended_term: u64,
) -> StoreResult<bool> {
    Ok(match ledger.get_stake(key, StateView::Final)? {
        Some(stake) if stake.is_forfeited => false,
        Some(stake) if stake.suspended_term == Some(suspended_term) => true,
        _ => suspended_term >= ledger.get_state(StateView::Final).get_term(),
    })
}

/// Of two transactions with one nonce, memory holds the one with the greater result. Signers that
/// hold one without a pairing expect a block to have room for it. Rules L14 and I1.
fn compute_precedence(ledger: &Ledger, transaction: &Transaction) -> StoreResult<(bool, bool)> {
    Ok((ledger.can_take_effect(transaction)?, !transaction.get_body().action.needs_pairing()))
}

/// Returns whether the final state has used the nonce of `transaction`.
fn has_final_nonce(ledger: &Ledger, transaction: &Transaction) -> StoreResult<bool> {
    let body = transaction.get_body();
    Ok(body.nonce < ledger.get_account(&body.sender, StateView::Final)?.nonce)
}

/// Decides on a transaction whose nonce or purpose the latest state has used. If another transaction
/// has its nonce, a reorg can free that until it is final.
fn classify_obsolete_transaction(
    ledger: &Ledger,
    transaction: &Transaction,
    batch: &mut Batch,
) -> StoreResult<Recovery> {
    let body = transaction.get_body();
    if ledger.has_taken_effect(&transaction.get_hash())? {
        return Ok(Recovery::Unneeded);
    }
    if body.action.uses_nonce() && !has_final_nonce(ledger, transaction)? {
        return Ok(Recovery::HasConflict);
    }
    record_displacement(transaction, batch);
    Ok(Recovery::Unneeded)
}

/// The suffix separates the rows of evidence from those of transactions with a nonce.
fn encode_evidence_key(hash: &Hash) -> Vec<u8> {
    [&hash.0[..], b"/evidence"].concat()
}

fn encode_resumption_key(hash: &Hash) -> Vec<u8> {
    [&hash.0[..], b"/resumption"].concat()
}

/// Remembers the nonce, or the signing key, of a transaction that is neither in memory nor mined, from
/// which a query derives whether it is pending or has failed.
fn record_displacement(transaction: &Transaction, batch: &mut Batch) {
    let (hash, body) = (transaction.get_hash(), transaction.get_body());
    if let Action::SubmitEvidence(evidence) = &body.action {
        batch.put(Table::DisplacedTransactions, &encode_evidence_key(&hash), &evidence.public_key);
    } else if let Action::ResumeStake { public_key, suspended_term, .. } = &body.action {
        batch.put(
            Table::DisplacedTransactions,
            &encode_resumption_key(&hash),
            &(public_key, suspended_term),
        );
    } else {
        batch.put(Table::DisplacedTransactions, &hash.0, &(body.sender, body.nonce));
    }
}
