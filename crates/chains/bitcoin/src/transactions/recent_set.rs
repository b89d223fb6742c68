//! A set of hashes that forgets each after a bounded time or number of insertions.

use std::{collections::HashSet, mem, time::Duration};

use pawl_certificate::Hash;

const GENERATION_TIME: Duration = Duration::from_secs(10);
const GENERATION_SIZE: usize = 1 << 15;

/// It stores 64 bits of each hash. A collision only keeps one transaction from one node.
#[derive(Default)]
pub(super) struct RecentSet {
    current: HashSet<u64>,
    previous: HashSet<u64>,
    rotate_at: Duration,
}

fn shorten_hash(hash: &Hash) -> u64 {
    u64::from_le_bytes(*hash.0.last_chunk().expect("a hash has 32 bytes"))
}

impl RecentSet {
    pub fn contains(&self, hash: &Hash) -> bool {
        let key = shorten_hash(hash);
        self.current.contains(&key) || self.previous.contains(&key)
    }

    pub fn insert(&mut self, now: Duration, hash: &Hash) {
        self.remove_expired(now);
        self.current.insert(shorten_hash(hash));
    }

    pub fn remove_expired(&mut self, now: Duration) {
        if now >= self.rotate_at || self.current.len() >= GENERATION_SIZE {
            (self.previous, self.rotate_at) = (mem::take(&mut self.current), now + GENERATION_TIME);
        }
    }
}
