//! The Merkle tree over all executed checkpoints, in which a leaf's index is its height. Rule F19.
//!
//! The store has the root of every complete subtree: two rows per checkpoint on average. They never
//! change, so they give the paths for every earlier size of the tree.

use std::ops::Range;

use pawl_certificate::{Certificate, Hash, compute_accumulator_leaf, merkle::hash_pair};
use pawl_store::{Batch, Store, StoreError, StoreReader, StoreResult, Table, decode_value};

const CERTIFICATES_PER_BATCH: usize = 4096;

/// Returns the key of the subtree of `2^level` leaves that precede `end_index`. New keys sort last.
fn create_key(end_index: u64, level: u32) -> [u8; 9] {
    let mut key = [level as u8; 9];
    key[..8].copy_from_slice(&end_index.to_be_bytes());
    key
}

/// Returns the roots of the largest complete subtrees that cover `start_index..end_index`, from the
/// left. `start_index` is a multiple of the first one's size.
pub fn load_peaks(
    store: &dyn StoreReader,
    mut start_index: u64,
    end_index: u64,
) -> StoreResult<Vec<Hash>> {
    let mut peaks = Vec::new();
    while start_index < end_index {
        let level = (end_index - start_index).ilog2();
        start_index += 1 << level;
        peaks.push(load_node(store, start_index, level)?);
    }
    Ok(peaks)
}

fn load_node(store: &dyn StoreReader, end_index: u64, level: u32) -> StoreResult<Hash> {
    let key = create_key(end_index, level);
    let report_missing = || StoreError::corrupt_row(Table::Accumulator, &key, "it is missing");
    store.load(Table::Accumulator, &key)?.ok_or_else(report_missing)
}

pub(crate) fn load_leaves(store: &dyn StoreReader, heights: Range<u64>) -> StoreResult<Vec<Hash>> {
    heights.map(|height| load_node(store, height + 1, 0)).collect()
}

pub fn fold_peaks(peaks: &[Hash]) -> Option<Hash> {
    peaks.iter().rev().copied().reduce(|right, left| hash_pair(&left, &right))
}

/// Returns the path of the checkpoint at `height` in the tree of the first `size` checkpoints.
/// Reads at most `2 * log2(size)` rows.
pub fn load_path(store: &dyn StoreReader, height: u64, size: u64) -> StoreResult<Vec<Hash>> {
    assert!(height < size, "height {height} is outside an accumulator of size {size}");
    let mut path = Vec::new();
    for level in 0..size.next_power_of_two().ilog2() {
        let start_index = ((height >> level) ^ 1) << level;
        let end_index = size.min(start_index + (1 << level));
        path.extend(fold_peaks(&load_peaks(store, start_index, end_index)?));
    }
    Ok(path)
}

/// Deletes the rows that only the paths of the checkpoints up to `height` need.
pub(crate) fn prune_path(height: u64, batch: &mut Batch) {
    let end_index = height + 1;
    for level in 0..end_index.trailing_zeros() {
        batch.delete(Table::Accumulator, &create_key(end_index, level));
        batch.delete(Table::Accumulator, &create_key(end_index - (1 << level), level));
    }
}

pub struct Accumulator {
    size: u64,
    /// One for each set bit of `size`.
    peaks: Vec<Hash>,
}

impl Accumulator {
    /// Returns the accumulator that ends with the executed checkpoint at `height`, which has `hash`.
    ///
    /// Builds the rows from the certificates if `store` has just been migrated, and resumes that
    /// after a crash.
    pub fn open(store: &dyn Store, height: u64, hash: &Hash) -> StoreResult<Self> {
        let size = count_stored_leaves(store, height + 1)?;
        let mut accumulator = Self { size, peaks: load_peaks(store, 0, size)? };
        while accumulator.size < height {
            let (start, mut batch) = ((accumulator.size + 1).to_be_bytes(), Batch::default());
            let limit = (height - accumulator.size).min(CERTIFICATES_PER_BATCH as u64);
            let rows = store.scan(Table::Certificates, &start, limit as usize)?;
            let last_key = (accumulator.size + limit).to_be_bytes();
            if rows.get(limit as usize - 1).is_none_or(|(key, _)| *key != last_key) {
                let reason = format!("one of the {limit} rows from this one is missing");
                return Err(StoreError::corrupt_row(Table::Certificates, &start, reason));
            }
            for (key, value) in rows {
                let child: Certificate = decode_value(Table::Certificates, &key, &value)?;
                accumulator.append_checkpoint(&child.checkpoint.parent_hash, &mut batch);
            }
            store.write(batch)?;
        }
        if accumulator.size == height {
            let mut batch = Batch::default();
            accumulator.append_checkpoint(hash, &mut batch);
            store.write(batch)?;
        }
        Ok(accumulator)
    }

    /// Writes the `peaks` of the first `size` checkpoints, which suffice for the paths of later ones.
    pub(crate) fn restore_peaks(size: u64, peaks: Vec<Hash>, batch: &mut Batch) -> Self {
        let mut end_index = 0;
        for peak in &peaks {
            let level = (size - end_index).ilog2();
            end_index += 1 << level;
            batch.put(Table::Accumulator, &create_key(end_index, level), peak);
        }
        Self { size, peaks }
    }

    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub(crate) fn get_peaks(&self) -> &[Hash] {
        &self.peaks
    }

    pub fn compute_root(&self) -> Hash {
        fold_peaks(&self.peaks).expect("an open accumulator contains checkpoint 0")
    }

    /// Adds the checkpoint whose height is the current size.
    pub fn append_checkpoint(&mut self, checkpoint_hash: &Hash, batch: &mut Batch) {
        self.append_leaf(compute_accumulator_leaf(checkpoint_hash), batch);
    }

    pub(crate) fn append_leaf(&mut self, mut node: Hash, batch: &mut Batch) {
        self.size += 1;
        batch.put(Table::Accumulator, &create_key(self.size, 0), &node);
        for level in 1..=self.size.trailing_zeros() {
            let left = self.peaks.pop().expect("each set bit of the previous size has a peak");
            node = hash_pair(&left, &node);
            batch.put(Table::Accumulator, &create_key(self.size, level), &node);
        }
        self.peaks.push(node);
    }
}

/// Returns the number of stored leaves, up to `max_count`, which is tried first.
fn count_stored_leaves(store: &dyn StoreReader, mut max_count: u64) -> StoreResult<u64> {
    let (mut min_count, mut count) = (0, max_count);
    while min_count < max_count {
        match store.get(Table::Accumulator, &create_key(count, 0))? {
            Some(_) => min_count = count,
            None => max_count = count - 1,
        }
        count = (min_count + 1).midpoint(max_count);
    }
    Ok(min_count)
}
