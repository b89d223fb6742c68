//! Transactions by hash and by short id, in one hash table.

use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;
use pawl_certificate::Hash;

use crate::Transaction;

/// It has no iterator, so no behavior depends on the hasher's random key.
#[derive(Default)]
pub(super) struct TransactionSet {
    hasher: RandomState,
    /// Each transaction with its short id, so that a probe follows no pointer.
    entries: HashTable<(u64, Transaction)>,
}

fn get_short_id(hash: &Hash) -> u64 {
    u64::from_be_bytes(*hash.0.first_chunk().expect("a hash has more than 8 bytes"))
}

/// Returns the capacity to which a hash table with `length` entries shrinks. The slack keeps a table
/// from shrinking and growing at every block.
pub(super) fn compute_retained_capacity(length: usize) -> usize {
    2 * length + 256
}

impl TransactionSet {
    pub fn shrink_table(&mut self) {
        let capacity = compute_retained_capacity(self.entries.len());
        self.entries.shrink_to(capacity, |entry| self.hasher.hash_one(entry.0));
    }

    pub fn count_transactions(&self) -> usize {
        self.entries.len()
    }

    pub fn get(&self, hash: &Hash) -> Option<&Transaction> {
        self.iter_matches(get_short_id(hash)).find(|transaction| transaction.get_hash() == *hash)
    }

    /// Returns the transaction with the smallest hash that starts with `short_id`, big-endian.
    pub fn find_by_short_id(&self, short_id: u64) -> Option<&Transaction> {
        self.iter_matches(short_id).min_by_key(|transaction| transaction.get_hash())
    }

    fn iter_matches(&self, short_id: u64) -> impl Iterator<Item = &Transaction> {
        let candidates = self.entries.iter_hash(self.hasher.hash_one(short_id));
        candidates.filter(move |entry| entry.0 == short_id).map(|(_, transaction)| transaction)
    }

    /// Returns whether `transaction` is new.
    pub fn insert(&mut self, transaction: Transaction) -> bool {
        let hash = transaction.get_hash();
        let is_new = self.get(&hash).is_none();
        if is_new {
            let entry = (get_short_id(&hash), transaction);
            let hash_entry = |entry: &(u64, Transaction)| self.hasher.hash_one(entry.0);
            self.entries.insert_unique(hash_entry(&entry), entry, hash_entry);
        }
        is_new
    }

    pub fn remove(&mut self, hash: &Hash) -> Option<Transaction> {
        let table_hash = self.hasher.hash_one(get_short_id(hash));
        let entry =
            self.entries.find_entry(table_hash, |entry| entry.1.get_hash() == *hash).ok()?;
        Some(entry.remove().0.1)
    }
}
