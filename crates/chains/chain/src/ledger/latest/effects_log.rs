//! A copy of the oldest blocks of the memory layer, one row each, so that a restart need not execute
//! them again. It is read only at a start.

use std::{ops::Range, sync::Arc};

use pawl_store::{Batch, Store, StoreError, StoreResult, Table, decode_value};

use super::BlockEffects;

const TABLE: Table = Table::LatestEffects;
const PAGE_ROWS: usize = 16;

/// Rows have consecutive sequence numbers.
pub(super) struct EffectsLog {
    store: Arc<dyn Store>,
    sequences: Range<u64>,
}

impl EffectsLog {
    /// Passes the logged blocks to `load_block`, oldest first.
    pub fn open(
        store: Arc<dyn Store>,
        mut load_block: impl FnMut(BlockEffects),
    ) -> StoreResult<Self> {
        let mut sequences = 0..0_u64;
        while let rows @ [_, ..] = &store.scan(TABLE, &sequences.end.to_be_bytes(), PAGE_ROWS)?[..]
        {
            for (key, value) in rows {
                let sequence = u64::from_be_bytes(decode_value(TABLE, key, key)?);
                if sequences.is_empty() {
                    sequences.start = sequence;
                } else if sequence != sequences.end {
                    return Err(StoreError::corrupt_row(
                        TABLE,
                        key,
                        "the row before it is missing",
                    ));
                }
                sequences.end = sequence + 1;
                load_block(decode_value(TABLE, key, value)?);
            }
        }
        Ok(Self { store, sequences })
    }

    pub fn count_blocks(&self) -> usize {
        (self.sequences.end - self.sequences.start) as usize
    }

    pub fn push_back(&mut self, effects: &BlockEffects) -> StoreResult<()> {
        let mut batch = Batch::default();
        batch.put(TABLE, &self.sequences.end.to_be_bytes(), effects);
        self.sequences.end += 1;
        self.store.write(batch)
    }

    /// Deletes the blocks that follow the first `block_count`.
    pub fn truncate(&mut self, block_count: usize) -> StoreResult<()> {
        while self.count_blocks() > block_count {
            let mut batch = Batch::default();
            self.sequences.end -= 1;
            batch.delete(TABLE, &self.sequences.end.to_be_bytes());
            self.store.write(batch)?;
        }
        Ok(())
    }

    /// Adds the deletion of the oldest block, if there is one, to `batch`.
    pub fn delete_front(&mut self, batch: &mut Batch) {
        if let Some(sequence) = self.sequences.next() {
            batch.delete(TABLE, &sequence.to_be_bytes());
        }
    }
}
