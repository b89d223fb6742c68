//! Finds a key among the records of the memory layer, in slots of 12 bytes.

use crate::{
    key_hash::KeyHash,
    probe_table::{PREFETCH_COUNT, ProbeTable},
};

/// Each grows by itself, so that no step moves millions of entries.
const SHARD_COUNT: usize = 256;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Location {
    /// The low bits of the record's position.
    pub position: u32,
    /// The index in the record's list.
    pub index: u32,
}

/// The records hold the full keys, so the caller confirms each candidate with `is_match`.
pub(super) struct LocationIndex {
    shards: Box<[ProbeTable<Location>; SHARD_COUNT]>,
}

impl Default for LocationIndex {
    fn default() -> Self {
        Self { shards: Box::new(std::array::from_fn(|_| ProbeTable::default())) }
    }
}

impl LocationIndex {
    fn get_shard(&self, hash: KeyHash) -> &ProbeTable<Location> {
        &self.shards[hash.get_shard_index(SHARD_COUNT)]
    }

    #[inline]
    pub fn find(&self, hash: KeyHash, is_match: impl Fn(Location) -> bool) -> Option<Location> {
        self.get_shard(hash).iter_candidates(hash).copied().find(|it| is_match(*it))
    }

    /// Loads the slots of `hashes` into the CPU's cache, and returns the locations that they probably have.
    pub fn prefetch_locations(
        &self,
        hashes: impl Iterator<Item = KeyHash> + Clone,
    ) -> Vec<Location> {
        hashes.clone().for_each(|hash| self.get_shard(hash).prefetch_slot(hash));
        hashes.filter_map(|hash| self.find(hash, |_| true)).collect()
    }

    /// Calls `update` for each of the `hashes` of the keys of the record at `position`, with its shard
    /// and its location in that record.
    pub fn update_keys(
        &mut self,
        position: u64,
        mut hashes: impl ExactSizeIterator<Item = KeyHash>,
        mut update: impl FnMut(&mut ProbeTable<Location>, KeyHash, Location),
    ) {
        let mut location = Location { position: position as u32, index: 0 };
        while hashes.len() > 0 {
            let chunk = Vec::from_iter(hashes.by_ref().take(PREFETCH_COUNT));
            chunk.iter().for_each(|hash| self.get_shard(*hash).prefetch_slot(*hash));
            for hash in chunk {
                update(&mut self.shards[hash.get_shard_index(SHARD_COUNT)], hash, location);
                location.index += 1;
            }
        }
    }

    /// Removes those keys of the record at `position` that it locates there.
    pub fn remove_keys(&mut self, position: u64, hashes: impl ExactSizeIterator<Item = KeyHash>) {
        self.update_keys(position, hashes, |shard, hash, location| {
            shard.remove(hash, |other| *other == location);
            shard.shrink_table(0);
        });
    }
}
