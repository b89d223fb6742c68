//! A cache of the enforcing node's mempool: its hashes, and copies of its transactions (rule O5).

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use indexmap::{IndexMap, IndexSet};
use pawl_certificate::Hash;
use pawl_store::{Store, StoreResult};

use super::{
    copies::{CopyStore, Retention},
    outbox::is_mined,
};
use crate::{RawTransaction, mirror::Mirror};

/// A mempool of the default 300 MB holds about half as many of the smallest transactions.
const MAX_MEMPOOL_HASHES: usize = 1 << 19;
/// Bounds the copies in memory. Each counts with its size and [`COPY_BYTES`].
const MAX_CACHED_BYTES: usize = 32 << 20;
const COPY_BYTES: usize = 96;
const MIN_LISTING_INTERVAL: Duration = Duration::from_secs(8);
/// A listing locks the mempool, and so delays blocks. The next one waits this long per hash.
const LISTING_INTERVAL_PER_HASH: Duration = Duration::from_micros(500);
/// The same for one that precedes an invalidation or follows a possible loss.
const URGENT_INTERVAL_PER_HASH: Duration = Duration::from_micros(100);
/// A mempool up to this size has no such wait.
const SMALL_MEMPOOL_HASHES: usize = 1 << 12;

/// Drops those of `hashes` that would make `queue` longer than any mempool.
pub(super) fn append_hashes(queue: &mut VecDeque<Hash>, hashes: Vec<Hash>) {
    queue.extend(hashes.into_iter().take(MAX_MEMPOOL_HASHES - queue.len()));
}

/// Returns the time from a listing of `hash_count` hashes to the next.
pub(super) fn compute_listing_interval(hash_count: usize) -> Duration {
    MIN_LISTING_INTERVAL.max(LISTING_INTERVAL_PER_HASH * hash_count as u32)
}

fn count_bytes(copy: &RawTransaction) -> usize {
    COPY_BYTES + copy.0.len()
}

pub(super) struct MempoolCache {
    /// Those of the newest listing and those that have been accepted since, parents first.
    pub hashes: IndexSet<Hash>,
    /// One with an MWEB part stays until it is final, because a block has no copy of it.
    pub copies: CopyStore,
    /// The newest of those, oldest first.
    recent_copies: IndexMap<Hash, RawTransaction>,
    byte_count: usize,
    /// The time of the newest listing of this session.
    listed_at: Option<Duration>,
    /// Whether the node may have lost transactions since the newest listing was requested, and before that.
    may_have_lost: bool,
    may_have_lost_earlier: bool,
}

impl MempoolCache {
    pub fn open(store: Arc<dyn Store>) -> StoreResult<Self> {
        Ok(Self {
            hashes: IndexSet::new(),
            copies: CopyStore::open(store)?,
            recent_copies: IndexMap::new(),
            byte_count: 0,
            listed_at: None,
            may_have_lost: true,
            may_have_lost_earlier: false,
        })
    }

    pub fn reset_session(&mut self) {
        (self.hashes, self.listed_at, self.may_have_lost) = (IndexSet::new(), None, true);
    }

    /// A reorg, or the lower tip of an invalidation, evicts the transactions whose lock time it precedes.
    pub fn record_possible_loss(&mut self) {
        self.may_have_lost = true;
    }

    pub fn is_listed(&self) -> bool {
        self.listed_at.is_some()
    }

    pub fn get_recent_copy(&self, hash: &Hash) -> Option<&RawTransaction> {
        self.recent_copies.get(hash)
    }

    /// Yields the oldest first.
    pub fn iter_recent_copies(&self) -> impl DoubleEndedIterator<Item = &RawTransaction> {
        self.recent_copies.values()
    }

    /// Returns whether the mempool may have lost `hash`, which then enters the outbox.
    pub fn may_be_lost(&self, hash: &Hash) -> bool {
        let entry = self.copies.get_entry(hash);
        entry.is_some_and(|it| it.is_lost || self.may_have_lost || self.may_have_lost_earlier)
    }

    /// Returns whether `hash` is new.
    pub fn add_hash(&mut self, hash: Hash) -> bool {
        self.hashes.len() < MAX_MEMPOOL_HASHES && self.hashes.insert(hash)
    }

    /// The inputs of `copies` are unspent up to the block at `checked_height`.
    pub fn add_copies(
        &mut self,
        checked_height: u64,
        copies: &[(Hash, RawTransaction)],
    ) -> StoreResult<()> {
        for (hash, transaction) in copies {
            self.add_hash(*hash);
            self.byte_count += count_bytes(transaction);
            let old_copy = self.recent_copies.insert(*hash, transaction.clone());
            self.byte_count -= old_copy.as_ref().map_or(0, count_bytes);
        }
        while self.byte_count > MAX_CACHED_BYTES {
            let oldest = self.recent_copies.drain(..self.recent_copies.len().div_ceil(4));
            self.byte_count -= oldest.map(|(_, it)| count_bytes(&it)).sum::<usize>();
        }
        self.copies.add_copies(checked_height, copies)
    }

    pub fn is_listing_due(&self, now: Duration, is_urgent: bool) -> bool {
        let count = self.hashes.len();
        let interval = match is_urgent || self.may_have_lost {
            true => URGENT_INTERVAL_PER_HASH * count.saturating_sub(SMALL_MEMPOOL_HASHES) as u32,
            false => compute_listing_interval(count),
        };
        self.listed_at.is_none_or(|time| now >= time + interval)
    }

    pub fn start_listing(&mut self) {
        self.may_have_lost_earlier |= mem::take(&mut self.may_have_lost);
    }

    /// Takes a listing. Returns its new hashes, and marks the unmined copies that a possible loss has removed.
    pub fn set_listing(
        &mut self,
        now: Duration,
        mirror: &Mirror,
        hashes: Vec<Hash>,
    ) -> StoreResult<Vec<Hash>> {
        let hashes = hashes.into_iter().take(MAX_MEMPOOL_HASHES).collect();
        let old_hashes = mem::replace(&mut self.hashes, hashes);
        let is_new =
            |it: &&Hash| !old_hashes.contains(*it) && !self.recent_copies.contains_key(*it);
        let new_hashes = self.hashes.iter().filter(is_new).copied().collect();
        let may_have_lost = mem::take(&mut self.may_have_lost_earlier) || self.may_have_lost;
        self.copies.apply_listing(|hash, entry| {
            // Its block may be unread, so an MWEB transaction outlasts one listing.
            let is_kept = self.hashes.contains(hash)
                || entry.has_mweb_part
                    && (mirror.find_mining_block(hash)?.is_some()
                        || !may_have_lost && old_hashes.contains(hash));
            Ok(match is_kept {
                true => Retention::Kept,
                false if entry.is_inherited => Retention::Deleted,
                false if (may_have_lost || entry.is_lost) && !is_mined(mirror, hash)? => {
                    Retention::Lost
                }
                false => Retention::Deleted,
            })
        })?;
        self.recent_copies.retain(|hash, _| self.hashes.contains(hash));
        self.byte_count = self.recent_copies.values().map(count_bytes).sum();
        self.listed_at = Some(now);
        Ok(new_hashes)
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::hash_value;

    use super::*;

    /// That many of the smallest transactions fill a mempool of the default 300 MB.
    const FULL_MEMPOOL_HASHES: u32 = 270_000;

    fn create_cache() -> MempoolCache {
        MempoolCache::open(Arc::new(pawl_store::MemoryStore::default())).unwrap()
    }

    fn create_hashes(count: u32) -> Vec<Hash> {
        (0..count).map(|index| hash_value("test", &index)).collect()
    }

    #[test]
    fn queue_and_cache_hold_every_hash_of_a_full_mempool() {
        let hashes = create_hashes(FULL_MEMPOOL_HASHES);
        let (mut queue, mut cache) = (VecDeque::new(), create_cache());
        append_hashes(&mut queue, hashes.clone());
        assert!(queue == hashes, "the queue has {} hashes", queue.len());
        assert!(hashes.into_iter().all(|hash| cache.add_hash(hash)));
    }

    #[test]
    fn listings_of_a_large_mempool_are_rarer_also_before_an_invalidation() {
        for (hash_count, is_urgent, expected_s) in
            [(1, false, 8), (40_000, false, 20), (1, true, 0), (FULL_MEMPOOL_HASHES, true, 27)]
        {
            let hashes = create_hashes(hash_count).into_iter().collect();
            let listed_at = Some(Duration::ZERO);
            let cache = MempoolCache { hashes, listed_at, may_have_lost: false, ..create_cache() };
            let due_s = (0..).find(|it| cache.is_listing_due(Duration::from_secs(*it), is_urgent));
            assert_eq!(due_s, Some(expected_s), "hash_count {hash_count}, is_urgent {is_urgent}");
        }
    }
}
