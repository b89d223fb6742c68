//! The ids by which readers follow the credits.
//!
//! Invariant: a credit that a reader must get has an id above every id that the reader can have passed. So a new id
//! exceeds those that a restore has lost, and a credit that becomes valid again gets a second id for the HTTP API,
//! whose pages have omitted it.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    sync::LazyLock,
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result};

use crate::{
    TemporaryFailure,
    commands::{CompanionFile, Journal},
    database::CREDITS_TABLE,
    store::Store,
};

pub(crate) const REPEATS_TABLE: &str = "pawl_repeated_credits";
pub(crate) const REPEAT_COLUMNS: &str = "id bigint PRIMARY KEY, credit_id bigint NOT NULL";

/// The file is synced only when its id enters another range of this size, about every 17 s. After a crash of the
/// machine, the end of the stored id's range is therefore above every id that was used.
const SYNC_RANGE_SIZE: i64 = 1 << 24;
const TEXT_OFFSET: u64 = 16;

/// Changes when unsynced writes may have been lost. It is 0 on a system without one, where every write is synced.
static BOOT_ID: LazyLock<u64> = LazyLock::new(|| {
    let text =
        fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default().replace('-', "");
    u128::from_str_radix(text.trim(), 16).map_or(0, |id| id as u64)
});

/// Runs `access` on a file beside `journal`.
pub(crate) fn access_file<T: Default>(
    journal: Option<&mut Journal>,
    kind: CompanionFile,
    access: impl FnOnce(&File) -> io::Result<T>,
) -> Result<T> {
    let Some(journal) = journal else { return Ok(T::default()) };
    (journal.get_companion_file(kind).and_then(access))
        .map_err(|error| TemporaryFailure(error.to_string()))
        .with_context(|| format!("cannot use {}", journal.get_companion_path(kind).display()))
}

/// Runs `access` on the file that has the greatest id of a credit that the instance knows. The text of
/// [`read_limit_entries`] follows the id and the boot id.
fn access_maximum<T: Default>(
    journal: Option<&mut Journal>,
    access: impl FnOnce(&File) -> io::Result<T>,
) -> Result<T> {
    access_file(journal, CompanionFile::LastId, access)
}

/// Returns an id that no used one exceeds. A new file is empty.
fn read_maximum(file: &File) -> io::Result<i64> {
    let mut fields = [[0; 8]; 2];
    file.read_at(fields.as_flattened_mut(), 0)?;
    let (id, boot_id) = (i64::from_be_bytes(fields[0]), u64::from_be_bytes(fields[1]));
    Ok(if [0, *BOOT_ID].contains(&boot_id) { id } else { id | (SYNC_RANGE_SIZE - 1) })
}

fn raise_maximum(file: &File, id: i64) -> io::Result<()> {
    let previous_id = read_maximum(file)?;
    if id <= previous_id {
        return Ok(());
    }
    file.write_all_at([id.to_be_bytes(), BOOT_ID.to_be_bytes()].as_flattened(), 0)?;
    let is_covered = *BOOT_ID != 0 && id / SYNC_RANGE_SIZE == previous_id / SYNC_RANGE_SIZE;
    if is_covered { Ok(()) } else { file.sync_data() }
}

/// Keeps `id` from being used again after a restore, whatever the clock shows.
pub(crate) fn record_id(store: &mut Store, id: i64) -> Result<()> {
    access_maximum(store.journal.as_mut(), |file| raise_maximum(file, id))
}

fn read_text(file: &File) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; file.metadata()?.len().saturating_sub(TEXT_OFFSET) as usize];
    file.read_at(&mut bytes, TEXT_OFFSET).map(|_| bytes)
}

fn write_text(file: &File, bytes: &[u8]) -> io::Result<()> {
    file.write_all_at(bytes, TEXT_OFFSET)?;
    file.set_len(TEXT_OFFSET + bytes.len() as u64).and_then(|()| file.sync_data())
}

/// Returns what the instance has last counted against the credit limit. Call it under the database's lock.
pub(crate) fn read_limit_entries(store: &mut Store) -> Result<Vec<u8>> {
    access_maximum(store.journal.as_mut(), read_text)
}

pub(crate) fn write_limit_entries(store: &mut Store, bytes: &[u8]) -> Result<()> {
    access_maximum(store.journal.as_mut(), |file| write_text(file, bytes))
}

/// Adds the entries of `source` to those of `target`.
pub(crate) fn copy_limit_entries(source: &Journal, target: &mut Journal) -> Result<()> {
    let Ok(source) = File::open(source.get_companion_path(CompanionFile::LastId)) else {
        return Ok(());
    };
    let read_entries = |file: &File| {
        io::Result::Ok(
            serde_json::from_slice::<Vec<serde_json::Value>>(&read_text(file)?).unwrap_or_default(),
        )
    };
    access_maximum(Some(target), |file| {
        let (own_entries, mut entries) = (read_entries(file)?, read_entries(&source)?);
        entries.retain(|it| !own_entries.contains(it));
        if entries.is_empty() {
            return Ok(());
        }
        write_text(file, &serde_json::to_vec(&[own_entries, entries].concat())?)
    })
}

/// Gives `target` the greatest id of `source`. A journal that was copied alone has none.
pub(crate) fn copy_maximum(source: &Journal, target: &mut Journal) -> Result<()> {
    access_maximum(Some(target), |file| {
        match File::open(source.get_companion_path(CompanionFile::LastId)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            source => raise_maximum(file, read_maximum(&source?)?),
        }
    })
}

/// Returns the first of `count` ids for `table`, whose last row has `last_id`. The Unix time in microseconds keeps
/// them above lost ids that no journal has seen. No database writes a million rows a second, and the result is below
/// 2^53 until the year 2255.
pub(crate) fn reserve_ids(
    store: &mut Store,
    table: &str,
    last_id: i64,
    count: usize,
) -> Result<i64> {
    let mut first_id =
        (last_id + 1).max(UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64);
    if table == CREDITS_TABLE {
        let [last_repeat_id] = store.find_last_ids([REPEATS_TABLE])?;
        let recorded_id = access_maximum(store.journal.as_mut(), read_maximum)?;
        first_id = first_id.max(last_repeat_id.max(recorded_id) + 1);
        record_id(store, first_id + count as i64 - 1)?;
    }
    Ok(first_id)
}

/// Gives each of `credit_ids` a second id.
pub(crate) fn repeat_credits(store: &mut Store, credit_ids: &[i64]) -> Result<()> {
    let [last_id] = store.find_last_ids([CREDITS_TABLE])?;
    let first_id = reserve_ids(store, CREDITS_TABLE, last_id, credit_ids.len())?;
    let mut rows =
        (first_id..).zip(credit_ids).map(|(id, credit_id)| vec![id.into(), (*credit_id).into()]);
    store.call_database(|it| it.insert_rows(REPEATS_TABLE, "id, credit_id", &mut rows))
}

/// Returns the second and the first id of up to `limit` credits that a reader at `after_id` has passed, and must get
/// again. `condition` selects rows of `pawl_credits`.
pub(crate) fn list_repeats(
    store: &mut Store,
    condition: &str,
    after_id: i64,
    limit: usize,
) -> Result<Vec<(i64, i64)>> {
    let query = format!(
        "SELECT CAST(id AS text) AS id_text, CAST(credit_id AS text) FROM {REPEATS_TABLE}
         WHERE id > {after_id} AND credit_id <= {after_id}
             AND EXISTS (SELECT 1 FROM {CREDITS_TABLE} AS credit WHERE credit.id = credit_id {condition})
         ORDER BY id LIMIT {limit}"
    );
    store
        .query_rows(&query, &[])?
        .iter()
        .map(|row| Ok((row[0].parse()?, row[1].parse()?)))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn crash_of_the_machine_frees_no_id_whose_write_was_not_synced() {
        let (file, first_id) = (tempfile::tempfile().unwrap(), 5 * SYNC_RANGE_SIZE);
        let last_id = first_id + SYNC_RANGE_SIZE - 1;
        for id in [first_id, last_id - 1, last_id] {
            raise_maximum(&file, id).unwrap();
            assert_eq!(read_maximum(&file).unwrap(), id);
        }
        // Only the first write has reached the disk.
        let fields = [first_id.to_be_bytes(), (!*BOOT_ID).to_be_bytes()];
        file.write_all_at(fields.as_flattened(), 0).unwrap();
        assert_eq!(read_maximum(&file).unwrap(), last_id);
    }
}
