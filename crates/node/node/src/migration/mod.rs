//! Verifies the rows of a data directory of format version 1, which has no checksums, before the
//! migration gives them some. All final data is checked against the certificates and the genesis.

mod blocks;
mod certificates;
mod ledger;

use borsh::BorshDeserialize;
use pawl_certificate::Hash;
use pawl_chain::Genesis;
use pawl_store::{StoreError, StoreReader, StoreResult, Table, decode_value};
use tracing::info;

const SCHEMA_VERSION: u16 = 1;
/// Rows per scan. The tables that are scanned have rows of at most 32 KiB.
const SCAN_ROW_COUNT: usize = 256;

pub(crate) fn verify_rows(
    store: &dyn StoreReader,
    genesis: &Genesis,
    chain_id: Hash,
) -> StoreResult<()> {
    if store.scan(Table::Stakes, &[], 1)?.is_empty()
        && store.scan(Table::Certificates, &[], 1)?.is_empty()
    {
        // The node stopped before it had written the genesis state.
        return Ok(());
    }
    let (version, stored_id): (u16, Hash) = load_row(store, Table::Metadata, b"engine/identity")?;
    if version != SCHEMA_VERSION {
        return Err(StoreError::mismatch(
            "the schema version of data_directory",
            version,
            SCHEMA_VERSION,
        ));
    }
    if stored_id != chain_id {
        return Err(StoreError::mismatch("the chain id of data_directory", stored_id, chain_id));
    }
    info!("verifying the stored certificates");
    let checkpoint = certificates::verify_certificates(store, genesis, chain_id)?;
    info!("verifying the stored blocks");
    let stake_transactions = blocks::verify_blocks(store, &checkpoint)?;
    info!("verifying the stored receipts and accounts");
    ledger::verify_ledger(store, genesis, checkpoint.height, &stake_transactions)
}

/// Reads a row that must exist.
fn load_row<T: BorshDeserialize>(
    store: &dyn StoreReader,
    table: Table,
    key: &[u8],
) -> StoreResult<T> {
    store.load(table, key)?.ok_or_else(|| StoreError::corrupt_row(table, key, "it is missing"))
}

/// Fails with `reason` for the row at `key` unless `is_valid`.
fn check_row(is_valid: bool, table: Table, key: &[u8], reason: &str) -> StoreResult<()> {
    is_valid.then_some(()).ok_or_else(|| StoreError::corrupt_row(table, key, reason))
}

/// Passes each row of `table` to `visit`, and returns their number.
fn visit_rows<T: BorshDeserialize>(
    store: &dyn StoreReader,
    table: Table,
    mut visit: impl FnMut(&[u8], T) -> StoreResult<()>,
) -> StoreResult<u64> {
    let (mut start, mut row_count) = (Vec::new(), 0);
    while let rows @ [.., (last_key, _)] = &store.scan(table, &start, SCAN_ROW_COUNT)?[..] {
        rows.iter().try_for_each(|(key, value)| visit(key, decode_value(table, key, value)?))?;
        start = [&last_key[..], &[0]].concat();
        row_count += rows.len() as u64;
    }
    Ok(row_count)
}
