//! The pending transactions that are held in memory.
//!
//! A transaction is *ready* if it is certain to take effect after its sender's earlier pending ones,
//! and *blocked* otherwise. A full mempool admits a transaction by evicting another. Rule L14.

use std::{
    cell::{Cell, OnceCell},
    collections::BTreeMap,
};

use pawl_certificate::{Address, Hash, PublicKey};
use pawl_store::StoreResult;

use super::{
    client_queue::WaitingTransaction,
    eviction::{EvictionIndex, Priority, Victim},
    index::SharedSet,
    recipient_index::RecipientIndex,
    reservation::Reservations,
    sender_queue::{Entry, SenderQueue, is_next_transfer},
};
use crate::{
    Action, Transaction,
    address_map::AddressMap,
    key_hash::HashedAddress,
    ledger::{Account, Ledger, execution::State},
    probe_table::PREFETCH_COUNT,
    transaction_map::TransactionLookup,
};

/// Memory of a pending transaction beyond its encoded size: its decoded form and the indexes.
const ENTRY_OVERHEAD_BYTES: usize = 350;
/// Upper bound on pending transactions that cost pairings: 32 blocks' worth.
const MAX_PAIRING_TRANSACTIONS: usize = 512;
/// Further capacity for transactions without a nonce, so that locks cannot keep evidence out.
const RESERVED_NONCELESS_TRANSACTIONS: usize = 512;
/// The index by recipient is dropped after this many pivot tips without a lookup.
const RECIPIENT_INDEX_RETENTION_TIPS: u32 = 256;

/// Identifies equivalent transactions among those that use no nonce. Evidence sorts first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    Forfeit(PublicKey),
    Resume(PublicKey),
}

fn get_effect(action: &Action) -> Option<Effect> {
    match action {
        Action::SubmitEvidence(evidence) => Some(Effect::Forfeit(evidence.public_key)),
        Action::ResumeStake { public_key, .. } => Some(Effect::Resume(*public_key)),
        _ => None,
    }
}

fn compute_cost(transaction: &Transaction) -> usize {
    transaction.get_byte_count() + ENTRY_OVERHEAD_BYTES
}

#[derive(Default)]
pub(super) struct PendingSet {
    byte_limit: usize,
    byte_count: usize,
    pairing_count: usize,
    /// The sum of `mined_count` over `by_sender`.
    mined_count: usize,
    /// The sum of `count_ready_entries` over `by_sender`.
    ready_count: usize,
    next_sequence: u64,
    by_hash: SharedSet,
    /// That of `by_hash`, which takes a lock.
    transaction_count: usize,
    by_sender: AddressMap<SenderQueue>,
    by_effect: BTreeMap<Effect, Entry>,
    /// Built by the first lookup. Few nodes need it, and it doubles the cost of an insertion.
    by_recipient: OnceCell<RecipientIndex>,
    /// The pivot tips since the last lookup in `by_recipient`.
    recipient_index_age: Cell<u32>,
    /// Exists from when the mempool is full until it is less than half full.
    eviction_index: Option<EvictionIndex>,
    reservations: Reservations,
    /// A decaying maximum of the number of transactions, for which the hash tables keep capacity.
    peak_count: usize,
}

impl PendingSet {
    pub fn new(byte_limit: usize) -> Self {
        Self { byte_limit, ..Self::default() }
    }

    pub fn count_transactions(&self) -> usize {
        self.transaction_count
    }

    /// Returns an upper bound on the number of transactions that fit in `byte_limit`.
    pub fn get_max_entry_count(&self) -> u64 {
        (self.byte_limit / ENTRY_OVERHEAD_BYTES) as u64
    }

    pub fn count_ready_transactions(&self) -> usize {
        self.ready_count
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub fn get_transactions(&self) -> &SharedSet {
        &self.by_hash
    }

    pub fn contains(&self, transaction: &Transaction) -> bool {
        self.by_hash.lock().contains(transaction)
    }

    /// Loads the queues of `senders` into the CPU's cache.
    pub fn prefetch_queues(&self, senders: impl Iterator<Item = HashedAddress> + Clone) {
        self.by_sender.prefetch_entries(senders.map(|sender| sender.hash));
    }

    pub fn get_queue(&self, sender: &HashedAddress) -> Option<&SenderQueue> {
        self.by_sender.get(sender)
    }

    /// Yields the queues in no particular order.
    pub fn iter_queues(&self) -> impl Iterator<Item = (&HashedAddress, &SenderQueue)> {
        self.by_sender.get_entries().iter().map(|(sender, queue)| (sender, queue))
    }

    /// Yields the transactions that use no nonce.
    pub fn iter_nonceless(&self) -> impl Iterator<Item = &Entry> {
        self.by_effect.values()
    }

    /// Returns the senders in ascending order.
    pub fn list_senders(&self) -> Vec<HashedAddress> {
        let mut senders = Vec::from_iter(self.iter_queues().map(|(sender, _)| *sender));
        senders.sort_unstable_by_key(|sender| sender.address);
        senders
    }

    /// Yields the transactions that use a nonce, by sender and then by nonce.
    pub fn iter_sorted_entries(&self) -> impl Iterator<Item = &Entry> {
        let queues = self.list_senders().into_iter().filter_map(|sender| self.get_queue(&sender));
        queues.flat_map(SenderQueue::iter_entries)
    }

    /// Returns the total amount of the pending transfers to `address`, if there are any.
    pub fn get_total_credit(&self, address: &Address) -> Option<u128> {
        self.load_recipient_index().get_total_credit(address)
    }

    /// Yields the pending transfers to `recipient`. If short ids collide, one may be another transaction.
    pub fn iter_transfers_to(&self, recipient: &Address) -> impl Iterator<Item = Transaction> {
        self.load_recipient_index().iter_short_ids(recipient).map(|short_id| {
            let transaction = self.by_hash.lock().find_by_short_id(short_id.into()).cloned();
            transaction.expect("by_recipient lists only pending transfers")
        })
    }

    fn load_recipient_index(&self) -> &RecipientIndex {
        self.recipient_index_age.set(0);
        self.by_recipient.get_or_init(|| {
            let mut index = RecipientIndex::default();
            let entries = self.iter_queues().flat_map(|(_, queue)| queue.iter_entries());
            entries.for_each(|entry| index.insert_transaction(&entry.transaction));
            index
        })
    }

    /// Returns the pending transaction with the same sender and nonce, or the same effect.
    pub fn get_conflicting(&self, transaction: &Transaction) -> Option<&Transaction> {
        self.get_conflicting_entry(transaction).map(|entry| &entry.transaction)
    }

    pub fn get_conflicting_entry(&self, transaction: &Transaction) -> Option<&Entry> {
        let body = transaction.get_body();
        match get_effect(&body.action) {
            Some(effect) => self.by_effect.get(&effect),
            None => self.by_sender.get(&transaction.get_sender())?.get_entry(body.nonce),
        }
    }

    pub fn get_entry_mut(&mut self, transaction: &Transaction) -> Option<&mut Entry> {
        let body = transaction.get_body();
        let entry = match get_effect(&body.action) {
            Some(effect) => self.by_effect.get_mut(&effect),
            None => self.by_sender.get_mut(&transaction.get_sender())?.get_entry_mut(body.nonce),
        };
        entry.filter(|entry| entry.transaction.is_same(transaction))
    }

    /// Marks a pending transaction as stored, and returns whether it was pending and unmarked.
    pub fn mark_stored(&mut self, transaction: &Transaction) -> bool {
        self.get_entry_mut(transaction).is_some_and(Entry::mark_stored)
    }

    /// Marks the pending transaction that is `mined`, or consumes the same, as named by a block.
    pub fn mark_mined(&mut self, mined: &Transaction) {
        let body = mined.get_body();
        if let Some(effect) = get_effect(&body.action) {
            self.by_effect.entry(effect).and_modify(|entry| {
                entry.is_mined |=
                    entry.transaction.get_body().get_resource() == body.get_resource();
            });
        } else if let Some(queue) = self.by_sender.get_mut(&mined.get_sender()) {
            self.mined_count += usize::from(queue.mark_mined(mined));
        }
    }

    /// Marks `mined` as retained and as named by a block. Returns whether a sender's queue has it.
    pub fn mark_queued(&mut self, mined: &Transaction) -> bool {
        let body = mined.get_body();
        let Some(queue) = self.by_sender.get_mut(&mined.get_sender()) else { return false };
        let entry = queue.get_entry_mut(body.nonce);
        let entry = entry.filter(|entry| entry.transaction.is_same(mined));
        let is_queued = entry.map(|entry| entry.is_retained = true).is_some();
        self.mined_count += usize::from(is_queued && queue.mark_mined(mined));
        is_queued
    }

    pub fn has_mined_entries(&self) -> bool {
        self.mined_count > 0 || self.iter_nonceless().any(|entry| entry.is_mined)
    }

    fn is_full(&self) -> bool {
        self.byte_count >= self.byte_limit
    }

    /// Returns whether the bytes or the pairings have reached half of their limit.
    pub fn is_half_full(&self) -> bool {
        2 * self.byte_count >= self.byte_limit || 2 * self.pairing_count >= MAX_PAIRING_TRANSACTIONS
    }

    pub fn has_reached_pairing_limit(&self) -> bool {
        self.pairing_count >= MAX_PAIRING_TRANSACTIONS
    }

    /// Returns whether `transaction` fits, if necessary after an eviction.
    pub fn has_capacity(&self, transaction: &Transaction, priority: Priority) -> bool {
        let pairing_limit = MAX_PAIRING_TRANSACTIONS / if priority.is_ready { 1 } else { 2 }
            + if priority.rank == 0 { RESERVED_NONCELESS_TRANSACTIONS } else { 0 };
        if priority.needs_pairing && self.pairing_count >= pairing_limit {
            return false;
        }
        !self.is_outranked(priority)
            || priority.is_next_transfer
                && self.is_winner(transaction)
                && !self.is_outranked(priority.to_highest())
    }

    /// Returns whether the mempool is full, and `priority` evicts nothing.
    fn is_outranked(&self, priority: Priority) -> bool {
        self.is_full() && self.find_victim(priority).is_none()
    }

    fn find_victim(&self, priority: Priority) -> Option<Victim> {
        self.eviction_index.as_ref()?.find_victim(priority, self.count_transactions())
    }

    fn is_winner(&self, transfer: &Transaction) -> bool {
        self.reservations.is_winner(transfer, self.get_max_entry_count())
    }

    /// As [`Reservations::count_won_halvings`].
    pub fn count_won_halvings(&self, transfer: &Transaction) -> u32 {
        self.reservations.count_won_halvings(transfer)
    }

    /// Starts the draw of reservations for the pivot tip `tip_hash`.
    pub fn start_draw(&mut self, tip_hash: &Hash) {
        self.reservations.start_draw(tip_hash);
    }

    /// Protects `transfer`, which is pending and its sender's next, from eviction.
    fn reserve_transfer(&mut self, transfer: &Transaction) {
        self.reservations.record_winner(transfer);
        let nonce = transfer.get_body().nonce;
        self.update_queue((transfer.get_sender(), None), |queue| queue.reserved_nonce = nonce);
    }

    /// Adds a transaction for which [`Self::has_capacity`] holds, or that replaces a removed one. Its
    /// nonce, if used, is at least that of `account`. Returns the entries that it evicts.
    pub fn insert_with_eviction(
        &mut self,
        waiting: WaitingTransaction,
        account: Account,
        mut priority: Priority,
    ) -> Vec<Entry> {
        let transaction = &waiting.transaction;
        let is_reserved =
            priority.is_next_transfer && self.is_outranked(priority) && self.is_winner(transaction);
        let reserved = is_reserved.then(|| transaction.clone());
        if is_reserved {
            priority = priority.to_highest();
        }
        let mut evicted = Vec::new();
        while self.is_full()
            && let Some(victim) = self.find_victim(priority)
        {
            let queue = self.get_queue(&victim.sender.into()).expect("a victim has a queue");
            let last = queue.get_last_entry().expect("no queue is empty").transaction.clone();
            if is_next_transfer(queue.account, last.get_body()) && self.is_winner(&last) {
                self.reserve_transfer(&last);
                // The new transaction is admitted already, so it needs another victim of any rank.
                priority = priority.to_highest();
            } else {
                evicted.extend(self.remove(&last));
            }
        }
        self.insert(waiting, account, priority.is_retained);
        reserved.inspect(|transfer| self.reserve_transfer(transfer));
        evicted
    }

    /// Frees unused memory. Called once for each pivot tip.
    pub fn adapt_to_load(&mut self) {
        if 2 * self.byte_count < self.byte_limit {
            self.eviction_index = None;
        }
        self.peak_count = self.count_transactions().max(self.peak_count * 15 / 16);
        self.by_hash.lock().shrink_table(self.peak_count);
        self.by_sender.shrink_table(self.peak_count);
        if let Some(index) = self.by_recipient.get_mut() {
            index.shrink_table(self.peak_count);
            *self.recipient_index_age.get_mut() += 1;
            if self.recipient_index_age.get() == RECIPIENT_INDEX_RETENTION_TIPS {
                self.by_recipient.take();
            }
        }
    }

    /// Changes the queue of `sender`, and keeps the eviction index in line. A missing queue is created
    /// if `account` is given.
    fn update_queue<T>(
        &mut self,
        (sender, account): (HashedAddress, Option<Account>),
        update: impl FnOnce(&mut SenderQueue) -> T,
    ) -> Option<T> {
        let queue_index = match self.by_sender.find_index(&sender) {
            Some(index) => index,
            None => self.by_sender.push_entry(sender, SenderQueue::new(account?)),
        };
        let queue = self.by_sender.get_mut_at(queue_index);
        if let Some(index) = &mut self.eviction_index {
            index.remove_queue(*sender, queue);
        }
        self.mined_count -= queue.mined_count;
        self.ready_count -= queue.count_ready_entries();
        self.reservations.count -= u64::from(queue.has_reservation());
        let result = update(queue);
        self.reservations.count += u64::from(queue.has_reservation());
        self.mined_count += queue.mined_count;
        self.ready_count += queue.count_ready_entries();
        if queue.get_last_entry().is_none() {
            self.by_sender.remove_at(queue_index);
        } else if let Some(index) = &mut self.eviction_index {
            index.insert_queue(*sender, queue);
        }
        Some(result)
    }

    fn insert(&mut self, waiting: WaitingTransaction, account: Account, is_retained: bool) {
        let transaction = waiting.transaction.clone();
        let body = transaction.get_body();
        let entry = Entry::new(waiting, self.next_sequence, is_retained);
        self.next_sequence += 1;
        if let Some(effect) = get_effect(&body.action) {
            self.by_effect.insert(effect, entry);
        } else {
            self.update_queue((transaction.get_sender(), Some(account)), |queue| {
                queue.insert_entry(entry)
            });
        }
        if let Some(index) = self.by_recipient.get_mut() {
            index.insert_transaction(&transaction);
        }
        self.byte_count += compute_cost(&transaction);
        self.pairing_count += usize::from(body.action.needs_pairing());
        self.by_hash.lock().insert(&transaction, ());
        self.transaction_count += 1;
        self.peak_count = self.peak_count.max(self.count_transactions());
        if self.is_full() && self.eviction_index.is_none() {
            let index = self.eviction_index.insert(EvictionIndex::default());
            for (sender, queue) in self.by_sender.get_entries() {
                index.insert_queue(**sender, queue);
            }
        }
    }

    /// Removes a pending transaction.
    pub fn remove(&mut self, transaction: &Transaction) -> Option<Entry> {
        let body = transaction.get_body();
        let entry = match get_effect(&body.action) {
            Some(effect) => self.by_effect.remove(&effect),
            None => self.update_queue((transaction.get_sender(), None), |queue| {
                queue.remove_entry(body.nonce)
            })?,
        }?;
        self.remove_from_indexes(&entry.transaction);
        Some(entry)
    }

    fn remove_from_indexes(&mut self, transaction: &Transaction) {
        let action = &transaction.get_body().action;
        self.by_hash.lock().remove(transaction);
        self.transaction_count -= 1;
        self.byte_count -= compute_cost(transaction);
        self.pairing_count -= usize::from(action.needs_pairing());
        if let Some(index) = self.by_recipient.get_mut() {
            index.remove_transaction(transaction);
        }
    }

    /// Records the `accounts` of the latest state, and moves the transactions whose nonces they have
    /// used to `removed`.
    pub fn set_accounts(
        &mut self,
        accounts: &[(HashedAddress, Account)],
        removed: &mut Vec<Transaction>,
    ) {
        let start = removed.len();
        for chunk in accounts.chunks(PREFETCH_COUNT) {
            self.prefetch_queues(chunk.iter().map(|(address, _)| *address));
            for &(address, account) in chunk {
                self.update_queue((address, None), |queue| queue.set_account(account, removed));
            }
        }
        for chunk in removed[start..].chunks(PREFETCH_COUNT) {
            self.by_hash.lock().prefetch_slots(chunk);
            chunk.iter().for_each(|transaction| self.remove_from_indexes(transaction));
        }
    }

    /// As [`Self::set_accounts`], for those of `addresses` that have a queue.
    pub fn refresh_accounts(
        &mut self,
        ledger: &Ledger,
        addresses: &[HashedAddress],
        removed: &mut Vec<Transaction>,
    ) -> StoreResult<()> {
        for chunk in addresses.chunks(PREFETCH_COUNT) {
            self.prefetch_queues(chunk.iter().copied());
            let senders =
                Vec::from_iter(chunk.iter().copied().filter(|it| self.get_queue(it).is_some()));
            ledger.prefetch_accounts(&senders);
            let read_account = |sender| Ok((sender, State::get_account(ledger, &sender)?));
            let accounts: StoreResult<Vec<_>> = senders.into_iter().map(read_account).collect();
            self.set_accounts(&accounts?, removed);
        }
        Ok(())
    }
}
