//! Finds a 32-byte key among the records of the memory layer, in slots of 12 bytes.

use crate::probe_table::{KeyHash, KeyHasher, PREFETCH_COUNT, ProbeTable};

/// Each grows by itself, so that no step moves millions of entries.
const SHARD_COUNT: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Location {
    /// The low bits of the record's position.
    pub position: u32,
    /// The index in the record's list.
    pub index: u32,
}

/// The records hold the full keys, so the caller confirms each candidate with `is_match`.
pub(super) struct LocationIndex {
    hasher: KeyHasher,
    shards: Box<[ProbeTable<Location>; SHARD_COUNT]>,
}

impl Default for LocationIndex {
    fn default() -> Self {
        let shards = Box::new(std::array::from_fn(|_| ProbeTable::default()));
        Self { hasher: KeyHasher::default(), shards }
    }
}

impl LocationIndex {
    fn get_shard(&self, hash: KeyHash) -> &ProbeTable<Location> {
        &self.shards[hash.get_shard_index(SHARD_COUNT)]
    }

    pub fn find(&self, key: &[u8; 32], is_match: impl Fn(Location) -> bool) -> Option<Location> {
        let hash = self.hasher.hash_key(key);
        self.get_shard(hash).iter_candidates(hash).copied().find(|it| is_match(*it))
    }

    /// Returns the location that the key of `hash` probably has.
    pub fn find_candidate(&self, hash: KeyHash) -> Option<Location> {
        self.get_shard(hash).iter_candidates(hash).next().copied()
    }

    /// Loads the slots of `keys` into the CPU's cache, and returns their hashes.
    pub fn prefetch_keys<'a>(&self, keys: impl Iterator<Item = &'a [u8; 32]>) -> Vec<KeyHash> {
        let hashes = Vec::from_iter(keys.map(|key| self.hasher.hash_key(key)));
        hashes.iter().for_each(|hash| self.get_shard(*hash).prefetch_slot(*hash));
        hashes
    }

    /// Calls `update` for each of the `keys` of the record at `position`, with its shard, its hash and
    /// its location in that record.
    pub fn update_keys<'a>(
        &mut self,
        position: u64,
        mut keys: impl ExactSizeIterator<Item = &'a [u8; 32]>,
        mut update: impl FnMut(&mut ProbeTable<Location>, KeyHash, Location),
    ) {
        let mut location = Location { position: position as u32, index: 0 };
        while keys.len() > 0 {
            for hash in self.prefetch_keys(keys.by_ref().take(PREFETCH_COUNT)) {
                update(&mut self.shards[hash.get_shard_index(SHARD_COUNT)], hash, location);
                location.index += 1;
            }
        }
    }

    /// Removes those of the `keys` of the record at `position` that it locates there.
    pub fn remove_keys<'a>(
        &mut self,
        position: u64,
        keys: impl ExactSizeIterator<Item = &'a [u8; 32]>,
    ) {
        self.update_keys(position, keys, |shard, hash, location| {
            shard.remove(hash, |other| *other == location);
            shard.shrink_table(0);
        });
    }
}
