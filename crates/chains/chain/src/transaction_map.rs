//! Transactions by hash and by short id, in one hash table.

use pawl_certificate::Hash;

use crate::{
    Transaction,
    key_hash::{HashedShortId, KeyHash},
    probe_table::{PREFETCH_COUNT, ProbeTable},
    transaction::prefetch_transactions,
};

#[derive(Default)]
struct Entry<V> {
    /// That of `transaction`, so that a probe follows no pointer.
    short_id: u64,
    /// `None` in an empty slot.
    transaction: Option<Transaction>,
    value: V,
}

impl<V> Entry<V> {
    fn has_transaction(&self, transaction: &Transaction) -> bool {
        self.transaction.as_ref().is_some_and(|it| it.is_same(transaction))
    }
}

#[derive(Default)]
pub(crate) struct TransactionMap<V> {
    entries: ProbeTable<Entry<V>>,
}

pub(crate) fn get_short_id(hash: &Hash) -> u64 {
    u64::from_be_bytes(*hash.0.first_chunk().expect("a hash has more than 8 bytes"))
}

/// Returns the capacity to which a hash table with `length` entries shrinks. The slack keeps a table
/// from shrinking and growing at every block.
pub(crate) fn compute_retained_capacity(length: usize) -> usize {
    2 * length + 256
}

/// A set of transactions that finds them by short id.
pub(crate) trait TransactionLookup {
    /// Loads what a lookup of `short_id` reads into the CPU's cache.
    fn prefetch_short_id(&self, short_id: HashedShortId);

    /// Yields the transactions whose hashes start with `short_id`, big-endian, without reading them.
    fn iter_matches(&self, short_id: HashedShortId) -> impl Iterator<Item = &Transaction>;

    /// Returns the match with the smallest hash.
    fn find_by_short_id(&self, short_id: HashedShortId) -> Option<&Transaction> {
        self.iter_matches(short_id).min_by(|left, right| left.get_hash().cmp(&right.get_hash()))
    }

    /// Removes the members of this set from a few hundred `transactions`.
    fn retain_absent(&self, transactions: &mut Vec<&Transaction>) {
        transactions.iter().for_each(|it| self.prefetch_short_id((*it).into()));
        transactions.retain(|it| !self.iter_matches((*it).into()).any(|other| other.is_same(it)));
    }
}

impl<V: Default> TransactionLookup for TransactionMap<V> {
    fn prefetch_short_id(&self, short_id: HashedShortId) {
        self.entries.prefetch_slot(short_id.hash);
    }

    fn iter_matches(&self, short_id: HashedShortId) -> impl Iterator<Item = &Transaction> {
        let candidates = self.entries.iter_candidates(short_id.hash);
        candidates
            .filter_map(move |it| it.transaction.as_ref().filter(|_| it.short_id == short_id.value))
    }
}

impl<V: Default> TransactionMap<V> {
    /// Frees the memory that `length` entries do not need.
    pub fn shrink_table(&mut self, length: usize) {
        self.entries.shrink_table(length + 128);
    }

    pub fn count_transactions(&self) -> usize {
        self.entries.count_values()
    }

    /// Loads the slots of `transactions` into the CPU's cache.
    pub fn prefetch_slots(&self, transactions: &[Transaction]) {
        transactions.iter().for_each(|it| self.entries.prefetch_slot(it.get_short_id_hash()));
    }

    pub fn get(&self, transaction: &Transaction) -> Option<&V> {
        let mut candidates = self.entries.iter_candidates(transaction.get_short_id_hash());
        candidates.find(|entry| entry.has_transaction(transaction)).map(|entry| &entry.value)
    }

    pub fn contains(&self, transaction: &Transaction) -> bool {
        self.get(transaction).is_some()
    }

    pub fn find_by_hash(&self, hash: &Hash) -> Option<&Transaction> {
        let candidates = self.entries.iter_candidates(KeyHash::from_short_id(get_short_id(hash)));
        candidates.flat_map(|entry| &entry.transaction).find(|it| it.get_hash() == *hash)
    }

    /// Adds `transaction`, or replaces its value.
    pub fn insert(&mut self, transaction: &Transaction, value: V) {
        let short_id = transaction.get_short_id();
        let entry = Entry { short_id, transaction: Some(transaction.clone()), value };
        let is_match = |other: &Entry<V>| other.has_transaction(transaction);
        self.entries.insert(transaction.get_short_id_hash(), is_match, entry);
    }

    pub fn remove(&mut self, transaction: &Transaction) {
        self.entries.remove(transaction.get_short_id_hash(), |it| it.has_transaction(transaction));
    }

    /// Calls `update` for each of `transactions`, after their slots are in the CPU's cache.
    pub fn update_each(
        &mut self,
        transactions: &[Transaction],
        mut update: impl FnMut(&mut Self, &Transaction),
    ) {
        for chunk in transactions.chunks(PREFETCH_COUNT) {
            prefetch_transactions(chunk);
            self.prefetch_slots(chunk);
            chunk.iter().for_each(|transaction| update(self, transaction));
        }
    }
}
