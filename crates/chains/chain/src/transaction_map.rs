//! Transactions by hash and by short id, in one hash table.

use std::hash::{BuildHasher, RandomState};

use hashbrown::{HashTable, hash_table};
use pawl_certificate::Hash;

use crate::Transaction;

struct Entry<V> {
    /// That of `transaction`, so that a probe follows no pointer.
    short_id: u64,
    transaction: Transaction,
    value: V,
}

impl<V> Entry<V> {
    fn has_hash(&self, hash: &Hash) -> bool {
        self.short_id == get_short_id(hash) && self.transaction.get_hash() == *hash
    }
}

/// It has no iterator, so no behavior depends on the hasher's random key.
pub(crate) struct TransactionMap<V> {
    hasher: RandomState,
    entries: HashTable<Entry<V>>,
}

impl<V> Default for TransactionMap<V> {
    fn default() -> Self {
        Self { hasher: RandomState::default(), entries: HashTable::new() }
    }
}

pub(crate) fn get_short_id(hash: &Hash) -> u64 {
    u64::from_be_bytes(*hash.0.first_chunk().expect("a hash has more than 8 bytes"))
}

/// Returns the capacity to which a hash table with `length` entries shrinks. The slack keeps a table
/// from shrinking and growing at every block.
pub(crate) fn compute_retained_capacity(length: usize) -> usize {
    2 * length + 256
}

impl<V> TransactionMap<V> {
    /// Frees the memory that `length` entries do not need.
    pub fn shrink_table(&mut self, length: usize) {
        let capacity = compute_retained_capacity(length);
        self.entries.shrink_to(capacity, |entry| self.hasher.hash_one(entry.short_id));
    }

    pub fn count_transactions(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, hash: &Hash) -> Option<&V> {
        let table_hash = self.hasher.hash_one(get_short_id(hash));
        self.entries.find(table_hash, |entry| entry.has_hash(hash)).map(|entry| &entry.value)
    }

    pub fn contains(&self, hash: &Hash) -> bool {
        self.get(hash).is_some()
    }

    /// Returns the transaction with the smallest hash that starts with `short_id`, big-endian.
    pub fn find_by_short_id(&self, short_id: u64) -> Option<&Transaction> {
        let candidates = self.entries.iter_hash(self.hasher.hash_one(short_id));
        let matches = candidates.filter(|entry| entry.short_id == short_id);
        // A single match is returned without a read of its hash.
        let transactions = matches.map(|entry| &entry.transaction);
        transactions.min_by(|left, right| left.get_hash().cmp(&right.get_hash()))
    }

    /// Adds `transaction`, or replaces its value.
    pub fn insert(&mut self, transaction: Transaction, value: V) {
        let hash = transaction.get_hash();
        let short_id = get_short_id(&hash);
        let slot: hash_table::Entry<'_, _> = self.entries.entry(
            self.hasher.hash_one(short_id),
            |entry| entry.has_hash(&hash),
            |entry| self.hasher.hash_one(entry.short_id),
        );
        slot.insert(Entry { short_id, transaction, value });
    }

    pub fn remove(&mut self, hash: &Hash) {
        self.remove_if(hash, |_| true);
    }

    /// Removes the transaction with `hash` if its value satisfies `predicate`.
    pub fn remove_if(&mut self, hash: &Hash, predicate: impl Fn(&V) -> bool) {
        let table_hash = self.hasher.hash_one(get_short_id(hash));
        let is_match = |entry: &Entry<V>| entry.has_hash(hash) && predicate(&entry.value);
        if let Ok(entry) = self.entries.find_entry(table_hash, is_match) {
            entry.remove();
        }
    }
}
