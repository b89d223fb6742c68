//! Reads blocks from a snapshot of the store, on any thread.

use std::sync::Arc;

use pawl_certificate::{Hash, Header};
use pawl_store::{StoreReader, StoreResult, Table};

use super::{
    archive::load_archived_epochs,
    bodies::read_body,
    record::{Index, Record},
    retention::Retention,
    tables::create_missing_error,
};
use crate::Transaction;

/// A stored block without its body.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredBlock {
    pub hash: Hash,
    pub header: Header,
    pub is_pivot: bool,
    /// The checkpoint that made it final.
    pub checkpoint_height: Option<u64>,
    pub transaction_count: u32,
}

impl From<Record> for StoredBlock {
    fn from(record: Record) -> Self {
        let is_pivot = record.is_pivot();
        let Record { hash, header, checkpoint_height, transaction_count, .. } = record;
        Self { hash, header, is_pivot, checkpoint_height, transaction_count }
    }
}

/// Every operation of a [`super::Dag`] writes its changes, so a snapshot between two has them all.
pub struct DagReader<'a>(pub &'a dyn StoreReader);

impl DagReader<'_> {
    /// As [`super::Dag::get_first_retained_height`].
    pub fn get_first_retained_height(&self) -> StoreResult<u64> {
        Ok(Retention::load(self.0)?.first_body_height)
    }

    /// Returns whether the epoch at the pivot `height` is neither pruned nor in a gap.
    pub fn is_epoch_retained(&self, height: u64) -> StoreResult<bool> {
        Ok(height >= self.get_first_retained_height()? || self.is_epoch_archived(height)?)
    }

    fn is_epoch_archived(&self, height: u64) -> StoreResult<bool> {
        Ok(load_archived_epochs(self.0)?.iter().any(|range| range.contains(&height)))
    }

    pub fn find_block(&self, hash: &Hash) -> StoreResult<Option<StoredBlock>> {
        Ok(self.find_record(hash)?.map(StoredBlock::from))
    }

    pub fn find_body(&self, hash: &Hash) -> StoreResult<Option<Arc<[Transaction]>>> {
        let Some(Record { index, transaction_count, .. }) = self.find_record(hash)? else {
            return Ok(None);
        };
        match transaction_count {
            0 => Ok(Some(Arc::default())),
            transaction_count => read_body(self.0, index, transaction_count).map(Some),
        }
    }

    /// `height` must be retained, and at most that of the tip.
    pub fn get_pivot_block(&self, height: u64) -> StoreResult<StoredBlock> {
        Ok(self.get_pivot_record(height)?.into())
    }

    /// Returns the epoch of the pivot block at `height`, in ledger order.
    pub fn get_epoch(&self, height: u64) -> StoreResult<Vec<StoredBlock>> {
        let pivot = self.get_pivot_record(height)?;
        pivot.iter_epoch().map(|index| Ok(self.get_record(index)?.into())).collect()
    }

    /// Returns `None` also for a block of a pruned epoch.
    fn find_record(&self, hash: &Hash) -> StoreResult<Option<Record>> {
        if !load_archived_epochs(self.0)?.is_empty()
            && let Some(index) = self.0.load::<Index>(Table::ArchivedBlocks, &hash.0)?
            // A crash during `archive_epochs` leaves rows of epochs that are not archived.
            && let Some(record) = self.0.load::<Record>(Table::Blocks, &index.to_be_bytes())?
            && let Some(merger) = record.pivot_merger
            && self.is_epoch_archived(merger.height)?
        {
            return Ok(Some(record));
        }
        let Some(index) = self.0.load(Table::BlockIndex, &hash.0)? else { return Ok(None) };
        let (record, retention) = (self.get_record(index)?, Retention::load(self.0)?);
        Ok(retention.has_body(&record).then_some(record))
    }

    pub(super) fn get_pivot_record(&self, height: u64) -> StoreResult<Record> {
        let table =
            if self.is_epoch_archived(height)? { Table::ArchivedBlocks } else { Table::Pivot };
        let index = self.0.load(table, &height.to_be_bytes())?;
        self.get_record(index.ok_or_else(|| create_missing_error("pivot height", height))?)
    }

    pub(super) fn get_record(&self, index: Index) -> StoreResult<Record> {
        let record = self.0.load(Table::Blocks, &index.to_be_bytes())?;
        record.ok_or_else(|| create_missing_error("record", index))
    }
}
