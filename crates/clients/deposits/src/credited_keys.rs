//! A file beside the journal with a digest of each credit's key.
//!
//! Invariant: a transfer that has had a credit is disputed, and never held, because the books may have it. So the
//! outcome does not depend on whether its row was lost. The file gains only committed rows, and a transfer that it
//! lacks is held.

use std::{
    collections::{HashMap, HashSet},
    fs::File,
    io,
    os::unix::fs::FileExt,
};

use anyhow::Result;
use pawl_api::Deposit;
use pawl_certificate::hash_value;

use crate::{
    TransferKey, TransferRow,
    commands::{CompanionFile, Journal},
    database::{CREDITS_TABLE, TRANSFER_TABLES, get_transfer_key},
    state::State,
    store::{CHUNK_ROW_COUNT, Store},
    transfer_ids::access_file,
};

/// The id of a credit and the digest of its key. The ids ascend.
type Record = [[u8; 8]; 2];
const RECORD_BYTES: u64 = size_of::<Record>() as u64;
/// An id is the time of its write, which can precede the certified time only by the error of the clocks.
const MAX_CLOCK_ERROR_MS: u64 = 24 * 3600 * 1000;

fn compute_digest(key: TransferKey) -> [u8; 8] {
    *hash_value("pawl/credited-key", &key).0.first_chunk().expect("a hash has 32 bytes")
}

fn create_record(row: &TransferRow) -> Record {
    [row.id.to_be_bytes(), compute_digest(row.get_key())]
}

/// Omits a record that a crash has torn.
fn count_records(file: &File) -> io::Result<u64> {
    Ok(file.metadata()?.len() / RECORD_BYTES)
}

/// Returns up to `limit` records that precede the index `end`.
fn read_records(file: &File, end: u64, limit: usize) -> io::Result<Vec<Record>> {
    let start = end.saturating_sub(limit as u64);
    let mut records = vec![Record::default(); (end - start) as usize];
    file.read_exact_at(records.as_flattened_mut().as_flattened_mut(), start * RECORD_BYTES)?;
    Ok(records)
}

/// Appends the next credits of a committed snapshot. Instances that share the file write equal records at equal offsets.
pub(crate) fn record_credits(store: &mut Store, state: &State) -> Result<()> {
    // No transfer is held under the wildcard.
    if state.has_wildcard() {
        return Ok(());
    }
    let (count, last_id) =
        access_file(store.journal.as_mut(), CompanionFile::CreditedKeys, |file| {
            let count = count_records(file)?;
            Ok((
                count,
                read_records(file, count, 1)?.pop().map_or(0, |[id, _]| i64::from_be_bytes(id)),
            ))
        })?;
    if last_id >= state.credits.last_id {
        return Ok(());
    }
    let rows = store.load_page(CREDITS_TABLE, last_id, CHUNK_ROW_COUNT)?;
    let records = Vec::from_iter(rows.iter().map(create_record));
    access_file(store.journal.as_mut(), CompanionFile::CreditedKeys, |file| {
        file.write_all_at(records.as_flattened().as_flattened(), count * RECORD_BYTES)
    })
}

/// Returns the keys of those `transfers` that have had a credit, and now have no row.
pub(crate) fn find_lost_credits(
    store: &mut Store,
    transfers: &[&Deposit],
) -> Result<HashSet<TransferKey>> {
    let mut transfers = transfers.to_vec();
    for table in TRANSFER_TABLES {
        let keys =
            store.find_keys(table, transfers.iter().map(|it| it.receipt.transaction_hash))?;
        transfers.retain(|it| !keys.contains(&get_transfer_key(it)));
    }
    let Some(time_ms) = transfers.iter().map(|it| it.certified_time_ms.unwrap_or(0)).min() else {
        return Ok(HashSet::new());
    };
    let min_id = time_ms.saturating_sub(MAX_CLOCK_ERROR_MS).saturating_mul(1000);
    let keys = transfers.into_iter().map(get_transfer_key);
    let keys = HashMap::<_, _>::from_iter(keys.map(|key| (compute_digest(key), key)));
    access_file(store.journal.as_mut(), CompanionFile::CreditedKeys, |file| {
        let (mut end, mut lost_keys) = (count_records(file)?, HashSet::new());
        while let records @ [.., [last_id, _]] = &read_records(file, end, CHUNK_ROW_COUNT)?[..]
            && u64::from_be_bytes(*last_id) >= min_id
        {
            lost_keys.extend(records.iter().filter_map(|[_, digest]| keys.get(digest).copied()));
            end -= records.len() as u64;
        }
        Ok(lost_keys)
    })
}

/// Gives `target` the records of `source`, unless it has begun its own.
pub(crate) fn copy_credited_keys(source: &Journal, target: &mut Journal) -> Result<()> {
    let Ok(mut source) = File::open(source.get_companion_path(CompanionFile::CreditedKeys)) else {
        return Ok(());
    };
    access_file(Some(target), CompanionFile::CreditedKeys, |mut file| match count_records(file)? {
        0 => io::copy(&mut source, &mut file).map(drop),
        _ => Ok(()),
    })
}

/// Returns whether the first credit of `store` has the id and the key of the first that `source` has recorded.
pub(crate) fn has_same_first_credit(store: &mut Store, source: &Journal) -> Result<bool> {
    let file = File::open(source.get_companion_path(CompanionFile::CreditedKeys));
    let Ok(records) = file.and_then(|it| read_records(&it, 1, 1)) else { return Ok(false) };
    Ok(store.load_page(CREDITS_TABLE, 0, 1)?.iter().map(create_record).eq(records))
}
