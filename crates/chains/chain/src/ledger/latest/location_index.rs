//! Finds a 32-byte key among the records of the memory layer, in 12 bytes per key.

use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;

use crate::transaction_map::compute_retained_capacity;

/// Each grows by itself, so that no step rehashes millions of entries.
const SHARD_COUNT: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Location {
    /// The low bits of the record's position.
    pub position: u32,
    /// The index in the record's list.
    pub index: u32,
}

struct Entry {
    /// A keyed hash of the key.
    fingerprint: u32,
    location: Location,
}

/// The table takes a bucket from the low bits and a tag from the high bits.
fn compute_table_hash(fingerprint: u32) -> u64 {
    u64::from(fingerprint) << 32 | u64::from(fingerprint)
}

/// The records hold the full keys, so the caller confirms each candidate with `is_match`.
#[derive(Default)]
pub(super) struct LocationIndex {
    hasher: RandomState,
    shards: [HashTable<Entry>; SHARD_COUNT],
}

impl LocationIndex {
    /// Returns the index of the shard, and the fingerprint.
    fn hash_key(&self, key: &[u8; 32]) -> (usize, u32) {
        let hash = self.hasher.hash_one(key);
        ((hash >> 32) as usize % SHARD_COUNT, hash as u32)
    }

    pub fn find(&self, key: &[u8; 32], is_match: impl Fn(Location) -> bool) -> Option<Location> {
        let (shard, fingerprint) = self.hash_key(key);
        let is_entry = |it: &Entry| it.fingerprint == fingerprint && is_match(it.location);
        self.shards[shard]
            .find(compute_table_hash(fingerprint), is_entry)
            .map(|entry| entry.location)
    }

    /// Sets or removes the location of `key`, and returns the previous one.
    pub fn replace(
        &mut self,
        key: &[u8; 32],
        is_match: impl Fn(Location) -> bool,
        location: Option<Location>,
    ) -> Option<Location> {
        let (shard, fingerprint) = self.hash_key(key);
        let table_hash = compute_table_hash(fingerprint);
        let is_entry = |it: &Entry| it.fingerprint == fingerprint && is_match(it.location);
        match (self.shards[shard].find_entry(table_hash, is_entry), location) {
            (Ok(entry), Some(new)) => Some(std::mem::replace(&mut entry.into_mut().location, new)),
            (Ok(entry), None) => Some(entry.remove().0.location),
            (Err(absent), Some(location)) => {
                let hash_entry = |entry: &Entry| compute_table_hash(entry.fingerprint);
                let entry = Entry { fingerprint, location };
                absent.into_table().insert_unique(table_hash, entry, hash_entry);
                None
            }
            (Err(_), None) => None,
        }
    }

    /// Removes `key` if its location is `location`.
    pub fn remove(&mut self, key: &[u8; 32], location: Location) {
        self.replace(key, |other| other == location, None);
    }

    pub fn shrink_table(&mut self) {
        for shard in &mut self.shards {
            let capacity = compute_retained_capacity(SHARD_COUNT * shard.len()) / SHARD_COUNT;
            shard.shrink_to(capacity, |entry| compute_table_hash(entry.fingerprint));
        }
    }
}
