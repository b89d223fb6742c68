//! Deletion of final blocks, in ledger order and in steps of bounded cost. Rule W10.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_store::{StoreReader, StoreResult, Table};

use super::{Dag, record::Record};

pub(super) const RETENTION_KEY: &[u8] = b"dag/retention";
/// A call starts no further epoch after this many blocks.
pub(super) const STEP_BLOCKS: usize = 2048;

/// Which epochs are stored, by the height of their pivot block.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Retention {
    pub first_record_height: u64,
    /// The records below this only let new blocks name their dependencies.
    pub first_body_height: u64,
    /// Rule W12 applies to the blocks above this height. `None` before version 3.
    pub activation_height: Option<u64>,
}

impl Retention {
    pub fn load(store: &dyn StoreReader) -> StoreResult<Self> {
        Ok(store.load(Table::Metadata, RETENTION_KEY)?.unwrap_or_default())
    }

    pub fn has_body(&self, block: &Record) -> bool {
        block.pivot_merger.is_none_or(|merger| merger.height >= self.first_body_height)
    }
}

impl Dag {
    /// Returns the height of the oldest epoch whose headers and bodies are stored.
    pub fn get_first_retained_height(&self) -> u64 {
        self.retention.first_body_height
    }

    /// Deletes some of the final epochs below `end_height`. Their records stay while a live block
    /// may depend on them.
    pub fn prune_epochs(&mut self, end_height: u64) -> StoreResult<()> {
        if end_height > 0 {
            self.prune_archived_epochs(end_height)?;
        }
        let checkpoint_height = self.state.checkpoint.height;
        let (mut block_count, mut deleted_bodies) = (0, Vec::new());
        while block_count < STEP_BLOCKS
            && self.retention.first_body_height < end_height.min(checkpoint_height)
        {
            for index in self.get_pivot_record(self.retention.first_body_height)?.iter_epoch() {
                deleted_bodies
                    .extend((self.get_record(index)?.transaction_count > 0).then_some(index));
                block_count += 1;
            }
            self.retention.first_body_height += 1;
        }
        self.bodies.delete_bodies(&deleted_bodies, &mut self.pending)?;
        // A peer's locator names the pivot block below the first epoch that it needs.
        let record_end_height = (self.compute_window_start(checkpoint_height + 1))
            .min(self.retention.first_body_height.saturating_sub(1));
        while block_count < 2 * STEP_BLOCKS
            && self.has_complete_window(checkpoint_height)
            && self.retention.first_record_height < record_end_height
        {
            let height = self.retention.first_record_height;
            for index in self.get_pivot_record(height)?.iter_epoch() {
                self.indices.delete(self.get_record(index)?.hash);
                self.records.delete(index);
                block_count += 1;
            }
            self.pivot_chain.delete(height);
            self.retention.first_record_height += 1;
        }
        if block_count == 0 {
            return Ok(());
        }
        self.pending.put(Table::Metadata, RETENTION_KEY, &self.retention);
        self.write_changes()
    }
}
