//! The block DAG: tables, liveness, epochs, fork choice and pivot times.

mod ancestry;
mod archive;
mod arrivals;
mod bodies;
mod cache;
mod checkpoint_limit;
mod discard;
mod excerpt;
mod fork_choice;
mod past_set;
mod pivot_time;
mod reader;
mod recent_bodies;
mod record;
mod retention;
mod side_weights;
mod tables;
mod template;
#[cfg(test)]
mod tests;
mod window;

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    time::Duration,
};

use pawl_certificate::{BlockId, FORMAT_VERSION, Hash, Header, MAX_REFERENCES};
use pawl_finality::inclusion::ChildBlock;
use pawl_store::{Batch, Store, StoreError, StoreResult};

pub use self::arrivals::BlockRates;
pub use self::excerpt::{BlockReader, DagExcerpt};
use self::{
    ancestry::PastQuery,
    arrivals::{Arrival, Arrivals},
    bodies::BodyStore,
    cache::CachedTable,
    checkpoint_limit::{BodyFingerprints, DistinctCounter},
    discard::DiscardProgress,
    record::{Clock, Index, MAX_MERGERS, Record, State},
    retention::Retention,
    side_weights::SideWeights,
    tables::Limits,
    window::Reach,
};
pub use self::{
    archive::{archive_epochs, discard_archived_epochs},
    reader::{DagReader, StoredBlock},
    window::{is_window_complete, restore_window},
};
use crate::{Block, Parameters, Transaction, has_valid_work, transaction_map::TransactionLookup};

/// Where a stored block stands relative to the newest checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum BlockStatus {
    /// Its parent chain passes through the checkpoint's pivot block, which it strictly descends from.
    Live,
    /// The checkpoint's pivot block, or in its past.
    Final,
    /// Neither, or its epoch or that of an ancestor exceeds `max_epoch_blocks` or `reference_depth`.
    /// Kept only while it is in the past of a live or pinned block.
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
    #[error("whether the block is live depends on a later checkpoint")]
    Undecided,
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
    // Rule W1.
    let reference_count = header.references.len();
    let reason = if header.version != FORMAT_VERSION {
        format!("version is {}, expected {FORMAT_VERSION}", header.version)
    } else if header.height == 0 {
        "height is 0, expected at least 1".to_owned()
    } else if reference_count > MAX_REFERENCES {
        format!("references has {reference_count} elements, expected at most {MAX_REFERENCES}")
    } else if !header.references.is_sorted_by(|left, right| left < right) {
        "references is not in strictly ascending order".to_owned()
    } else if header.references.contains(&header.parent_hash) {
        format!("references contains parent_hash {}", header.parent_hash)
    } else if !has_valid_work(hash, difficulty) {
        format!("hash {hash} does not meet difficulty {difficulty}")
    } else {
        return Ok(());
    };
    Err(BlockError::Invalid(reason))
}

/// Every block whose whole past, with bodies, is present. Memory is bounded; the rest is in the store.
pub struct Dag {
    store: Arc<dyn Store>,
    parameters: Parameters,
    min_confirmation_count: u32,
    limits: Limits,
    state: State,
    retention: Retention,
    records: CachedTable<Index, Record>,
    indices: CachedTable<Hash, Index>,
    /// Height to block, from genesis to the tip.
    pivot_chain: CachedTable<u64, Index>,
    side_weights: SideWeights,
    bodies: BodyStore,
    arrivals: Arrivals,
    /// Changes to the tables that have no cache.
    pending: Batch,
    /// The host time that corresponds to `state.clock`.
    now: Duration,
    /// The pivot blocks from this height on joined the pivot chain after `now` was read.
    first_untimed_height: Option<u64>,
    /// The blocks from this index on arrived after `now` was read.
    first_untimed_index: Option<Index>,
    next_deep_reorg: Clock,
    discard: DiscardProgress,
    fingerprints: BodyFingerprints,
    distinct_counter: RefCell<DistinctCounter>,
    /// No unmerged block has a lower index. A scan from here skips the rows that were deleted before.
    min_unmerged_index: Cell<Index>,
    live_arrival_count: u64,
}

impl Dag {
    /// Resumes from `store`, or starts at the genesis block, whose hash is `chain_id`.
    /// `now` is the host's monotonic time, which restarts from an arbitrary value in each process.
    pub fn open(
        store: Arc<dyn Store>,
        chain_id: Hash,
        parameters: &Parameters,
        now: Duration,
    ) -> StoreResult<Self> {
        Self::open_with_limits(store, chain_id, parameters, now, Limits::default())
    }

    /// Sets the parameters of the next checkpoint. Those that validate blocks never change.
    pub fn set_parameters(&mut self, parameters: &Parameters) {
        self.parameters = *parameters;
        self.activate_window();
    }

    /// Returns the number of blocks that were live on arrival since [`Self::open`]. Dead blocks are no
    /// evidence (rule I3), because a small miner can collect any number of them.
    pub fn count_live_arrivals(&self) -> u64 {
        self.live_arrival_count
    }

    pub fn get_parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Stores a block, live or dead, whose parent and references are present, and updates fork
    /// choice. The caller has run [`check_header`] and verified the transactions and their root.
    /// Inserting a known block changes nothing. Writes to the store without a sync.
    pub fn insert_block(&mut self, block: &Block) -> StoreResult<Result<Insertion, BlockError>> {
        let header = &block.header;
        let hash = header.compute_hash();
        if let Some(status) = self.get_status(&hash)? {
            return Ok(Ok(Insertion { status, reorg_depth: 0 }));
        }
        // Rule W3.
        let mut dependencies = Vec::with_capacity(1 + header.references.len());
        for dependency in header.iter_dependencies() {
            match self.indices.get(*dependency)? {
                Some(index) => dependencies.push(*index),
                None => return Ok(Err(BlockError::MissingDependency(*dependency))),
            }
        }
        let parent = self.get_record(dependencies[0])?;
        let expected_height = parent.header.height + 1;
        if header.height != expected_height {
            let reason = format!("height is {}, expected {expected_height}", header.height);
            return Ok(Err(BlockError::Invalid(reason)));
        }

        let index = self.state.next_index;
        let mut record = Record {
            transaction_count: block.transactions.len() as u32,
            parent: parent.index,
            references: dependencies[1..].to_vec(),
            jump: self.compute_jump(&parent)?,
            ..Record::new(index, hash, header.clone(), self.state.clock)
        };
        if parent.hash == self.state.checkpoint.hash || self.is_live(&parent)? {
            record.epoch = match self.compute_epoch(parent, &record.references)? {
                None => None,
                Some((epoch, oldest_height)) => {
                    match self.check_reach(header.height, oldest_height) {
                        Reach::Allowed => Some(epoch),
                        Reach::Stale => None,
                        Reach::Undecided => return Ok(Err(BlockError::Undecided)),
                    }
                }
            };
        }
        let is_live = record.epoch.is_some();
        self.link_record(record)?;
        self.bodies.insert_body(self.now, index, &block.transactions, &mut self.pending)?;
        self.fingerprints.insert_body(index, &block.transactions, self.bodies.get_cache_limit());
        let insertion = if is_live {
            self.live_arrival_count += 1;
            let reorg_depth = self.add_live_block(index)?;
            let (miner_tag, tip_height) = (header.miner_tag, self.state.tip.height);
            let (time, is_empty) = (self.now, block.transactions.is_empty());
            self.arrivals.record_arrival(Arrival { index, time, miner_tag, is_empty, tip_height });
            Insertion { status: BlockStatus::Live, reorg_depth }
        } else {
            self.set_unmerged(index, true);
            self.discard.is_clean = false;
            Insertion { status: BlockStatus::Dead, reorg_depth: 0 }
        };
        self.write_changes()?;
        Ok(Ok(insertion))
    }

    /// Adds the new block `record` to the tables and to the records that it depends on.
    fn link_record(&mut self, mut record: Record) -> StoreResult<()> {
        for dependency in record.iter_dependencies() {
            if !self.get_record(dependency)?.is_final() {
                self.get_record_mut(dependency)?.dependent_count += 1;
            }
        }
        if let Some(epoch) = &record.epoch {
            for &member in epoch {
                if self.get_record(member)?.mergers.len() < MAX_MERGERS {
                    self.get_record_mut(member)?.mergers.push(record.get_link());
                }
            }
            record.next_sibling =
                self.get_record_mut(record.parent)?.first_child.replace(record.index);
        }
        self.first_untimed_index.get_or_insert(record.index);
        self.state.next_index += 1;
        self.state.unfinalized_count += 1;
        self.indices.put(record.hash, record.index);
        self.records.put(record.index, record);
        Ok(())
    }

    /// Moves the checkpoint to `pivot`, which is live or the checkpoint, sets the open requirement (whose block may
    /// not have arrived yet) and updates fork choice. Adds all writes to `batch`, which the caller
    /// writes before the next call. Returns the number of blocks that left the pivot chain.
    pub fn finalize(
        &mut self,
        checkpoint_height: u64,
        pivot: &Hash,
        required_block: Option<Hash>,
        batch: &mut Batch,
    ) -> StoreResult<u64> {
        // Rule W8.
        let Some(pivot) = self.find_extendable_record(pivot)? else {
            let message =
                format!("pivot {pivot} of checkpoint {checkpoint_height} is not a live block");
            return Err(StoreError::corrupt("the block DAG", message));
        };
        let checkpoint = pivot.get_id();
        // Fork choice can write batches of its own, so it precedes every change that is final.
        let reorg_depth = self.choose_fork(pivot, required_block)?;
        let heights = self.state.checkpoint.height + 1..=checkpoint.height;
        for height in heights.clone() {
            for index in self.get_pivot_record(height)?.iter_epoch() {
                self.get_record_mut(index)?.checkpoint_height = Some(checkpoint_height);
                self.state.unfinalized_count -= 1;
                self.fingerprints.remove_body(index);
            }
            self.advance_window(height)?;
        }
        for height in heights {
            if self.side_weights.get(height - 1)? > 0 {
                self.discard.is_clean = false;
            }
        }
        self.side_weights.prune(checkpoint.height);
        self.bodies.record_checkpoint();
        self.state.checkpoint = checkpoint;
        self.distinct_counter.take();
        self.state.required_block = required_block;
        self.flush_changes(batch);
        Ok(reorg_depth)
    }

    pub fn get_checkpoint(&self) -> BlockId {
        self.state.checkpoint
    }

    pub fn get_tip(&self) -> BlockId {
        self.state.tip
    }

    /// `None` for a block that is unknown or was discarded.
    pub fn get_status(&self, hash: &Hash) -> StoreResult<Option<BlockStatus>> {
        self.find_record(hash)?.map(|block| self.compute_status(&block)).transpose()
    }

    /// Returns the position of a block in the insertion order, in which its past precedes it.
    pub fn get_arrival_index(&self, hash: &Hash) -> StoreResult<Option<u64>> {
        Ok(self.indices.get(*hash)?.as_deref().copied())
    }

    /// Returns the arrival index of the next block that is stored. No index is used twice.
    pub fn get_next_arrival_index(&self) -> u64 {
        self.state.next_index
    }

    /// The genesis block has a header of zeros at height 0.
    pub fn get_summary(&self, hash: &Hash) -> StoreResult<Option<BlockSummary>> {
        let Some(block) = self.find_record(hash)? else { return Ok(None) };
        Ok(Some(BlockSummary {
            header: block.header.clone(),
            status: self.compute_status(&block)?,
            is_pivot: block.is_pivot(),
            checkpoint_height: block.checkpoint_height,
            transaction_count: block.transaction_count,
        }))
    }

    /// Returns a copy of [`Self::get_body`].
    pub fn get_transactions(&self, hash: &Hash) -> StoreResult<Option<Vec<Transaction>>> {
        Ok(self.get_body(hash)?.map(|body| body.to_vec()))
    }

    /// Returns a block's transactions. Those of a recent block cost no read and no decoding.
    pub fn get_body(&self, hash: &Hash) -> StoreResult<Option<Arc<[Transaction]>>> {
        match self.find_record(hash)? {
            None => Ok(None),
            Some(block) if !self.retention.has_body(&block) => Ok(None),
            Some(block) if block.transaction_count == 0 => Ok(Some(Arc::default())),
            Some(block) => self.bodies.load_body(block.index, block.transaction_count).map(Some),
        }
    }

    /// Returns the transactions of the recent blocks.
    pub(crate) fn get_recent_transactions(&self) -> &impl TransactionLookup {
        self.bodies.get_recent_transactions()
    }

    /// Returns the rates of the newest live blocks, or after a start those of the parameters.
    pub fn estimate_block_rates(&self) -> BlockRates {
        self.arrivals.estimate_rates(self.now).unwrap_or_else(|| BlockRates {
            blocks_per_second: self.parameters.get_block_interval().as_secs_f64().recip(),
            ..BlockRates::default()
        })
    }

    /// Returns the part of 0 to 1 that belongs to `miner_tag`, by its share of the newest live blocks.
    pub(crate) fn compute_miner_share(&self, miner_tag: u32) -> std::ops::Range<f64> {
        self.arrivals.compute_share(miner_tag)
    }

    /// Returns the newest reading of the host's clock.
    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// Returns the pivot block at `height`, from the oldest stored one to the tip.
    pub fn get_pivot_hash(&self, height: u64) -> StoreResult<Option<Hash>> {
        if !(self.retention.first_record_height..=self.state.tip.height).contains(&height) {
            return Ok(None);
        }
        Ok(Some(self.get_pivot_record(height)?.hash))
    }

    /// Returns the ancestor by parent edges at `height` (the block itself at its own height) of a
    /// live block or a pivot block. `None` for any other block, and for a greater or pruned height.
    pub fn get_ancestor(&self, hash: &Hash, height: u64) -> StoreResult<Option<Hash>> {
        let block = self.find_chain_record(hash)?.filter(|block| {
            (self.retention.first_record_height..=block.header.height).contains(&height)
        });
        block.map(|block| Ok(self.find_ancestor(block, height)?.hash)).transpose()
    }

    /// Returns, in ledger order and ending with the block itself, the epoch of a live block or a
    /// pivot block. `None` for any other block.
    pub fn get_epoch(&self, hash: &Hash) -> StoreResult<Option<Vec<Hash>>> {
        self.find_chain_record(hash)?
            .map(|block| self.collect_hashes(block.iter_epoch()))
            .transpose()
    }

    /// Returns whether the stored block `hash` is final or in the past of the live block `pivot`,
    /// which is within [`Self::limit_checkpoint`].
    pub fn is_covered_by(&self, hash: &Hash, pivot: &Hash) -> StoreResult<bool> {
        let Some(block) = self.find_record(hash)? else { return Ok(false) };
        match self.find_live_record(pivot)? {
            Some(pivot) => PastQuery::new(self, pivot)?.contains(&block),
            None => Ok(block.is_final()),
        }
    }

    /// Returns up to `limit` children of a live block or the checkpoint, newest first.
    pub fn list_children(&self, parent: &Hash, limit: usize) -> StoreResult<Vec<ChildBlock>> {
        let mut next = self.find_record(parent)?.and_then(|parent| parent.first_child);
        let mut children = Vec::new();
        while let Some(index) = next.filter(|_| children.len() < limit) {
            let child = self.get_record(index)?;
            children.push(ChildBlock {
                hash: child.hash,
                age: Duration::from_nanos(self.state.clock.saturating_sub(child.first_seen)),
                pivot_time: Duration::from_nanos(self.compute_pivot_time(&child)),
            });
            next = child.next_sibling;
        }
        Ok(children)
    }

    /// Returns the numbers of blocks and of transactions in the epoch of a live block.
    pub(crate) fn measure_epoch(&self, hash: &Hash) -> StoreResult<(usize, usize)> {
        let (mut block_count, mut transaction_count) = (0, 0);
        for index in self.find_record(hash)?.iter().flat_map(|block| block.iter_epoch()) {
            block_count += 1;
            transaction_count += self.get_record(index)?.transaction_count as usize;
        }
        Ok((block_count, transaction_count))
    }

    /// Returns the number of stored blocks that are not final.
    pub fn count_unfinalized_blocks(&self) -> u64 {
        self.state.unfinalized_count
    }

    fn get_max_epoch_blocks(&self) -> usize {
        self.parameters.max_epoch_blocks as usize
    }
}
