//! Reads and writes of the DAG's tables.

use std::{mem, sync::Arc, time::Duration};

use pawl_certificate::Hash;
use pawl_store::{Batch, Store, StoreError, StoreResult, Table};

use super::{
    Dag,
    bodies::BodyStore,
    cache::CachedTable,
    discard::DiscardProgress,
    record::{Index, Record, STATE_VERSION, State},
    retention::Retention,
    side_weights::SideWeights,
};
use crate::Parameters;

pub(super) const STATE_KEY: &[u8] = b"dag/state";

/// Resource limits, which differ from the defaults in unit tests only.
#[derive(Clone, Copy)]
pub struct Limits {
    pub record_cache_bytes: usize,
    /// A long operation writes a batch whenever it has changed this many records.
    pub dirty_record_count: usize,
    /// A reorg between subtrees of more blocks than this is rate limited.
    pub immediate_reorg_blocks: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self { record_cache_bytes: 3 << 19, dirty_record_count: 1024, immediate_reorg_blocks: 4096 }
    }
}

pub(super) fn create_missing_error(name: &str, key: u64) -> StoreError {
    StoreError::corrupt("the block DAG", format!("{name} {key} is missing"))
}

impl Dag {
    pub(super) fn open_with_limits(
        store: Arc<dyn Store>,
        chain_id: Hash,
        parameters: &Parameters,
        now: Duration,
        limits: Limits,
    ) -> StoreResult<Self> {
        let stored_state = store.load::<State>(Table::Metadata, STATE_KEY)?;
        let is_new = stored_state.is_none();
        let state = stored_state.unwrap_or_else(|| State::create_genesis(chain_id));
        if state.version != STATE_VERSION {
            return Err(StoreError::mismatch(
                "the version of the block DAG",
                state.version,
                STATE_VERSION,
            ));
        }
        let cache_bytes = limits.record_cache_bytes;
        let mut dag = Self {
            records: CachedTable::new(store.clone(), Table::Blocks, cache_bytes),
            indices: CachedTable::new(store.clone(), Table::BlockIndex, cache_bytes / 8),
            pivot_chain: CachedTable::new(store.clone(), Table::Pivot, cache_bytes / 8),
            side_weights: SideWeights::open(
                store.clone(),
                state.checkpoint.height,
                state.tip.height,
            )?,
            bodies: BodyStore::new(store.clone()),
            arrivals: Default::default(),
            pending: Batch::default(),
            retention: Retention::load(&*store)?,
            store,
            parameters: *parameters,
            min_confirmation_count: 1,
            limits,
            state,
            now,
            first_untimed_height: None,
            first_untimed_index: None,
            next_deep_reorg: 0,
            fingerprints: Default::default(),
            distinct_counter: Default::default(),
            discard: DiscardProgress::default(),
            min_unmerged_index: 0.into(),
            live_arrival_count: 0,
        };
        if is_new {
            dag.records.put(0, Record::create_genesis(chain_id));
            dag.indices.put(chain_id, 0);
            dag.pivot_chain.put(0, 0);
            dag.write_changes()?;
        }
        dag.activate_window();
        if let Some(genesis_hash) = dag.get_pivot_hash(0)?.filter(|hash| *hash != chain_id) {
            return Err(StoreError::mismatch(
                "the chain id of the block DAG",
                genesis_hash,
                chain_id,
            ));
        }
        if dag.state.is_fork_choice_stale {
            dag.refresh_fork_choice()?;
            dag.write_changes()?;
        }
        Ok(dag)
    }

    pub(super) fn get_record(&self, index: Index) -> StoreResult<Arc<Record>> {
        self.records.get(index)?.ok_or_else(|| create_missing_error("record", index))
    }

    /// Returns the record that a stored block names, unless it was final and has been pruned.
    pub(super) fn find_dependency(&self, index: Index) -> StoreResult<Option<Arc<Record>>> {
        match self.retention.first_body_height {
            0 => self.get_record(index).map(Some),
            _ => self.records.get(index),
        }
    }

    pub(super) fn get_record_mut(&mut self, index: Index) -> StoreResult<&mut Record> {
        self.records.get_mut(index)?.ok_or_else(|| create_missing_error("record", index))
    }

    pub(super) fn find_record(&self, hash: &Hash) -> StoreResult<Option<Arc<Record>>> {
        self.indices.get(*hash)?.map(|index| self.get_record(*index)).transpose()
    }

    /// Returns the pivot block at `height`, which is at most the height of the tip.
    pub(super) fn get_pivot_record(&self, height: u64) -> StoreResult<Arc<Record>> {
        let index = self.pivot_chain.get(height)?;
        self.get_record(*index.ok_or_else(|| create_missing_error("pivot height", height))?)
    }

    pub(super) fn collect_hashes(
        &self,
        indices: impl IntoIterator<Item = Index>,
    ) -> StoreResult<Vec<Hash>> {
        indices.into_iter().map(|index| Ok(self.get_record(index)?.hash)).collect()
    }

    /// Returns the first `limit` blocks from `start` on that are not in the past of the tip.
    /// Reads the store, so all changes must have been written.
    pub(super) fn scan_unmerged(&self, start: Index, limit: usize) -> StoreResult<Vec<Index>> {
        let start = start.max(self.min_unmerged_index.get());
        let entries = self.store.scan(Table::UnmergedBlocks, &start.to_be_bytes(), limit)?;
        let decode_key = |key: Vec<u8>| {
            let bytes = key.try_into().map_err(|key: Vec<u8>| {
                StoreError::corrupt_row(Table::UnmergedBlocks, &key, "the key is not an index")
            });
            bytes.map(Index::from_be_bytes)
        };
        let indexes: Vec<_> =
            entries.into_iter().map(|(key, _)| decode_key(key)).collect::<StoreResult<_>>()?;
        if start == self.min_unmerged_index.get() && limit > 0 {
            self.min_unmerged_index.set(indexes.first().copied().unwrap_or(self.state.next_index));
        }
        Ok(indexes)
    }

    pub(super) fn set_unmerged(&mut self, index: Index, is_unmerged: bool) {
        if is_unmerged {
            self.min_unmerged_index.update(|minimum| minimum.min(index));
            self.pending.put(Table::UnmergedBlocks, &index.to_be_bytes(), &());
        } else {
            self.pending.delete(Table::UnmergedBlocks, &index.to_be_bytes());
        }
    }

    /// Moves all changes to `batch`.
    pub(super) fn flush_changes(&mut self, batch: &mut Batch) {
        batch.writes.append(&mut mem::take(&mut self.pending).writes);
        self.records.flush(batch);
        self.indices.flush(batch);
        self.pivot_chain.flush(batch);
        self.side_weights.flush(batch);
        batch.put(Table::Metadata, STATE_KEY, &self.state);
    }

    pub(super) fn write_changes(&mut self) -> StoreResult<()> {
        let mut batch = Batch::default();
        self.flush_changes(&mut batch);
        self.store.write(batch)
    }

    /// Bounds the memory of a fork choice update by writing its intermediate state, marked so that
    /// `open` completes the update after a crash.
    pub(super) fn spill_changes(&mut self) -> StoreResult<()> {
        if self.records.count_dirty_entries() < self.limits.dirty_record_count {
            return Ok(());
        }
        let was_stale = mem::replace(&mut self.state.is_fork_choice_stale, true);
        self.write_changes()?;
        self.state.is_fork_choice_stale = was_stale;
        Ok(())
    }
}
