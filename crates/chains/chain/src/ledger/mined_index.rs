//! Finds the undo record of a mined transaction, in 8 bytes per transaction.

use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;
use pawl_certificate::Hash;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Entry {
    /// A keyed hash of the transaction's hash.
    fingerprint: u32,
    /// The low bits of the record's position.
    position: u32,
}

/// The table takes a bucket from the low bits and a tag from the high bits.
fn compute_table_hash(entry: &Entry) -> u64 {
    u64::from(entry.fingerprint) << 32 | u64::from(entry.fingerprint)
}

/// The records hold the full hashes, so the caller confirms each candidate.
#[derive(Default)]
pub(super) struct MinedIndex {
    hasher: RandomState,
    entries: HashTable<Entry>,
}

impl MinedIndex {
    pub fn count_transactions(&self) -> usize {
        self.entries.len()
    }

    fn create_entry(&self, hash: &Hash, position: u64) -> Entry {
        Entry { fingerprint: self.hasher.hash_one(hash) as u32, position: position as u32 }
    }

    pub fn insert(&mut self, hash: &Hash, position: u64) {
        let entry = self.create_entry(hash, position);
        self.entries.insert_unique(compute_table_hash(&entry), entry, compute_table_hash);
    }

    pub fn remove(&mut self, hash: &Hash, position: u64) {
        let entry = self.create_entry(hash, position);
        if let Ok(found) =
            self.entries.find_entry(compute_table_hash(&entry), |other| *other == entry)
        {
            found.remove();
        }
    }

    /// Yields the positions, all below `end_position`, of the records that may have `hash`.
    pub fn iter_candidates(&self, hash: &Hash, end_position: u64) -> impl Iterator<Item = u64> {
        let end = self.create_entry(hash, end_position);
        let entries = self.entries.iter_hash(compute_table_hash(&end));
        entries
            .filter(move |entry| entry.fingerprint == end.fingerprint)
            .map(move |entry| end_position - u64::from(end.position.wrapping_sub(entry.position)))
    }
}
