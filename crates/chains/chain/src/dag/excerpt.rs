//! What the latest state and the mempool read of the DAG, and a copy of it that another thread can own.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pawl_certificate::{BlockId, Hash, Parameters};
use pawl_store::{StoreError, StoreResult};

use super::{BlockSummary, Dag, recent_bodies::RECENT_BODY_BYTES};
use crate::{
    Transaction,
    ledger::{load_epoch, require_stored},
};

/// Upper bounds on an excerpt, which keeps its bodies in memory: about 80 MB, or half a second of work.
/// The first grows with the cache of bodies, since an ordinary reorg of larger blocks would exceed it.
const MAX_TRANSACTIONS: usize = 1 << 18;
const MAX_BLOCKS: usize = 512;

/// The methods are those of [`Dag`].
pub trait BlockReader {
    fn get_time(&self) -> Duration;
    fn get_tip(&self) -> BlockId;
    fn get_checkpoint(&self) -> BlockId;
    fn get_parameters(&self) -> &Parameters;
    fn get_pivot_hash(&self, height: u64) -> StoreResult<Option<Hash>>;
    fn get_epoch(&self, hash: &Hash) -> StoreResult<Option<Vec<Hash>>>;
    fn get_summary(&self, hash: &Hash) -> StoreResult<Option<BlockSummary>>;
    fn get_body(&self, hash: &Hash) -> StoreResult<Option<Arc<[Transaction]>>>;
    /// Returns whether the block `hash` is live, with a pivot time above `time`.
    fn exceeds_pivot_time(&self, hash: &Hash, time: Duration) -> StoreResult<bool>;
    /// Returns the side blocks that a new block would merge.
    fn list_mergeable_blocks(&self) -> StoreResult<Vec<Hash>>;
}

impl BlockReader for Dag {
    fn get_time(&self) -> Duration {
        self.get_time()
    }

    fn get_tip(&self) -> BlockId {
        self.get_tip()
    }

    fn get_checkpoint(&self) -> BlockId {
        self.get_checkpoint()
    }

    fn get_parameters(&self) -> &Parameters {
        self.get_parameters()
    }

    fn get_pivot_hash(&self, height: u64) -> StoreResult<Option<Hash>> {
        self.get_pivot_hash(height)
    }

    fn get_epoch(&self, hash: &Hash) -> StoreResult<Option<Vec<Hash>>> {
        self.get_epoch(hash)
    }

    fn get_summary(&self, hash: &Hash) -> StoreResult<Option<BlockSummary>> {
        self.get_summary(hash)
    }

    fn get_body(&self, hash: &Hash) -> StoreResult<Option<Arc<[Transaction]>>> {
        self.get_body(hash)
    }

    fn exceeds_pivot_time(&self, hash: &Hash, time: Duration) -> StoreResult<bool> {
        Ok(self.get_pivot_time(hash)? > Some(time))
    }

    fn list_mergeable_blocks(&self) -> StoreResult<Vec<Hash>> {
        self.list_merged_blocks(&self.create_template()?)
    }
}

#[derive(Default)]
struct CopiedBlock {
    summary: Option<BlockSummary>,
    body: Option<Arc<[Transaction]>>,
}

/// The pivot chain from one height on, and some side blocks. It answers as the DAG did at its creation, or
/// fails: what it lacks never reads as absent.
pub struct DagExcerpt {
    time: Duration,
    tip: BlockId,
    checkpoint: BlockId,
    parameters: Parameters,
    /// No live block has a greater pivot time.
    max_pivot_time: Duration,
    pivot_hashes: BTreeMap<u64, Option<Hash>>,
    epochs: BTreeMap<Hash, Vec<Hash>>,
    blocks: BTreeMap<Hash, CopiedBlock>,
    transaction_count: usize,
}

impl Dag {
    /// Copies the pivot epochs above `base_height`, and `side_blocks`. Returns `None` if they are too large.
    pub(crate) fn create_excerpt(
        &self,
        base_height: u64,
        side_blocks: impl Iterator<Item = Hash>,
        max_pivot_time: Duration,
    ) -> StoreResult<Option<DagExcerpt>> {
        let mut excerpt = DagExcerpt {
            time: self.now,
            tip: self.state.tip,
            checkpoint: self.state.checkpoint,
            parameters: self.parameters,
            max_pivot_time,
            pivot_hashes: BTreeMap::from([(base_height, self.get_pivot_hash(base_height)?)]),
            epochs: BTreeMap::new(),
            blocks: BTreeMap::new(),
            transaction_count: 0,
        };
        for height in base_height + 1..=excerpt.tip.height {
            let hash = require_stored(self.get_pivot_hash(height)?, "pivot block", height)?;
            let epoch = load_epoch(self, &hash)?;
            if !excerpt.add_summaries(self, epoch.iter().copied())? {
                return Ok(None);
            }
            excerpt.pivot_hashes.insert(height, Some(hash));
            excerpt.epochs.insert(hash, epoch);
        }
        if !excerpt.add_summaries(self, side_blocks)? {
            return Ok(None);
        }
        for (hash, block) in &mut excerpt.blocks {
            block.body = self.get_body(hash)?;
        }
        Ok(Some(excerpt))
    }
}

impl DagExcerpt {
    /// Returns whether the excerpt is still within its limits.
    fn add_summaries(
        &mut self,
        dag: &Dag,
        hashes: impl Iterator<Item = Hash>,
    ) -> StoreResult<bool> {
        let max_count =
            MAX_TRANSACTIONS * (dag.bodies.get_cache_limit() / RECENT_BODY_BYTES).max(1);
        for hash in hashes {
            let summary = dag.get_summary(&hash)?;
            self.transaction_count +=
                summary.as_ref().map_or(0, |it| it.transaction_count as usize);
            self.blocks.insert(hash, CopiedBlock { summary, body: None });
            if self.transaction_count > max_count || self.blocks.len() > MAX_BLOCKS {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A block counts once for each of its roles: undone, executed, or merged by a new block.
    pub fn count_transactions(&self) -> usize {
        self.transaction_count
    }
}

fn create_error(subject: impl std::fmt::Display) -> StoreError {
    StoreError::corrupt("an excerpt of the block DAG", format!("it lacks {subject}"))
}

fn get_copy<'a, K: Ord + std::fmt::Display, V>(
    copies: &'a BTreeMap<K, V>,
    key: &K,
) -> StoreResult<&'a V> {
    copies.get(key).ok_or_else(|| create_error(format_args!("block {key}")))
}

impl BlockReader for DagExcerpt {
    fn get_time(&self) -> Duration {
        self.time
    }

    fn get_tip(&self) -> BlockId {
        self.tip
    }

    fn get_checkpoint(&self) -> BlockId {
        self.checkpoint
    }

    fn get_parameters(&self) -> &Parameters {
        &self.parameters
    }

    fn get_pivot_hash(&self, height: u64) -> StoreResult<Option<Hash>> {
        if height > self.tip.height {
            Ok(None)
        } else {
            get_copy(&self.pivot_hashes, &height).copied()
        }
    }

    fn get_epoch(&self, hash: &Hash) -> StoreResult<Option<Vec<Hash>>> {
        get_copy(&self.epochs, hash).cloned().map(Some)
    }

    fn get_summary(&self, hash: &Hash) -> StoreResult<Option<BlockSummary>> {
        Ok(get_copy(&self.blocks, hash)?.summary.clone())
    }

    fn get_body(&self, hash: &Hash) -> StoreResult<Option<Arc<[Transaction]>>> {
        Ok(get_copy(&self.blocks, hash)?.body.clone())
    }

    fn exceeds_pivot_time(&self, _: &Hash, time: Duration) -> StoreResult<bool> {
        if time < self.max_pivot_time { Err(create_error("pivot times")) } else { Ok(false) }
    }

    fn list_mergeable_blocks(&self) -> StoreResult<Vec<Hash>> {
        Err(create_error("the unmerged blocks"))
    }
}
