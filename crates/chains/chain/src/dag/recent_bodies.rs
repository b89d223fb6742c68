//! The decoded bodies of the blocks that arrived last, with an index of their transactions.
//!
//! An eviction reads no transaction, since they have left the CPU's cache by then. The index holds no
//! pointer, and drops the entries of evicted bodies in one pass.

use std::{collections::BTreeMap, mem, sync::Arc, time::Duration};

use super::record::Index;
use crate::{
    HashedShortId, Transaction,
    probe_table::{PREFETCH_COUNT, ProbeTable},
    transaction::prefetch_transactions,
    transaction_map::TransactionLookup,
};

/// Longer than concurrent blocks take to arrive, also in a congested network.
const RETENTION: Duration = Duration::from_secs(30);
/// A body also stays for this many checkpoints, which take less than `RETENTION` unless finality is slow. A node
/// then executes and serves its old blocks again and again, and has no time to decode them for each use.
const RETENTION_CHECKPOINT_COUNT: u64 = 32;
/// The default limit: about 80,000 distinct transfers.
pub const RECENT_BODY_BYTES: usize = 24 << 20;
/// Memory of an indexed transaction beyond its encoded size.
const TRANSACTION_OVERHEAD_BYTES: usize = 150;
/// An insertion prefetches the slot of the transaction that is this many further.
const PREFETCH_DISTANCE: usize = 16;
/// A shorter body is freed at once. Of the longer ones, this many may wait for [`RecentBodies::take_evicted`].
const MIN_DEFERRED_LENGTH: usize = 2048;
const MAX_DEFERRED_BODIES: usize = 16;

/// Where a transaction is stored.
#[derive(Clone, Copy)]
pub struct Location {
    pub segment: Index,
    pub position: u16,
    pub segment_length: u16,
}

#[derive(Default)]
struct Entry {
    short_id: u64,
    segment: Index,
    /// In the segment, and in the body of the segment's block.
    position: u16,
    body_position: u16,
}

struct RecentBody {
    transactions: Arc<[Transaction]>,
    segment_length: u16,
    arrived_at: Duration,
    /// [`RecentBodies::checkpoint_count`] at that time.
    checkpoint_count: u64,
    byte_count: usize,
}

pub struct RecentBodies {
    pub byte_limit: usize,
    /// Since the start.
    pub checkpoint_count: u64,
    bodies: BTreeMap<Index, RecentBody>,
    /// The transactions in the segments of `bodies`, and `stale_count` of removed ones.
    entries: ProbeTable<Entry>,
    stale_count: usize,
    byte_count: usize,
    evicted: Vec<Arc<[Transaction]>>,
}

impl Default for RecentBodies {
    fn default() -> Self {
        let (checkpoint_count, bodies, entries, stale_count, byte_count, evicted) =
            Default::default();
        Self {
            byte_limit: RECENT_BODY_BYTES,
            checkpoint_count,
            bodies,
            entries,
            stale_count,
            byte_count,
            evicted,
        }
    }
}

impl TransactionLookup for RecentBodies {
    fn prefetch_short_id(&self, short_id: HashedShortId) {
        self.entries.prefetch_slot(short_id.hash);
    }

    fn iter_matches(&self, short_id: HashedShortId) -> impl Iterator<Item = &Transaction> {
        self.iter_entries(short_id).map(|(_, transaction)| transaction)
    }
}

impl RecentBodies {
    pub fn get_body(&self, index: Index) -> Option<Arc<[Transaction]>> {
        self.bodies.get(&index).map(|body| body.transactions.clone())
    }

    fn iter_entries(
        &self,
        short_id: HashedShortId,
    ) -> impl Iterator<Item = (Location, &Transaction)> {
        let entries = self.entries.iter_candidates(short_id.hash);
        entries.filter(move |entry| entry.short_id == short_id.value).filter_map(|entry| {
            let Entry { segment, position, body_position, .. } = *entry;
            let body = self.bodies.get(&segment)?;
            let location = Location { segment, position, segment_length: body.segment_length };
            Some((location, &body.transactions[usize::from(body_position)]))
        })
    }

    /// Returns where each of `transactions` is stored, if it is recent.
    pub fn find_locations(&self, transactions: &[Transaction]) -> Vec<Option<Location>> {
        let mut found = Vec::with_capacity(transactions.len());
        for chunk in transactions.chunks(PREFETCH_COUNT) {
            prefetch_transactions(chunk);
            chunk.iter().for_each(|transaction| self.prefetch_short_id(transaction.into()));
            found.extend(chunk.iter().map(|transaction| {
                let mut entries = self.iter_entries(transaction.into());
                entries.find(|(_, other)| other.is_same(transaction)).map(|(location, _)| location)
            }));
        }
        found
    }

    /// Adds the body of block `index`, whose own segment holds the transactions at `body_positions`.
    pub fn insert_body(
        &mut self,
        now: Duration,
        index: Index,
        transactions: &[Transaction],
        body_positions: &[u16],
    ) {
        let segment_length = body_positions.len() as u16;
        let mut byte_count = size_of::<RecentBody>() + size_of_val(transactions);
        for (position, &body_position) in (0..segment_length).zip(body_positions) {
            if let Some(later) = body_positions.get(usize::from(position) + PREFETCH_DISTANCE) {
                self.prefetch_short_id((&transactions[usize::from(*later)]).into());
            }
            let transaction = &transactions[usize::from(body_position)];
            let HashedShortId { hash, value: short_id } = transaction.into();
            let entry = Entry { short_id, segment: index, position, body_position };
            // A transaction has one entry, which names its newest segment.
            let is_replaced = |other: &Entry| {
                let body = self.bodies.get(&other.segment).map(|body| &*body.transactions);
                let body = if other.segment == index { Some(transactions) } else { body };
                other.short_id == short_id
                    && body
                        .is_none_or(|it| it[usize::from(other.body_position)].is_same(transaction))
            };
            self.entries.insert(hash, is_replaced, entry);
            byte_count += transaction.get_byte_count() + TRANSACTION_OVERHEAD_BYTES;
        }
        let transactions = transactions.into();
        let body = RecentBody {
            transactions,
            segment_length,
            arrived_at: now,
            checkpoint_count: self.checkpoint_count,
            byte_count,
        };
        self.bodies.insert(index, body);
        self.byte_count += byte_count;
    }

    pub fn remove_body(&mut self, index: Index) {
        let Some(body) = self.bodies.remove(&index) else { return };
        self.byte_count -= body.byte_count;
        self.stale_count += usize::from(body.segment_length);
        if body.transactions.len() >= MIN_DEFERRED_LENGTH
            && self.evicted.len() < MAX_DEFERRED_BODIES
        {
            self.evicted.push(body.transactions);
        }
    }

    /// Returns the large bodies that were removed since the last call.
    pub fn take_evicted(&mut self) -> Vec<Arc<[Transaction]>> {
        mem::take(&mut self.evicted)
    }

    /// Removes the oldest bodies while they exceed both retentions, or `byte_limit`.
    pub fn evict_bodies(&mut self, now: Duration) {
        while let Some((&index, oldest)) = self.bodies.first_key_value()
            && (oldest.arrived_at + RETENTION < now
                && oldest.checkpoint_count + RETENTION_CHECKPOINT_COUNT <= self.checkpoint_count
                || self.byte_count > self.byte_limit)
        {
            self.remove_body(index);
        }
        if 3 * self.stale_count > self.entries.count_values() {
            // The few bodies that are removed out of order keep their entries until the older ones have left.
            let first_index = self.bodies.keys().next().copied().unwrap_or(Index::MAX);
            self.entries.retain_values(|entry| entry.segment >= first_index);
            self.entries.shrink_table(0);
            self.stale_count = 0;
        }
    }
}
