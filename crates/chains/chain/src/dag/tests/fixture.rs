//! A DAG on a store that records its batches, with shorthands for building trees.

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use pawl_certificate::{FORMAT_VERSION, Hash, Header};
use pawl_store::{Batch, Entry, MemoryStore, Snapshot, Store, StoreReader, StoreResult, Table};

use crate::{
    Block, Parameters,
    dag::{BlockStatus, Dag, Insertion, tables::Limits},
};

pub const GENESIS: Hash = Hash([7; 32]);

#[derive(Default)]
pub struct RecordingStore {
    tables: MemoryStore,
    batches: Mutex<Vec<Batch>>,
    read_count: AtomicUsize,
}

impl RecordingStore {
    pub fn count_batches(&self) -> usize {
        self.batches.lock().unwrap().len()
    }

    /// Returns the number of entries read and written so far.
    pub fn count_operations(&self) -> usize {
        let batches = self.batches.lock().unwrap();
        let write_count: usize = batches.iter().map(|batch| batch.writes.len()).sum();
        write_count + self.read_count.load(Ordering::Relaxed)
    }

    pub fn count_entries(&self, table: Table) -> usize {
        self.tables.scan(table, &[], usize::MAX).unwrap().len()
    }

    /// Returns the store after a crash that only the first `batch_count` batches survive.
    pub fn copy_prefix(&self, batch_count: usize) -> Self {
        let copy = Self::default();
        for batch in &self.batches.lock().unwrap()[..batch_count] {
            copy.write(batch.clone()).unwrap();
        }
        copy
    }
}

impl StoreReader for RecordingStore {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.read_count.fetch_add(1, Ordering::Relaxed);
        self.tables.get(table, key)
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        let entries = self.tables.scan(table, start, limit)?;
        self.read_count.fetch_add(1 + entries.len(), Ordering::Relaxed);
        Ok(entries)
    }
}

impl Store for RecordingStore {
    fn write(&self, batch: Batch) -> StoreResult<()> {
        self.batches.lock().unwrap().push(batch.clone());
        self.tables.write(batch)
    }

    fn sync(&self) -> StoreResult<()> {
        Ok(())
    }

    fn create_snapshot(&self) -> Snapshot {
        self.tables.create_snapshot()
    }
}

pub struct Fixture {
    pub dag: Dag,
    pub store: Arc<RecordingStore>,
    pub checkpoint_height: u64,
    now: Duration,
    nonce: u64,
}

impl Default for Fixture {
    fn default() -> Self {
        Self::new(&Parameters::default(), Limits::default())
    }
}

impl Fixture {
    pub fn new(parameters: &Parameters, limits: Limits) -> Self {
        let store = Arc::new(RecordingStore::default());
        let now = Duration::ZERO;
        let dag = Dag::open_with_limits(store.clone(), GENESIS, parameters, now, limits).unwrap();
        Self { dag, store, checkpoint_height: 0, now, nonce: 0 }
    }

    pub fn with_max_epoch_blocks(max_epoch_blocks: u32) -> Self {
        Self::new(&Parameters { max_epoch_blocks, ..Parameters::default() }, Limits::default())
    }

    /// Reopens the DAG from the first `batch_count` batches, with an unrelated host time.
    pub fn restart(&mut self, batch_count: usize) {
        self.store = Arc::new(self.store.copy_prefix(batch_count));
        self.now = Duration::from_secs(self.nonce % 3 * 1000);
        let Dag { parameters, limits, .. } = &self.dag;
        self.dag =
            Dag::open_with_limits(self.store.clone(), GENESIS, parameters, self.now, *limits)
                .unwrap();
    }

    pub fn advance_seconds(&mut self, seconds: u64) {
        self.dag.advance_clock(self.now).unwrap();
        self.end_turn_after(seconds);
    }

    /// Takes the first clock reading since the last changes, `seconds` after the one before them.
    pub fn end_turn_after(&mut self, seconds: u64) {
        self.now += Duration::from_secs(seconds);
        self.dag.advance_clock(self.now).unwrap();
    }

    pub fn create_block(&mut self, parent: Hash, references: &[Hash]) -> Block {
        let mut references = references.to_vec();
        references.retain(|reference| *reference != parent);
        references.sort();
        references.dedup();
        self.nonce += 1;
        let header = Header {
            version: FORMAT_VERSION,
            parent_hash: parent,
            height: self.dag.get_summary(&parent).unwrap().unwrap().header.height + 1,
            references,
            transactions_root: Hash::ZERO,
            miner_tag: 0,
            timestamp_ms: 0,
            nonce: self.nonce,
        };
        Block { header, transactions: Vec::new() }
    }

    pub fn insert_block(&mut self, block: &Block) -> Insertion {
        self.dag.insert_block(block).unwrap().unwrap()
    }

    pub fn add_block(&mut self, parent: Hash, references: &[Hash]) -> Hash {
        let block = self.create_block(parent, references);
        self.insert_block(&block);
        block.header.compute_hash()
    }

    pub fn add_chain(&mut self, mut parent: Hash, length: usize) -> Vec<Hash> {
        let add_next = |_| {
            parent = self.add_block(parent, &[]);
            parent
        };
        (0..length).map(add_next).collect()
    }

    pub fn add_children(&mut self, parent: Hash, count: usize) -> Vec<Hash> {
        (0..count).map(|_| self.add_block(parent, &[])).collect()
    }

    /// Mines the template, and asserts that the block becomes the tip.
    pub fn mine_template(&mut self) -> Hash {
        let template = self.dag.create_template().unwrap();
        let hash = self.add_block(template.parent.hash, &template.references);
        assert_eq!(self.dag.get_tip().hash, hash);
        hash
    }

    pub fn finalize(&mut self, pivot: Hash, required_block: Option<Hash>) -> u64 {
        self.checkpoint_height += 1;
        let mut batch = Batch::default();
        let height = self.checkpoint_height;
        let reorg_depth = self.dag.finalize(height, &pivot, required_block, &mut batch).unwrap();
        self.store.write(batch).unwrap();
        reorg_depth
    }

    pub fn get_status(&self, hash: Hash) -> Option<BlockStatus> {
        self.dag.get_status(&hash).unwrap()
    }

    pub fn is_pivot(&self, hash: Hash) -> bool {
        self.dag.get_summary(&hash).unwrap().unwrap().is_pivot
    }

    /// Returns the number of store entries that `action` reads and writes.
    pub fn count_operations(&mut self, action: impl FnOnce(&mut Self)) -> usize {
        let before = self.store.count_operations();
        action(self);
        self.store.count_operations() - before
    }
}
