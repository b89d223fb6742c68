//! Freezes the final state at each handoff, and has its root ready for certification. Rules M1 to M5.

mod hasher;

use std::{mem, sync::Arc, task::Poll};

use borsh::{BorshDeserialize, BorshSerialize};
use hasher::{FrozenState, UndoRow};
pub(crate) use hasher::{StateHasher, compute_chunk_hash, compute_manifest_root};
use pawl_certificate::{
    Announcement, Checkpoint, Hash, ProtocolVersion, StakeTable, StateRoot, hash_value,
};
use pawl_finality::election::{Election, HeightContext};
use pawl_store::{Batch, Snapshot, Store, StoreError, StoreResult, Table};
use tracing::debug;

use crate::{
    ChainBackend,
    snapshot::{Archive, ArchivedSnapshot, Manifest},
};

const FREEZE_KEY: &[u8] = b"state_root/v1/freeze";
/// Followed by the height of the checkpoint whose changes the value undoes.
const UNDO_KEY_PREFIX: &[u8] = b"state_root/v1/undo/";
/// Execution waits for the root beyond this. A restart loads the rows: at most about 300 MB.
const MAX_UNDO_ROW_COUNT: usize = 1 << 21;

/// What is stored about the newest handoff.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Freeze {
    height: u64,
    election_hash: Hash,
    root: Option<Hash>,
}

struct Computation {
    state: Arc<FrozenState>,
    /// `None` while a job has it.
    hasher: Option<StateHasher>,
    undo_heights: Vec<u64>,
    undo_row_count: usize,
}

pub(crate) struct StateRootTracker {
    store: Arc<dyn Store>,
    tables: &'static [Table],
    /// `None` if this node computes no root in the current term.
    freeze: Option<Freeze>,
    computation: Option<Computation>,
    has_snapshots: bool,
    pub archive: Archive,
}

fn create_undo_key(height: u64) -> Vec<u8> {
    [UNDO_KEY_PREFIX, &height.to_be_bytes()].concat()
}

/// Rule M1. Returns the height of the state whose root the next checkpoint states, if any.
pub fn get_due_state_height(context: &HeightContext) -> Option<u64> {
    let record = context.committee.get_record();
    let handoff_height = record.first_height - 1;
    let is_due = context.parent.height == handoff_height + context.parameters.term_length / 2;
    (is_due && ProtocolVersion(record.version).has_state_roots() && record.term > 0)
        .then_some(handoff_height)
}

/// Rule M2.
pub(crate) fn compute_election_hash(
    handoff_hash: Hash,
    stake_table: &StakeTable,
    pending_announcement: Option<Announcement>,
) -> Hash {
    hash_value(
        "pawl/election-state",
        &(handoff_hash, stake_table.compute_hash(), pending_announcement),
    )
}

/// Records that the root of the installed `manifest` needs no computation.
pub(crate) fn write_restored_root(manifest: &Manifest, batch: &mut Batch) {
    let (height, election_hash) = (manifest.get_height(), manifest.compute_election_hash());
    let root = Some(compute_manifest_root(election_hash, &manifest.chunk_hashes));
    batch.put(Table::Metadata, FREEZE_KEY, &Some(Freeze { height, election_hash, root }));
}

/// The newest checkpoint of `election` is a handoff.
fn hash_election(election: &Election) -> Hash {
    let context = election.get_context();
    let stake_table = election.get_pending_stake().expect("a handoff sets the stake table");
    compute_election_hash(context.parent_hash, stake_table, context.pending_announcement)
}

/// Computes on the calling thread the root of `snapshot` and `election`, directly after a handoff.
pub fn compute_state_root<B: ChainBackend>(
    snapshot: Snapshot,
    election: &Election,
) -> StoreResult<StateRoot> {
    let state = Arc::new(FrozenState::new(snapshot, B::STATE_TABLES, Vec::new()));
    let root = StateHasher::new(state, hash_election(election)).compute_root()?;
    Ok(StateRoot { height: election.get_context().parent.height, root })
}

impl StateRootTracker {
    /// Restarts a computation that the previous process did not complete.
    pub fn open<B: ChainBackend>(store: Arc<dyn Store>, executed_height: u64) -> StoreResult<Self> {
        let freeze = store.load::<Option<Freeze>>(Table::Metadata, FREEZE_KEY)?.flatten();
        let (tables, has_snapshots, archive) =
            (B::STATE_TABLES, B::HAS_SNAPSHOTS, Archive::load(&*store)?);
        let mut tracker = Self { store, tables, freeze, computation: None, has_snapshots, archive };
        tracker.start_computation(executed_height)?;
        Ok(tracker)
    }

    /// Returns the `state_root` of the next checkpoint.
    pub fn get_expected_root(&self, context: &HeightContext) -> Poll<Option<StateRoot>> {
        let Some(height) = get_due_state_height(context) else { return Poll::Ready(None) };
        let root = self.freeze.and_then(|freeze| freeze.root);
        root.map_or(Poll::Pending, |root| Poll::Ready(Some(StateRoot { height, root })))
    }

    pub fn is_computing(&self) -> bool {
        self.computation.is_some()
    }

    pub fn is_blocking_execution(&self, context: &HeightContext) -> bool {
        self.computation.as_ref().is_some_and(|computation| {
            get_due_state_height(context).is_some()
                || computation.undo_row_count >= MAX_UNDO_ROW_COUNT
        })
    }

    /// Rule M4. Fails if the certified `checkpoint` states another root than this node computed.
    pub fn check_root(&self, checkpoint: &Checkpoint) -> StoreResult<()> {
        match (checkpoint.state_root, self.freeze.and_then(|freeze| freeze.root)) {
            (Some(StateRoot { height, root: expected }), Some(actual)) if actual != expected => {
                Err(StoreError::corrupt(
                    format!("the final state at checkpoint {height}"),
                    format!(
                        "its root is {actual}, but checkpoint {} certifies {expected}",
                        checkpoint.height
                    ),
                ))
            }
            _ => Ok(()),
        }
    }

    /// While the root is incomplete, adds to the `batch` of the checkpoint at `height` the frozen
    /// values of the rows that it changes.
    pub fn add_undo_rows(&mut self, height: u64, batch: &mut Batch) -> StoreResult<()> {
        let Some(computation) = &mut self.computation else { return Ok(()) };
        let mut undo_rows = Vec::new();
        for write in &batch.writes {
            undo_rows.extend(computation.state.create_undo_row(write.table, &write.key)?);
        }
        if !undo_rows.is_empty() {
            batch.put(Table::Metadata, &create_undo_key(height), &undo_rows);
            computation.undo_heights.push(height);
            computation.undo_row_count += undo_rows.len();
        }
        Ok(())
    }

    /// Adds the freeze to the `batch` of a handoff that `election` has applied.
    pub fn freeze_state(&mut self, election: &Election, certified_height: u64, batch: &mut Batch) {
        assert!(self.computation.is_none(), "a term's root is complete before its handoff");
        let context = election.get_context();
        // Rule M5.
        let is_newest_term = certified_height < context.committee.get_record().last_height;
        self.freeze = (ProtocolVersion(context.get_version()).has_state_roots() && is_newest_term)
            .then(|| {
                let election_hash = hash_election(election);
                Freeze { height: context.parent.height, election_hash, root: None }
            });
        batch.put(Table::Metadata, FREEZE_KEY, &self.freeze);
        // Rule N2.
        if self.has_snapshots
            && self.freeze.is_some()
            && ProtocolVersion(context.parent.version).has_snapshots()
        {
            let (height, pending_announcement) =
                (context.parent.height, context.pending_announcement);
            let snapshot =
                ArchivedSnapshot { height, pending_announcement, chunk_hashes: Vec::new() };
            self.archive.start_snapshot(snapshot, batch);
        }
    }

    /// Takes the snapshot if a root is missing. The store holds the state at `executed_height`.
    pub fn start_computation(&mut self, executed_height: u64) -> StoreResult<()> {
        let Some(freeze @ Freeze { root: None, .. }) = self.freeze else { return Ok(()) };
        let (mut undo_rows, mut undo_heights) = (Vec::new(), Vec::new());
        for height in freeze.height + 1..=executed_height {
            if let Some(rows) =
                self.store.load::<Vec<UndoRow>>(Table::Metadata, &create_undo_key(height))?
            {
                undo_rows.extend(rows);
                undo_heights.push(height);
            }
        }
        let undo_row_count = undo_rows.len();
        let state =
            Arc::new(FrozenState::new(self.store.create_snapshot(), self.tables, undo_rows));
        let hasher = Some(StateHasher::new(state.clone(), freeze.election_hash));
        self.computation = Some(Computation { state, hasher, undo_heights, undo_row_count });
        Ok(())
    }

    pub fn take_hasher(&mut self) -> Option<StateHasher> {
        self.computation.as_mut()?.hasher.take()
    }

    pub fn record_progress(&mut self, mut hasher: StateHasher) -> StoreResult<()> {
        let (Some(freeze), Some(computation)) = (&mut self.freeze, &mut self.computation) else {
            unreachable!("a computation lasts until its job completes");
        };
        let (chunks, mut batch) = (mem::take(&mut hasher.new_chunks), Batch::default());
        if self.archive.is_collecting_chunks() {
            self.archive.add_chunks(chunks, &mut batch);
        }
        match hasher.get_root() {
            None => computation.hasher = Some(hasher),
            Some(root) => {
                debug!(height = freeze.height, %root, "computed the state root");
                freeze.root = Some(root);
                batch.put(Table::Metadata, FREEZE_KEY, &self.freeze);
                for height in &computation.undo_heights {
                    batch.delete(Table::Metadata, &create_undo_key(*height));
                }
                self.archive.finish_snapshot(hasher.chunk_hashes, &mut batch);
                self.computation = None;
            }
        }
        if batch.writes.is_empty() { Ok(()) } else { self.store.write(batch) }
    }
}
