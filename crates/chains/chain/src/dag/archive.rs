//! The final blocks that precede a gap in the history. Rule N9.
//!
//! Their records and bodies keep their indexes, but only [`Table::ArchivedBlocks`] refers to them. So
//! the DAG treats them as pruned, and no new block can depend on one.

use std::ops::Range;

use pawl_store::{Batch, Store, StoreReader, StoreResult, Table};

use super::{
    Dag, DagReader,
    record::State,
    retention::{Retention, STEP_BLOCKS},
    tables::STATE_KEY,
};

const ARCHIVED_EPOCHS_KEY: &[u8] = b"dag/archived_epochs";

/// Returns the pivot heights of the archived epochs, in ascending order.
pub(super) fn load_archived_epochs(store: &dyn StoreReader) -> StoreResult<Vec<Range<u64>>> {
    Ok(store.load(Table::Metadata, ARCHIVED_EPOCHS_KEY)?.unwrap_or_default())
}

/// Indexes the retained final epochs. Once `batch` is written, [`super::restore_window`] keeps them.
pub fn archive_epochs(store: &dyn Store, batch: &mut Batch) -> StoreResult<()> {
    let state: Option<State> = store.load(Table::Metadata, STATE_KEY)?;
    let end_height = state.map_or(0, |state| state.checkpoint.height + 1);
    let heights = Retention::load(store)?.first_body_height..end_height;
    let reader = DagReader(store);
    for height in heights.clone() {
        let (pivot, mut rows) = (reader.get_pivot_record(height)?, Batch::default());
        rows.put(Table::ArchivedBlocks, &height.to_be_bytes(), &pivot.index);
        for index in pivot.iter_epoch() {
            rows.put(Table::ArchivedBlocks, &reader.get_record(index)?.hash.0, &index);
        }
        store.write(rows)?;
    }
    let mut ranges = load_archived_epochs(store)?;
    ranges.extend((!heights.is_empty()).then_some(heights));
    batch.put(Table::Metadata, ARCHIVED_EPOCHS_KEY, &ranges);
    Ok(())
}

/// Once `batch` is written, [`super::restore_window`] deletes the archived epochs.
pub fn discard_archived_epochs(batch: &mut Batch) {
    batch.delete(Table::Metadata, ARCHIVED_EPOCHS_KEY);
}

impl Dag {
    /// Deletes some of the archived epochs below `end_height`.
    pub(super) fn prune_archived_epochs(&mut self, end_height: u64) -> StoreResult<()> {
        let store = self.store.clone();
        let (reader, mut ranges) = (DagReader(&*store), load_archived_epochs(&*store)?);
        let Some(range) = ranges.first_mut().filter(|range| range.start < end_height) else {
            return Ok(());
        };
        let (mut batch, mut deleted_bodies) = (Batch::default(), Vec::new());
        while batch.writes.len() < STEP_BLOCKS && range.start < end_height.min(range.end) {
            for index in reader.get_pivot_record(range.start)?.iter_epoch() {
                let record = reader.get_record(index)?;
                deleted_bodies.extend((record.transaction_count > 0).then_some(index));
                batch.delete(Table::ArchivedBlocks, &record.hash.0);
                batch.delete(Table::Blocks, &index.to_be_bytes());
            }
            batch.delete(Table::ArchivedBlocks, &range.start.to_be_bytes());
            range.start += 1;
        }
        self.bodies.delete_bodies(&deleted_bodies, &mut batch)?;
        ranges.retain(|range| !range.is_empty());
        batch.put(Table::Metadata, ARCHIVED_EPOCHS_KEY, &ranges);
        store.write(batch)
    }
}
