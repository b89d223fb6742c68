//! Deletes the oldest checkpoints. Each term's record and last certificate stay, so that a client or
//! a node can still follow the handoffs. The other certificates stay for the trusting period, so that a
//! conflict with a returning node names the double signers. Rules N1 and N8.

use std::ops::Range;

use pawl_certificate::Checkpoint;
use pawl_store::{Batch, Store, StoreReader, StoreResult, Table, decode_value};

use crate::{certificate_chain::CertificateChain, receipt_tables::delete_receipts};

/// The stored snapshots are at most two terms old, and a node that restores one needs what follows it.
pub const MIN_RETAINED_TERMS: u64 = 3;

const FIRST_RETAINED_HEIGHT_KEY: &[u8] = b"retention/v1/first_height";
/// The next height for [`prune_certificates`]. Without this row, it is the first retained height.
const FIRST_CERTIFICATE_HEIGHT_KEY: &[u8] = b"retention/v1/first_certificate_height";
const ARCHIVED_HEIGHTS_KEY: &[u8] = b"retention/v1/archived_heights";
const CERTIFICATES_PER_BATCH: usize = 1024;

/// Returns the oldest checkpoint whose certificate and receipts are stored, or 0 if none is pruned.
pub fn load_first_retained_height(store: &dyn StoreReader) -> StoreResult<u64> {
    Ok(store.load(Table::Metadata, FIRST_RETAINED_HEIGHT_KEY)?.unwrap_or(0))
}

pub fn save_first_retained_height(height: u64, batch: &mut Batch) {
    batch.put(Table::Metadata, FIRST_RETAINED_HEIGHT_KEY, &height);
}

/// Returns the heights of the stored checkpoints that precede a gap, in ascending order. Rule N9.
pub fn load_archived_heights(store: &dyn StoreReader) -> StoreResult<Vec<Range<u64>>> {
    Ok(store.load(Table::Metadata, ARCHIVED_HEIGHTS_KEY)?.unwrap_or_default())
}

/// Returns the oldest run of stored checkpoints. Without a gap it has no end.
pub fn load_oldest_heights(store: &dyn StoreReader) -> StoreResult<Range<u64>> {
    let retained_heights = load_first_retained_height(store)?.max(1)..u64::MAX;
    Ok(load_archived_heights(store)?.first().cloned().unwrap_or(retained_heights))
}

pub fn save_archived_heights(mut ranges: Vec<Range<u64>>, batch: &mut Batch) {
    ranges.retain(|range| !range.is_empty());
    batch.put(Table::Metadata, ARCHIVED_HEIGHTS_KEY, &ranges);
}

/// Adds the retained checkpoints up to `executed_height` to the archived ones.
pub fn archive_checkpoints(
    store: &dyn StoreReader,
    executed_height: u64,
    batch: &mut Batch,
) -> StoreResult<()> {
    let mut ranges = load_archived_heights(store)?;
    ranges.push(load_first_retained_height(store)?.max(1)..executed_height + 1);
    save_archived_heights(ranges, batch);
    batch.delete(Table::Metadata, FIRST_CERTIFICATE_HEIGHT_KEY);
    Ok(())
}

/// Returns whether the certificate at `height` outlasts every retention.
pub fn is_certificate_kept(height: u64, term_length: u64, trusted_height: u64) -> bool {
    height.is_multiple_of(term_length) || height == trusted_height
}

/// Adds to `batch` the deletion of `checkpoint`, which is the oldest retained one, but for its certificate
/// and its leaf.
pub fn prune_checkpoint(
    store: &dyn StoreReader,
    checkpoint: &Checkpoint,
    term_length: u64,
    batch: &mut Batch,
) -> StoreResult<()> {
    let height = checkpoint.height;
    if checkpoint.receipt_count > 0 {
        delete_receipts(store, height, batch)?;
    }
    if height.is_multiple_of(term_length) {
        batch.delete(Table::StakeTables, &(height / term_length - 1).to_be_bytes());
    }
    Ok(())
}

/// Deletes one batch of the certificates of pruned checkpoints, from a term that ended before
/// `end_time_ms`. Returns whether there was one. The first call must precede [`prune_checkpoint`].
pub fn prune_certificates(
    store: &dyn Store,
    chain: &CertificateChain,
    term_length: u64,
    end_time_ms: u64,
) -> StoreResult<bool> {
    let retained_height = chain.get_first_retained_height().max(1);
    let stored_height = store.load(Table::Metadata, FIRST_CERTIFICATE_HEIGHT_KEY)?;
    let start_height = stored_height.unwrap_or(retained_height);
    let handoff = chain.get_certificate(chain.find_term_end(start_height))?;
    let end_height = handoff
        .filter(|it| it.checkpoint.time_ms < end_time_ms)
        .map_or(start_height, |it| it.checkpoint.height + 1)
        .min(retained_height)
        .min(start_height + CERTIFICATES_PER_BATCH as u64);
    if stored_height != Some(end_height) {
        let mut batch = Batch::default();
        for height in start_height..end_height {
            if !is_certificate_kept(height, term_length, chain.get_trusted_height()) {
                batch.delete(Table::Certificates, &height.to_be_bytes());
            }
        }
        batch.put(Table::Metadata, FIRST_CERTIFICATE_HEIGHT_KEY, &end_height);
        store.write(batch)?;
    }
    Ok(end_height > start_height)
}

/// Deletes the history that a snapshot of `end_height` replaces, but for the certificates that
/// [`prune_certificates`] never deletes.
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
    let mut batch = Batch::default();
    batch.delete(Metadata, FIRST_CERTIFICATE_HEIGHT_KEY);
    store.write(batch)?;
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
