//! The decoded bodies of the blocks that arrived last, with an index of their transactions.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::record::Index;
use crate::{Transaction, transaction_map::TransactionMap};

/// Longer than concurrent blocks take to arrive, also in a congested network.
const RETENTION: Duration = Duration::from_secs(30);
/// The default limit: about 80,000 distinct transfers.
pub const RECENT_BODY_BYTES: usize = 24 << 20;
/// Memory of an indexed transaction beyond its encoded size.
const TRANSACTION_OVERHEAD_BYTES: usize = 150;

/// An insertion prefetches the slot of the transaction that is this many further.
const PREFETCH_DISTANCE: usize = 16;

/// Where a transaction is stored.
#[derive(Clone, Copy, Default)]
pub struct Location {
    pub segment: Index,
    pub position: u16,
    pub segment_length: u16,
}

struct RecentBody {
    transactions: Arc<[Transaction]>,
    arrived_at: Duration,
    byte_count: usize,
}

pub struct RecentBodies {
    pub byte_limit: usize,
    bodies: BTreeMap<Index, RecentBody>,
    /// The transactions in the segments of `bodies`.
    locations: TransactionMap<Location>,
    byte_count: usize,
}

impl Default for RecentBodies {
    fn default() -> Self {
        let (bodies, locations) = Default::default();
        Self { byte_limit: RECENT_BODY_BYTES, bodies, locations, byte_count: 0 }
    }
}

impl RecentBodies {
    pub fn get_body(&self, index: Index) -> Option<Arc<[Transaction]>> {
        self.bodies.get(&index).map(|body| body.transactions.clone())
    }

    pub fn get_locations(&self) -> &TransactionMap<Location> {
        &self.locations
    }

    /// Returns where each of `transactions` is stored, if it is recent.
    pub fn find_locations(&mut self, transactions: &[Transaction]) -> Vec<Option<Location>> {
        let mut found = Vec::with_capacity(transactions.len());
        self.locations.update_each(transactions, |locations, transaction| {
            found.push(locations.get(transaction).copied());
        });
        found
    }

    /// Adds the body of block `index`, of whose transactions its own segment holds `segment`.
    pub fn insert_body(
        &mut self,
        now: Duration,
        index: Index,
        transactions: &[Transaction],
        segment: &[&Transaction],
    ) {
        let segment_length = segment.len() as u16;
        let mut byte_count = size_of::<RecentBody>() + size_of_val(transactions);
        for (position, &transaction) in (0..segment_length).zip(segment) {
            if let Some(later) = segment.get(usize::from(position) + PREFETCH_DISTANCE) {
                self.locations.prefetch_short_id((*later).into());
            }
            let location = Location { segment: index, position, segment_length };
            self.locations.insert(transaction, location);
            byte_count += transaction.get_byte_count() + TRANSACTION_OVERHEAD_BYTES;
        }
        let body = RecentBody { transactions: transactions.into(), arrived_at: now, byte_count };
        self.bodies.insert(index, body);
        self.byte_count += byte_count;
    }

    pub fn remove_body(&mut self, index: Index) {
        let Some(body) = self.bodies.remove(&index) else { return };
        self.byte_count -= body.byte_count;
        self.locations.update_each(&body.transactions, |locations, transaction| {
            locations.remove_if(transaction, |location| location.segment == index);
        });
    }

    /// Removes the oldest bodies while they exceed [`RETENTION`] or `byte_limit`.
    pub fn evict_bodies(&mut self, now: Duration) {
        while let Some((&index, oldest)) = self.bodies.first_key_value()
            && (oldest.arrived_at + RETENTION < now || self.byte_count > self.byte_limit)
        {
            self.remove_body(index);
        }
        self.locations.shrink_table(self.locations.count_transactions());
    }
}
