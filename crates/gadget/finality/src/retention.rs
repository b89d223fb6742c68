//! Deletes the oldest checkpoints. Each term's record and last certificate stay, so that a client or
//! a node can still follow the handoffs. Rule N1.

use pawl_certificate::Checkpoint;
use pawl_store::{Batch, Store, StoreReader, StoreResult, Table, decode_value};

use crate::{accumulator::prune_path, receipt_tables::delete_receipts};

const FIRST_RETAINED_HEIGHT_KEY: &[u8] = b"retention/v1/first_height";
const CERTIFICATES_PER_BATCH: usize = 1024;

/// Returns the oldest checkpoint whose certificate and receipts are stored, or 0 if none is pruned.
pub fn load_first_retained_height(store: &dyn StoreReader) -> StoreResult<u64> {
    Ok(store.load(Table::Metadata, FIRST_RETAINED_HEIGHT_KEY)?.unwrap_or(0))
}

pub fn save_first_retained_height(height: u64, batch: &mut Batch) {
    batch.put(Table::Metadata, FIRST_RETAINED_HEIGHT_KEY, &height);
}

fn is_certificate_kept(height: u64, term_length: u64, trusted_height: u64) -> bool {
    height.is_multiple_of(term_length) || height == trusted_height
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
    }
    if !is_certificate_kept(height, term_length, trusted_height) {
        batch.delete(Table::Certificates, &key);
    }
    // A snapshot of `height` is still served, with the peaks of the first `height` checkpoints.
    prune_path(height - 1, batch);
    Ok(())
}

/// Deletes the history that a snapshot of `end_height` replaces, but for the certificates that
/// [`prune_checkpoint`] keeps.
pub fn delete_history(
    store: &dyn Store,
    end_height: u64,
    term_length: u64,
    trusted_height: u64,
) -> StoreResult<()> {
    use Table::*;
    for table in [Receipts, ReceiptChunks, TransactionIndex, StakeTables, Accumulator] {
        store.clear_table(table)?;
    }
    delete_rows(store, Certificates, end_height, |height| {
        is_certificate_kept(height, term_length, trusted_height)
    })
}

/// Deletes all certificates below `end_height`, and the records of the terms before that height's.
pub fn delete_handoffs(store: &dyn Store, end_height: u64, term_length: u64) -> StoreResult<()> {
    delete_rows(store, Table::Certificates, end_height, |_| false)?;
    delete_rows(store, Table::Committees, end_height.saturating_sub(1) / term_length, |_| false)
}

/// Deletes the rows of `table`, whose keys are big-endian integers, below `end_key` unless `is_kept`.
fn delete_rows(
    store: &dyn Store,
    table: Table,
    end_key: u64,
    is_kept: impl Fn(u64) -> bool,
) -> StoreResult<()> {
    let mut next_key = 0_u64;
    while next_key < end_key {
        let rows = store.scan(table, &next_key.to_be_bytes(), CERTIFICATES_PER_BATCH)?;
        let mut batch = Batch::default();
        next_key = end_key;
        for (key_bytes, _) in rows {
            let key = u64::from_be_bytes(decode_value(table, &key_bytes, &key_bytes)?);
            if key < end_key && !is_kept(key) {
                batch.delete(table, &key_bytes);
            }
            next_key = key + 1;
        }
        store.write(batch)?;
    }
    Ok(())
}
