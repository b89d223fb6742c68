//! Deletes the oldest checkpoints. Each term's record and last certificate stay, so that a client or
//! a node can still follow the handoffs. Rule N1.

use pawl_certificate::Checkpoint;
use pawl_store::{Batch, StoreReader, StoreResult, Table};

use crate::{accumulator::prune_path, receipt_tables::delete_receipts};

const FIRST_RETAINED_HEIGHT_KEY: &[u8] = b"retention/v1/first_height";

/// Returns the oldest checkpoint whose certificate and receipts are stored, or 0 if none is pruned.
pub fn load_first_retained_height(store: &dyn StoreReader) -> StoreResult<u64> {
    Ok(store.load(Table::Metadata, FIRST_RETAINED_HEIGHT_KEY)?.unwrap_or(0))
}

pub fn save_first_retained_height(height: u64, batch: &mut Batch) {
    batch.put(Table::Metadata, FIRST_RETAINED_HEIGHT_KEY, &height);
}

/// Adds to `batch` the deletion of `checkpoint`, which is the oldest retained one.
pub fn prune_checkpoint(
    store: &dyn StoreReader,
    checkpoint: &Checkpoint,
    term_length: u64,
    trusted_height: u64,
    batch: &mut Batch,
) -> StoreResult<()> {
    let (height, key) = (checkpoint.height, checkpoint.height.to_be_bytes());
    if checkpoint.receipt_count > 0 {
        delete_receipts(store, height, batch)?;
    }
    if height.is_multiple_of(term_length) {
        batch.delete(Table::StakeTables, &(height / term_length - 1).to_be_bytes());
    } else if height != trusted_height {
        batch.delete(Table::Certificates, &key);
    }
    // A snapshot of `height` is still served, with the peaks of the first `height` checkpoints.
    prune_path(height - 1, batch);
    Ok(())
}
