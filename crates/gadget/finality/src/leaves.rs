//! The accumulator's leaves of pruned checkpoints. They stay for the evidence period, so that a returning
//! node can tell whether this history contains its own checkpoint. Rules N8 and N11.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{CommitteeRecord, Hash, Parameters, merkle};
use pawl_store::{Batch, StoreReader, StoreResult, Table};

use crate::{
    accumulator::{Accumulator, load_leaves, load_path, load_peaks, prune_path},
    retention::{MIN_RETAINED_TERMS, load_first_retained_height, load_oldest_heights},
};

const LEAF_RANGE_KEY: &[u8] = b"retention/v1/leaf_range";
/// A page has 64 KiB, and takes a few milliseconds to read or to store.
pub const MAX_PAGE_LEAVES: usize = 2048;

/// Which rows of the accumulator are stored. Each checkpoint has about 100 bytes of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeafRange {
    /// The rows of the earlier leaves are deleted. It is below `first_height` after a gap (rule N9).
    next_deleted_height: u64,
    /// Each executed checkpoint from this one on has its leaf and its path.
    pub first_height: u64,
}

impl LeafRange {
    pub fn load(store: &dyn StoreReader) -> StoreResult<Self> {
        if let Some(range) = store.load(Table::Metadata, LEAF_RANGE_KEY)? {
            return Ok(range);
        }
        // Releases up to 0.3.0 deleted each leaf with the checkpoint after it.
        Ok(Self {
            next_deleted_height: load_oldest_heights(store)?.start - 1,
            first_height: load_first_retained_height(store)?.saturating_sub(1),
        })
    }

    pub fn save(&self, batch: &mut Batch) {
        batch.put(Table::Metadata, LEAF_RANGE_KEY, self);
    }

    /// Returns the range after the installation of a snapshot of `height`.
    pub fn skip_to_snapshot(self, height: u64, keeps_history: bool) -> Self {
        let next_deleted_height = if keeps_history { self.next_deleted_height } else { height };
        Self { next_deleted_height, first_height: height }
    }

    /// Adds the deletion of up to one page of the leaves below `end_height`. Returns whether more remain.
    pub fn delete_leaves(&mut self, end_height: u64, batch: &mut Batch) -> bool {
        for height in (self.next_deleted_height..end_height).take(MAX_PAGE_LEAVES) {
            prune_path(height, batch);
            self.next_deleted_height = height + 1;
        }
        self.first_height = self.first_height.max(self.next_deleted_height);
        self.next_deleted_height < end_height
    }
}

/// Returns the oldest checkpoint that a history which ends at `height` can conflict with (rule C11).
pub fn compute_first_evidence_height(height: u64, parameters: &Parameters) -> u64 {
    height.saturating_sub(parameters.evidence_terms.saturating_mul(parameters.term_length))
}

/// Returns the oldest leaf that a node at `height` keeps. It covers the evidence period of each snapshot
/// that the node serves.
pub fn compute_first_kept_leaf(height: u64, parameters: &Parameters) -> u64 {
    let margin = MIN_RETAINED_TERMS.saturating_mul(parameters.term_length);
    compute_first_evidence_height(height.saturating_sub(margin), parameters)
}

/// The leaf at one height of a record's accumulator.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LeafProof {
    pub leaf: Hash,
    pub path: Vec<Hash>,
}

impl LeafProof {
    /// `size` must not exceed the number of executed checkpoints. `None` if the leaf is not stored.
    pub fn load(store: &dyn StoreReader, height: u64, size: u64) -> StoreResult<Option<Self>> {
        if !(LeafRange::load(store)?.first_height..size).contains(&height) {
            return Ok(None);
        }
        let leaf = load_leaves(store, height..height + 1)?[0];
        Ok(Some(Self { leaf, path: load_path(store, height, size)? }))
    }

    /// Returns whether `record` commits to `leaf` at `height`.
    pub fn is_valid(&self, height: u64, record: &CommitteeRecord) -> bool {
        merkle::fold_path(self.leaf, height, record.accumulator_size, &self.path)
            == Some(record.accumulator_root)
    }
}

/// Consecutive leaves, and the peaks of the accumulator before them.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LeafPage {
    pub first_height: u64,
    pub peaks: Vec<Hash>,
    pub leaves: Vec<Hash>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the leaves from height {0} do not lead to this node's accumulator")]
pub struct ForeignLeaves(u64);

impl LeafPage {
    /// Returns the last stored leaves of `heights`, which are executed. `None` without the last.
    pub fn load(store: &dyn StoreReader, heights: Range<u64>) -> StoreResult<Option<Self>> {
        let first_height = (heights.start)
            .max(heights.end.saturating_sub(MAX_PAGE_LEAVES as u64))
            .max(LeafRange::load(store)?.first_height);
        if first_height >= heights.end {
            return Ok(None);
        }
        let peaks = load_peaks(store, 0, first_height)?;
        let leaves = load_leaves(store, first_height..heights.end)?;
        Ok(Some(Self { first_height, peaks, leaves }))
    }

    /// Returns the rows that extend the stored leaves backward, or `None` if the page adds none.
    pub fn create_batch(
        self,
        store: &dyn StoreReader,
    ) -> StoreResult<Result<Option<Batch>, ForeignLeaves>> {
        let (range, mut batch) = (LeafRange::load(store)?, Batch::default());
        let new_count = range.first_height.saturating_sub(self.first_height);
        if new_count == 0 || new_count > self.leaves.len() as u64 {
            return Ok(Ok(None));
        }
        let error = ForeignLeaves(self.first_height);
        if self.peaks.len() != self.first_height.count_ones() as usize {
            return Ok(Err(error));
        }
        let mut accumulator = Accumulator::restore_peaks(self.first_height, self.peaks, &mut batch);
        for leaf in &self.leaves[..new_count as usize] {
            accumulator.append_leaf(*leaf, &mut batch);
        }
        if accumulator.get_peaks() != load_peaks(store, 0, range.first_height)? {
            return Ok(Err(error));
        }
        let next_deleted_height = range.next_deleted_height.min(self.first_height);
        LeafRange { next_deleted_height, first_height: self.first_height }.save(&mut batch);
        Ok(Ok(Some(batch)))
    }
}
