//! Stores a transaction once, however many concurrent blocks repeat it.
//!
//! A block's *segment* holds the transactions that it was the first to bring. A body that is not
//! just its own segment has a *layout*, which locates each of its transactions in 4 bytes. A segment
//! is deleted with the last body that uses it.

use std::{
    collections::{BTreeMap, btree_map},
    sync::Arc,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_store::{Batch, Store, StoreError, StoreReader, StoreResult, Table};

use super::{
    recent_bodies::{Location, RECENT_BODY_BYTES, RecentBodies},
    record::Index,
};
use crate::{Transaction, TransactionBody, fork_join::join_calls};

/// A body uses another block's segment only if it repeats at least one part in this many of it.
/// That bounds what is read for a body to as many times its transactions.
const MAX_READ_AMPLIFICATION: usize = 16;

#[derive(BorshSerialize, BorshDeserialize)]
struct Layout {
    /// In ascending order.
    segments: Vec<Index>,
    /// For each transaction, an index into `segments` and a position in that segment.
    entries: Vec<(u16, u16)>,
}

/// The encoding of a [`Transaction`], which decodes without hashing.
type StoredTransaction = (TransactionBody, [u8; 64]);

pub struct BodyStore {
    store: Arc<dyn Store>,
    recent: RecentBodies,
}

impl super::Dag {
    /// Returns large bodies that have left the cache, so that another thread can free their transactions.
    pub fn take_evicted_bodies(&mut self) -> Vec<Arc<[Transaction]>> {
        self.bodies.recent.take_evicted()
    }

    /// Multiplies the memory for decoded bodies by `factor`.
    pub fn scale_body_cache(&mut self, factor: usize) {
        self.bodies.recent.byte_limit = factor * RECENT_BODY_BYTES;
    }
}

impl BodyStore {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self { store, recent: RecentBodies::default() }
    }

    pub fn record_checkpoint(&mut self) {
        self.recent.checkpoint_count += 1;
    }

    pub fn get_cache_limit(&self) -> usize {
        self.recent.byte_limit
    }

    pub fn get_recent_transactions(&self) -> &RecentBodies {
        &self.recent
    }

    /// Adds the body of the new block `index` to `batch`, which is written before the next call.
    pub fn insert_body(
        &mut self,
        now: Duration,
        index: Index,
        transactions: &[Transaction],
        batch: &mut Batch,
    ) -> StoreResult<()> {
        assert!(transactions.len() <= u16::MAX.into(), "no frame holds 65,536 transactions");
        self.recent.evict_bodies(now);
        if transactions.is_empty() {
            return Ok(());
        }
        let locations = self.recent.find_locations(transactions);
        let mut segments = select_shared_segments(&locations);
        for &segment in &segments {
            let reference_count = self.load_reference_count(segment)? + 1;
            batch.put(Table::SegmentReferences, &segment.to_be_bytes(), &reference_count);
        }
        let (mut own_segment, mut entries) = (Vec::new(), Vec::with_capacity(transactions.len()));
        for (body_position, location) in (0..u16::MAX).zip(locations) {
            let shared_entry = location.and_then(|Location { segment, position, .. }| {
                Some((segments.binary_search(&segment).ok()? as u16, position))
            });
            entries.push(shared_entry.unwrap_or((segments.len() as u16, own_segment.len() as u16)));
            own_segment.extend(shared_entry.is_none().then_some(body_position));
        }
        let add_segment = || {
            if !own_segment.is_empty() {
                let segment = own_segment.iter().map(|it| &transactions[usize::from(*it)]);
                batch.put(Table::Bodies, &index.to_be_bytes(), &Vec::from_iter(segment));
            }
        };
        let add_recent = || self.recent.insert_body(now, index, transactions, &own_segment);
        join_calls(own_segment.len(), add_recent, add_segment);
        if !segments.is_empty() {
            segments.extend((!own_segment.is_empty()).then_some(index));
            batch.put(Table::BodyLayouts, &index.to_be_bytes(), &Layout { segments, entries });
        }
        Ok(())
    }

    /// Returns the body of block `index`, which has `length` transactions, at least one.
    pub fn load_body(&self, index: Index, length: u32) -> StoreResult<Arc<[Transaction]>> {
        if let Some(body) = self.recent.get_body(index) {
            return Ok(body);
        }
        read_body(&*self.store, index, length)
    }

    /// Adds the deletion of the nonempty bodies of the blocks `indexes` to `batch`, which is written
    /// before the next call.
    pub fn delete_bodies(&mut self, indexes: &[Index], batch: &mut Batch) -> StoreResult<()> {
        let mut reference_counts = BTreeMap::new();
        for &index in indexes {
            self.recent.remove_body(index);
            let layout = load_layout(&*self.store, index)?;
            if layout.is_some() {
                batch.delete(Table::BodyLayouts, &index.to_be_bytes());
            }
            for segment in layout.map_or(vec![index], |layout| layout.segments) {
                *match reference_counts.entry(segment) {
                    btree_map::Entry::Occupied(entry) => entry.into_mut(),
                    btree_map::Entry::Vacant(entry) => {
                        entry.insert(self.load_reference_count(segment)?)
                    }
                } -= 1;
            }
        }
        for (segment, reference_count) in reference_counts {
            let key = segment.to_be_bytes();
            if reference_count == 0 {
                batch.delete(Table::Bodies, &key);
            }
            match reference_count {
                0 | 1 => batch.delete(Table::SegmentReferences, &key),
                _ => batch.put(Table::SegmentReferences, &key, &reference_count),
            }
        }
        Ok(())
    }

    /// Returns the number of bodies that use the existing `segment`.
    fn load_reference_count(&self, segment: Index) -> StoreResult<u32> {
        Ok(self.store.load(Table::SegmentReferences, &segment.to_be_bytes())?.unwrap_or(1))
    }
}

/// Like [`BodyStore::load_body`], without its cache.
pub(super) fn read_body(
    store: &dyn StoreReader,
    index: Index,
    length: u32,
) -> StoreResult<Arc<[Transaction]>> {
    let decode = |(body, signature)| Transaction::new(body, signature);
    let Some(layout) = load_layout(store, index)? else {
        let segment = load_segment(store, index)?;
        if segment.len() != length as usize {
            let key = index.to_be_bytes();
            return Err(StoreError::corrupt_row(Table::BodyLayouts, &key, "it is missing"));
        }
        return Ok(segment.into_iter().map(decode).collect());
    };
    let segments = layout.segments.iter().map(|&segment| load_segment(store, segment));
    let segments = segments.collect::<StoreResult<Vec<_>>>()?;
    let resolve_entry = |&(segment, position): &(u16, u16)| {
        segments.get(usize::from(segment))?.get(usize::from(position)).cloned().map(decode)
    };
    layout
        .entries
        .iter()
        .map(resolve_entry)
        .collect::<Option<_>>()
        .ok_or_else(|| create_layout_error(index))
}

fn create_layout_error(index: Index) -> StoreError {
    let reason = "an entry is outside its segment";
    StoreError::corrupt_row(Table::BodyLayouts, &index.to_be_bytes(), reason)
}

fn load_layout(store: &dyn StoreReader, index: Index) -> StoreResult<Option<Layout>> {
    store.load(Table::BodyLayouts, &index.to_be_bytes())
}

fn load_segment(store: &dyn StoreReader, segment: Index) -> StoreResult<Vec<StoredTransaction>> {
    let key = segment.to_be_bytes();
    let transactions = store.load(Table::Bodies, &key)?;
    transactions.ok_or_else(|| StoreError::corrupt_row(Table::Bodies, &key, "it is missing"))
}

/// Returns, in ascending order, the segments that a body with `locations` uses.
fn select_shared_segments(locations: &[Option<Location>]) -> Vec<Index> {
    let mut repeat_counts = BTreeMap::<_, usize>::new();
    for location in locations.iter().flatten() {
        *repeat_counts.entry((location.segment, location.segment_length)).or_default() += 1;
    }
    repeat_counts.retain(|&(_, length), count| MAX_READ_AMPLIFICATION * *count >= length.into());
    repeat_counts.into_keys().map(|(segment, _)| segment).collect()
}
