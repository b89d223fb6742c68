//! Verified transactions that have not taken effect in the latest state.
//!
//! A transaction is *ready* if it is certain to take effect after its sender's earlier pending ones,
//! and *blocked* otherwise. Blocked transactions may fill only a part of the mempool, so that the
//! transaction which closes a gap always finds capacity. Rule L14.

use std::collections::{BTreeMap, HashMap, VecDeque, hash_map};

use pawl_certificate::{Address, Hash, PublicKey};

use super::{transaction_queue::WaitingTransaction, transaction_set::TransactionSet};
use crate::{Action, Transaction, TransactionBody};

/// Memory of a pending transaction beyond its encoded size: its decoded form and the indexes.
const ENTRY_OVERHEAD_BYTES: usize = 350;
/// Upper bound on pending transactions that cost pairings: 32 blocks' worth.
const MAX_PAIRING_TRANSACTIONS: usize = 512;
/// Pivot blocks for which a mined transaction stays available to reconstruct concurrent blocks.
const RECENT_BLOCKS: u64 = 40;

pub(super) struct Entry {
    pub waiting: WaitingTransaction,
    /// Order of arrival.
    pub sequence: u64,
    /// Whether the queue of client transactions has it.
    pub is_stored: bool,
    /// Whether a stored block has contained it.
    pub is_from_block: bool,
}

/// The pending transactions of one account.
pub(super) struct SenderQueue {
    pub entries: BTreeMap<u64, Entry>,
    /// The account's nonce in the latest state.
    pub account_nonce: u64,
    /// The first nonce from `account_nonce` that no entry has.
    pub next_nonce: u64,
    pub total_debit: u128,
    /// The number of entries that lock or unlock stake.
    pub stake_count: usize,
}

impl SenderQueue {
    fn advance_next_nonce(&mut self) {
        while self.entries.contains_key(&self.next_nonce) {
            self.next_nonce += 1;
        }
    }
}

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
pub(super) struct Mempool {
    byte_limit: usize,
    byte_count: usize,
    pairing_count: usize,
    next_sequence: u64,
    by_hash: TransactionSet,
    by_sender: HashMap<Address, SenderQueue>,
    by_effect: BTreeMap<Effect, Entry>,
    /// The number and the total amount of the pending transfers to each address.
    credits: HashMap<Address, (usize, u128)>,
    recent_by_hash: TransactionSet,
    /// The pivot height at which each recent transaction left the mempool, oldest first.
    recent_order: VecDeque<(u64, Hash)>,
    recent_byte_count: usize,
}

impl Mempool {
    pub fn new(byte_limit: usize) -> Self {
        Self { byte_limit, ..Self::default() }
    }

    pub fn count_transactions(&self) -> usize {
        self.by_hash.count_transactions()
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub fn get_pending(&self, hash: &Hash) -> Option<&Transaction> {
        self.by_hash.get(hash)
    }

    /// Returns a pending or recently mined transaction.
    pub fn get_verified(&self, hash: &Hash) -> Option<&Transaction> {
        self.by_hash.get(hash).or_else(|| self.recent_by_hash.get(hash))
    }

    pub fn find_by_short_id(&self, short_id: u64) -> Option<&Transaction> {
        [&self.by_hash, &self.recent_by_hash]
            .into_iter()
            .find_map(|transactions| transactions.find_by_short_id(short_id))
    }

    pub fn get_queue(&self, sender: &Address) -> Option<&SenderQueue> {
        self.by_sender.get(sender)
    }

    /// Yields the queues in an order that differs between processes.
    pub fn iter_queues(&self) -> impl Iterator<Item = (&Address, &SenderQueue)> {
        self.by_sender.iter()
    }

    /// Yields the transactions that use no nonce.
    pub fn iter_nonceless(&self) -> impl Iterator<Item = &Entry> {
        self.by_effect.values()
    }

    /// Yields the transactions that use a nonce, by sender and then by nonce.
    pub fn iter_sorted_entries(&self) -> impl Iterator<Item = &Entry> {
        let mut queues = Vec::from_iter(&self.by_sender);
        queues.sort_unstable_by_key(|(sender, _)| *sender);
        queues.into_iter().flat_map(|(_, queue)| queue.entries.values())
    }

    /// Returns the total amount of the pending transfers to `address`, if there are any.
    pub fn get_total_credit(&self, address: &Address) -> Option<u128> {
        self.credits.get(address).map(|(_, total)| *total)
    }

    /// Returns the pending transaction with the same sender and nonce, or the same effect.
    pub fn get_rival(&self, body: &TransactionBody) -> Option<&Transaction> {
        let entry = match get_effect(&body.action) {
            Some(effect) => self.by_effect.get(&effect),
            None => self.by_sender.get(&body.sender)?.entries.get(&body.nonce),
        };
        entry.map(|entry| &entry.waiting.transaction)
    }

    pub fn get_entry_mut(&mut self, transaction: &Transaction) -> Option<&mut Entry> {
        let body = transaction.get_body();
        let entry = match get_effect(&body.action) {
            Some(effect) => self.by_effect.get_mut(&effect),
            None => self.by_sender.get_mut(&body.sender)?.entries.get_mut(&body.nonce),
        };
        entry.filter(|entry| entry.waiting.transaction.get_hash() == transaction.get_hash())
    }

    /// Marks a pending transaction as stored, and returns whether it was pending and unmarked.
    pub fn mark_stored(&mut self, transaction: &Transaction) -> bool {
        let entry = self.get_entry_mut(transaction);
        entry.is_some_and(|entry| !std::mem::replace(&mut entry.is_stored, true))
    }

    pub fn is_full(&self) -> bool {
        self.byte_count >= self.byte_limit
    }

    /// Returns whether the bytes or the pairings have reached their limit divided by `divisor`.
    pub fn has_reached_limit(&self, divisor: usize) -> bool {
        divisor * self.byte_count >= self.byte_limit
            || divisor * self.pairing_count >= MAX_PAIRING_TRANSACTIONS
    }

    /// Returns how far the nonce of `body` is beyond its sender's first missing one, or 0 if it
    /// has no nonce or a stake transaction of its sender is pending.
    pub fn compute_nonce_distance(&self, body: &TransactionBody, account_nonce: u64) -> u64 {
        let queue = self.by_sender.get(&body.sender);
        let distance =
            body.nonce.saturating_sub(queue.map_or(account_nonce, |queue| queue.next_nonce));
        let has_stake = queue.is_some_and(|queue| queue.stake_count > 0);
        if body.action.uses_nonce() && !has_stake { distance } else { 0 }
    }

    /// A blocked transfer gets half of the limit, and up to a quarter more the nearer it is to its
    /// sender's gap. Otherwise distant nonces would keep out the near ones that they wait for.
    pub fn has_capacity(&self, action: &Action, is_ready: bool, nonce_distance: u64) -> bool {
        let sixty_fourths = match nonce_distance.checked_ilog2() {
            _ if is_ready => 64,
            Some(exponent) if action.is_transfer() => {
                32 + 16_usize.saturating_sub(exponent as usize)
            }
            _ => 32,
        };
        64 * self.byte_count < sixty_fourths * self.byte_limit
            && (!action.needs_pairing()
                || 64 * self.pairing_count < sixty_fourths * MAX_PAIRING_TRANSACTIONS)
    }

    /// Adds a transaction that has no rival and whose nonce, if used, is at least `account_nonce`.
    pub fn insert(&mut self, waiting: WaitingTransaction, account_nonce: u64, is_from_block: bool) {
        let transaction = waiting.transaction.clone();
        let body = transaction.get_body();
        let entry =
            Entry { waiting, sequence: self.next_sequence, is_stored: false, is_from_block };
        self.next_sequence += 1;
        if let Some(effect) = get_effect(&body.action) {
            self.by_effect.insert(effect, entry);
        } else {
            let queue = self.by_sender.entry(body.sender).or_insert_with(|| SenderQueue {
                entries: BTreeMap::new(),
                account_nonce,
                next_nonce: account_nonce,
                total_debit: 0,
                stake_count: 0,
            });
            queue.total_debit += u128::from(body.action.get_debit().0);
            queue.stake_count += usize::from(!body.action.is_transfer());
            queue.entries.insert(body.nonce, entry);
            queue.advance_next_nonce();
        }
        if let Action::Transfer { recipient, amount, .. } = &body.action {
            let (count, total) = self.credits.entry(*recipient).or_default();
            *count += 1;
            *total += u128::from(amount.0);
        }
        self.byte_count += compute_cost(&transaction);
        self.pairing_count += usize::from(body.action.needs_pairing());
        self.by_hash.insert(transaction);
    }

    pub fn remove(&mut self, hash: &Hash) {
        let Some(transaction) = self.by_hash.remove(hash) else { return };
        let body = transaction.get_body();
        self.byte_count -= compute_cost(&transaction);
        self.pairing_count -= usize::from(body.action.needs_pairing());
        if let Action::Transfer { recipient, amount, .. } = &body.action
            && let hash_map::Entry::Occupied(mut credit) = self.credits.entry(*recipient)
        {
            let (count, total) = credit.get_mut();
            *count -= 1;
            *total -= u128::from(amount.0);
            if *count == 0 {
                credit.remove();
            }
        }
        if let Some(effect) = get_effect(&body.action) {
            self.by_effect.remove(&effect);
        } else if let Some(queue) = self.by_sender.get_mut(&body.sender) {
            queue.entries.remove(&body.nonce);
            queue.stake_count -= usize::from(!body.action.is_transfer());
            queue.total_debit -= u128::from(body.action.get_debit().0);
            if body.nonce >= queue.account_nonce {
                queue.next_nonce = queue.next_nonce.min(body.nonce);
            }
            if queue.entries.is_empty() {
                self.by_sender.remove(&body.sender);
            }
        }
    }

    /// Records an account's nonce in the latest state, and returns the transactions that it removes.
    pub fn set_account_nonce(&mut self, sender: &Address, nonce: u64) -> Vec<Transaction> {
        let Some(queue) = self.by_sender.get_mut(sender) else { return Vec::new() };
        queue.next_nonce =
            if nonce < queue.account_nonce { nonce } else { queue.next_nonce.max(nonce) };
        queue.account_nonce = nonce;
        queue.advance_next_nonce();
        let entries = queue.entries.range(..nonce);
        let removed: Vec<_> = entries.map(|(_, entry)| entry.waiting.transaction.clone()).collect();
        for transaction in &removed {
            self.remove(&transaction.get_hash());
        }
        removed
    }

    /// Keeps a transaction that left the mempool at pivot height `height` available for a while.
    pub fn insert_recent(&mut self, transaction: Transaction, height: u64) {
        let (hash, cost) = (transaction.get_hash(), compute_cost(&transaction));
        if self.recent_by_hash.insert(transaction) {
            self.recent_order.push_back((height, hash));
            self.recent_byte_count += cost;
        }
        while let Some(&(oldest_height, oldest_hash)) = self.recent_order.front()
            && (oldest_height + RECENT_BLOCKS < height
                || 2 * self.recent_byte_count > self.byte_limit)
        {
            self.recent_order.pop_front();
            let oldest = self.recent_by_hash.remove(&oldest_hash);
            self.recent_byte_count -= oldest.as_ref().map_or(0, compute_cost);
        }
    }
}
