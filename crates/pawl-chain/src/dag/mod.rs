//! The block DAG: storage, liveness, epochs, fork choice, pivot times and the inclusion rule.

use std::{sync::Arc, time::Duration};

use pawl_certificate::{BlockId, Hash, Header};
use pawl_store::{Batch, Store, StoreResult};

use crate::{Block, Parameters, Transaction};

/// Where a stored block stands relative to the newest checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BlockStatus {
    /// Its parent chain passes through the checkpoint's pivot block, which it strictly descends from.
    Live,
    /// The checkpoint's pivot block, or in its past.
    Final,
    /// Neither. Kept only while it is in the past of a live, required or pinned block.
    Dead,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockSummary {
    pub header: Header,
    pub status: BlockStatus,
    /// Whether the block is on the pivot chain, from genesis to the tip.
    pub is_pivot: bool,
    /// The checkpoint that made it final.
    pub checkpoint_height: Option<u64>,
    pub transaction_count: u32,
}

/// Why a block was not stored.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// Invalid in every state; the sender is at fault.
    #[error("invalid block: {0}")]
    Invalid(String),
    #[error("block depends on unknown block {0}")]
    MissingDependency(Hash),
}

/// The effect of one inserted block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Insertion {
    pub status: BlockStatus,
    /// Number of blocks that left the pivot chain.
    pub reorg_depth: u64,
}

/// What a miner builds on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockTemplate {
    pub parent: BlockId,
    /// Sorted, at most `MAX_REFERENCES`, and within `max_epoch_blocks`.
    pub references: Vec<Hash>,
}

/// Checks all that can be checked of a header alone: version, reference list and work.
pub fn check_header(header: &Header, hash: &Hash, difficulty: u64) -> Result<(), BlockError> {
    todo!()
}

/// Every block whose whole past, with bodies, is present. Memory is bounded; the rest is in the store.
pub struct Dag {}

impl Dag {
    /// Resumes from `store`, or starts at the genesis block, whose hash is `chain_id`.
    /// `now` is the host's monotonic time, which restarts from an arbitrary value in each process.
    pub fn open(
        store: Arc<dyn Store>,
        chain_id: Hash,
        parameters: &Parameters,
        now: Duration,
    ) -> StoreResult<Self> {
        todo!()
    }

    /// Credits the time since the last call to the blocks on the pivot chain. Called before any
    /// other method whenever `now` has changed, so it is O(1) and does no IO.
    pub fn advance_clock(&mut self, now: Duration) {
        todo!()
    }

    /// Writes the pivot times as lower bounds, without a sync. A signer calls it every second.
    pub fn save_clock(&mut self) -> StoreResult<()> {
        todo!()
    }

    /// Stores a block, live or dead, whose parent and references are present, and updates fork
    /// choice. The caller has run [`check_header`] and verified the transactions and their root.
    /// Inserting a known block changes nothing. Writes to the store without a sync.
    pub fn insert_block(&mut self, block: &Block) -> StoreResult<Result<Insertion, BlockError>> {
        todo!()
    }

    /// Moves the checkpoint to the live block `pivot`, sets the open requirement (whose block may
    /// not have arrived yet) and updates fork choice. Adds all writes to `batch`, which the caller
    /// writes before the next call. Returns the number of blocks that left the pivot chain.
    pub fn finalize(
        &mut self,
        checkpoint_height: u64,
        pivot: &Hash,
        required_block: Option<Hash>,
        batch: &mut Batch,
    ) -> StoreResult<u64> {
        todo!()
    }

    /// Deletes dead blocks that are in the past of no live block, required block or block in
    /// `pinned`. Called about once a second, also during a pause; cheap when there are none.
    pub fn discard_dead_blocks(&mut self, pinned: &[Hash]) -> StoreResult<()> {
        todo!()
    }

    pub fn get_checkpoint(&self) -> BlockId {
        todo!()
    }

    pub fn get_tip(&self) -> BlockId {
        todo!()
    }

    /// `None` for a block that is unknown or was discarded.
    pub fn get_status(&self, hash: &Hash) -> StoreResult<Option<BlockStatus>> {
        todo!()
    }

    /// The genesis block has a header of zeros at height 0.
    pub fn get_summary(&self, hash: &Hash) -> StoreResult<Option<BlockSummary>> {
        todo!()
    }

    pub fn get_transactions(&self, hash: &Hash) -> StoreResult<Option<Vec<Transaction>>> {
        todo!()
    }

    /// Returns the pivot block at `height`, from genesis to the tip.
    pub fn get_pivot_hash(&self, height: u64) -> StoreResult<Option<Hash>> {
        todo!()
    }

    /// Returns the ancestor by parent edges at `height` (the block itself at its own height) of a
    /// live block or a pivot block. `None` for any other block and for a greater height.
    pub fn get_ancestor(&self, hash: &Hash, height: u64) -> StoreResult<Option<Hash>> {
        todo!()
    }

    /// Returns, in ledger order and ending with the block itself, the epoch of a live block or a
    /// pivot block. `None` for any other block.
    pub fn get_epoch(&self, hash: &Hash) -> StoreResult<Option<Vec<Hash>>> {
        todo!()
    }

    /// Returns, in a topological order ending with the block itself, the part of any stored block's
    /// past that is not final. `None` if the block is unknown or that part exceeds `limit` blocks.
    pub fn get_unfinalized_past(
        &self,
        hash: &Hash,
        limit: usize,
    ) -> StoreResult<Option<Vec<Hash>>> {
        todo!()
    }

    /// Returns the newest ancestor of the live block `hash`, or the block itself, that adds at most
    /// `max_epoch_blocks` blocks to the final ledger. `None` if `hash` is not live.
    pub fn limit_checkpoint(&self, hash: &Hash) -> StoreResult<Option<BlockId>> {
        todo!()
    }

    /// Returns the total time for which a live block has been on this node's pivot chain.
    pub fn get_pivot_time(&self, hash: &Hash) -> StoreResult<Option<Duration>> {
        todo!()
    }

    /// Returns the newest live pivot block whose pivot time has reached the confirmation delay.
    pub fn get_newest_eligible(&self) -> StoreResult<Option<BlockId>> {
        todo!()
    }

    /// Returns how long it takes until the next pivot block is eligible, if the pivot chain stays.
    pub fn get_time_to_next_eligible(&self) -> StoreResult<Option<Duration>> {
        todo!()
    }

    /// Returns the block that a proposal for the live block `pivot` should require, if any block is
    /// overdue. O(1) amortized when none is.
    pub fn select_required_block(&self, pivot: &Hash) -> StoreResult<Option<Hash>> {
        todo!()
    }

    /// Returns whether a proposal for `pivot` may open a requirement for the stored block `required`,
    /// with tolerance for lag.
    pub fn check_required_block(&self, pivot: &Hash, required: &Hash) -> StoreResult<bool> {
        todo!()
    }

    /// Returns whether the stored block `hash` is final or in the past of the live block `pivot`,
    /// which is within [`Self::limit_checkpoint`].
    pub fn is_covered_by(&self, hash: &Hash, pivot: &Hash) -> StoreResult<bool> {
        todo!()
    }

    /// Returns the pivot tip and references to the other live tips and the required block, oldest first.
    pub fn create_template(&self) -> StoreResult<BlockTemplate> {
        todo!()
    }

    /// Returns up to `limit` live blocks that no other block depends on, newest first.
    pub fn get_leaves(&self, limit: usize) -> Vec<Hash> {
        todo!()
    }

    /// Returns the number of stored blocks that are not final.
    pub fn count_unfinalized_blocks(&self) -> u64 {
        todo!()
    }
}
