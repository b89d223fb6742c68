//! The final blocks that a live block may depend on. A snapshot holds them, and no older block.

use pawl_certificate::{BlockId, Hash, Header};
use pawl_store::{Batch, Store, StoreError, StoreResult, Table, decode_value};

use super::{
    Dag,
    archive::load_archived_epochs,
    record::{Index, Link, Record, State},
    retention::{RETENTION_KEY, Retention},
    tables::STATE_KEY,
};
use crate::Parameters;

/// The tables that a restoration clears unless they have archived epochs.
const CONTENT_TABLES: [Table; 5] = [
    Table::ArchivedBlocks,
    Table::Blocks,
    Table::Bodies,
    Table::BodyLayouts,
    Table::SegmentReferences,
];
const DAG_TABLES: [Table; 4] =
    [Table::BlockIndex, Table::Pivot, Table::SideWeights, Table::UnmergedBlocks];
/// The index of the parent of a restored side block, which no record has.
const UNKNOWN_INDEX: Index = Index::MAX;

/// The key of the block at `position` in the epoch of the pivot block at `height`.
fn create_window_key(height: u64, position: usize) -> [u8; 12] {
    let mut key = [0; 12];
    key[..8].copy_from_slice(&height.to_be_bytes());
    key[8..].copy_from_slice(&(position as u32).to_be_bytes());
    key
}

/// What rule W12 says about a new child of a live block.
pub(super) enum Reach {
    Allowed,
    Stale,
    /// It is stale if the rule takes effect below it, which later checkpoints decide.
    Undecided,
}

impl Dag {
    /// Before version 3, returns the depth with which a chain enters that version.
    pub(super) fn get_reference_depth(&self) -> u64 {
        match self.parameters.reference_depth {
            0 => Parameters::default().reference_depth.into(),
            depth => depth.into(),
        }
    }

    /// Returns the height of the oldest epoch that a block at `height` may depend on.
    pub(super) fn compute_window_start(&self, height: u64) -> u64 {
        height.saturating_sub(self.get_reference_depth())
    }

    /// Returns the height above which rule W12 applies if version 3 starts after the checkpoint.
    fn compute_activation_height(&self) -> u64 {
        match self.state.checkpoint.height {
            0 => 0,
            height => height + self.get_reference_depth(),
        }
    }

    pub(super) fn activate_window(&mut self) {
        if self.parameters.reference_depth > 0 && self.retention.activation_height.is_none() {
            self.retention.activation_height = Some(self.compute_activation_height());
            self.pending.put(Table::Metadata, RETENTION_KEY, &self.retention);
        }
    }

    /// Rule W12, for a block at `height` whose epoch depends on the epoch at `oldest_height`.
    pub(super) fn check_reach(&self, height: u64, oldest_height: u64) -> Reach {
        match self.retention.activation_height {
            _ if oldest_height >= self.compute_window_start(height) => Reach::Allowed,
            Some(activation_height) if height > activation_height => Reach::Stale,
            None if height > self.compute_activation_height() => Reach::Undecided,
            _ => Reach::Allowed,
        }
    }

    /// Adds the epoch of the pivot block at `height`, which becomes final, to the state table of the
    /// window, and removes the epoch that leaves it. Rule M2.
    pub(super) fn advance_window(&mut self, height: u64) -> StoreResult<()> {
        if self.parameters.reference_depth == 0 {
            return Ok(());
        }
        for (position, index) in self.get_pivot_record(height)?.iter_epoch().enumerate() {
            let block = self.get_record(index)?.get_id();
            self.pending.put(Table::WindowBlocks, &create_window_key(height, position), &block);
        }
        if let old_height @ 1.. = self.compute_window_start(height) {
            for position in 0..self.get_pivot_record(old_height)?.iter_epoch().count() {
                self.pending.delete(Table::WindowBlocks, &create_window_key(old_height, position));
            }
        }
        Ok(())
    }

    /// Returns whether rule W12 applies to every descendant of the pivot block at `pivot_height`.
    pub fn has_complete_window(&self, pivot_height: u64) -> bool {
        self.retention.activation_height.is_some_and(|height| pivot_height >= height)
    }
}

/// Returns whether a window with the least key `first_key` has every final block that a descendant
/// of `pivot` may depend on. It has not, for `reference_depth` heights after a chain enters version 3.
pub fn is_window_complete(first_key: Option<&[u8]>, pivot: BlockId, reference_depth: u32) -> bool {
    let first_height = pivot.height.saturating_sub(reference_depth.into()) + 1;
    first_key.map_or(pivot.height == 0, |key| key == create_window_key(first_height, 0))
}

/// Replaces the DAG in `store` by one whose final blocks are those of its complete window. They get
/// neither bodies nor more of a header than its height.
pub fn restore_window(
    store: &dyn Store,
    chain_id: Hash,
    (checkpoint_height, pivot): (u64, BlockId),
) -> StoreResult<()> {
    let previous_state: Option<State> = store.load(Table::Metadata, STATE_KEY)?;
    DAG_TABLES.into_iter().try_for_each(|table| store.clear_table(table))?;
    if load_archived_epochs(store)?.is_empty() {
        CONTENT_TABLES.into_iter().try_for_each(|table| store.clear_table(table))?;
    }
    let (mut batch, mut state) = (Batch::default(), State::create_genesis(chain_id));
    let mut epochs = Vec::<(u64, Vec<BlockId>)>::new();
    for (key, value) in store.scan(Table::WindowBlocks, &[], usize::MAX)? {
        let (height, _): ([u8; 8], u32) = decode_value(Table::WindowBlocks, &key, &key)?;
        let (height, block) =
            (u64::from_be_bytes(height), decode_value(Table::WindowBlocks, &key, &value)?);
        match epochs.last_mut() {
            Some(epoch) if epoch.0 == height => epoch.1.push(block),
            _ => epochs.push((height, vec![block])),
        }
    }
    if epochs.first().is_none_or(|(height, _)| *height == 1) {
        epochs.insert(0, (0, vec![state.checkpoint]));
    }
    let (mut parent, template) = (None::<Link>, Record::create_genesis(chain_id));
    // No index is used twice.
    state.next_index = previous_state.map_or(0, |state| state.next_index);
    for (height, blocks) in &epochs {
        let indices = state.next_index..state.next_index + blocks.len() as u64;
        let merger = Link { index: indices.end - 1, height: *height };
        for (index, block) in indices.clone().zip(blocks) {
            let is_pivot = index == merger.index;
            let jump =
                parent.filter(|_| is_pivot).unwrap_or(Link { index: UNKNOWN_INDEX, height: 0 });
            let header = Header { height: block.height, ..template.header.clone() };
            let record = Record {
                parent: jump.index,
                jump,
                epoch: is_pivot.then(|| (indices.start..index).collect()),
                pivot_merger: Some(merger),
                checkpoint_height: Some(checkpoint_height),
                ..Record::new(index, block.hash, header, 0)
            };
            batch.put(Table::Blocks, &index.to_be_bytes(), &record);
            batch.put(Table::BlockIndex, &block.hash.0, &index);
            state.tip = *block;
        }
        batch.put(Table::Pivot, &height.to_be_bytes(), &merger.index);
        (parent, state.next_index) = (Some(merger), indices.end);
    }
    if state.tip != pivot {
        let reason = format!("it ends at block {}, expected {}", state.tip.hash, pivot.hash);
        return Err(StoreError::corrupt("the window of final blocks", reason));
    }
    (state.checkpoint, state.forced_height) = (pivot, pivot.height);
    let retention = Retention {
        first_record_height: epochs[0].0,
        first_body_height: pivot.height + 1,
        activation_height: Some(0),
    };
    batch.put(Table::Metadata, RETENTION_KEY, &retention);
    batch.put(Table::Metadata, STATE_KEY, &state);
    store.write(batch)
}
