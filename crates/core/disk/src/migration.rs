//! Converts the SQLite database of format version 1 to a [`DiskStore`].

use std::{collections::BTreeMap, mem, path::Path, sync::Arc};

use borsh::BorshDeserialize;
use pawl_store::{Batch, Store, StoreError, StoreReader, StoreResult, Table, Write};
use rusqlite::{Connection, ErrorCode, OpenFlags};
use tracing::info;

use crate::{
    DiskStore,
    data_directory::{Content, DATABASE_NAME, DataDirectory},
};

const DATABASE_VERSION: u32 = 1;
const BATCH_BYTES: usize = 256 << 10;
/// The tables of version 1. Those that [`Table`] no longer has are not copied.
const TABLE_NAMES: [&str; 22] = [
    "Metadata",
    "BlockIndex",
    "Blocks",
    "Bodies",
    "Pivot",
    "SideWeights",
    "UnmergedBlocks",
    "Accounts",
    "Stakes",
    "Receipts",
    "TransactionIndex",
    "LatestRecords",
    "LatestBlocks",
    "LatestAccounts",
    "LatestTransactions",
    "ClientTransactions",
    "OverflowTransactions",
    "DisplacedTransactions",
    "Certificates",
    "Committees",
    "StakeTables",
    "AddressRecords",
];

/// A write in the table `write_log`, whose rows are newer than those of the other tables.
#[derive(BorshDeserialize)]
enum LoggedWrite {
    /// `None` deletes the key.
    Buffered(Option<Vec<u8>>),
    /// The key's table has the value.
    Direct,
}

#[derive(Debug, thiserror::Error)]
enum CopyError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Database(#[from] rusqlite::Error),
    #[error("integrity_check reports: {0}")]
    Integrity(String),
    #[error("row {0} of write_log is missing or malformed")]
    WriteLog(i64),
}

impl CopyError {
    fn into_store_error(self, subject: String) -> StoreError {
        // `Unknown` is a missing table or column.
        let is_damage = |code| {
            matches!(
                code,
                ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown
            )
        };
        match self {
            Self::Store(error) => error,
            Self::Database(error) if !error.sqlite_error_code().is_none_or(is_damage) => {
                StoreError::io(subject, error)
            }
            error => StoreError::corrupt(subject, error),
        }
    }
}

/// Migrates `data_directory` if it has format version 1, and does nothing otherwise.
///
/// That version has no checksums, so the copy is kept only if `verify_rows` accepts it. Until then
/// the database keeps its rows, and an interrupted migration starts again.
pub fn migrate_data_directory(
    data_directory: &Path,
    verify_rows: impl FnOnce(&dyn StoreReader) -> StoreResult<()>,
) -> StoreResult<()> {
    let directory = Arc::new(DataDirectory::lock(data_directory)?);
    if directory.recover_content()? != Content::Database {
        return Ok(());
    }
    let path = data_directory.join(DATABASE_NAME);
    info!(path = %path.display(), "migrating the chain store");
    let subject = format!("data_directory file {}", path.display());
    let result = DiskStore::create_incomplete(directory.clone()).and_then(|store| {
        copy_database(&path, &store).map_err(|error| error.into_store_error(subject))?;
        verify_rows(&store)?;
        store.sync()
    });
    if let Err(error) = result {
        // Frees the space of the copy.
        directory.recover_content()?;
        return Err(error);
    }
    directory.commit_creation()?;
    info!("chain store migrated");
    Ok(())
}

fn find_table(name: &str) -> Option<Table> {
    Table::ALL.iter().copied().find(|table| table.get_name() == name)
}

fn create_write(table: Table, key: Vec<u8>, value: Option<Vec<u8>>) -> Write {
    Write { table, key: key.into(), value: value.map(Into::into) }
}

fn copy_database(path: &Path, store: &DiskStore) -> Result<(), CopyError> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
    let version: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    let schema_count: u32 =
        connection.query_row("SELECT count(*) FROM sqlite_schema", [], |row| row.get(0))?;
    match (version, schema_count) {
        (DATABASE_VERSION, _) => {}
        // Its creation was interrupted.
        (0, 0) => return Ok(()),
        _ => {
            let subject = format!("the format version of {}", path.display());
            return Err(StoreError::mismatch(subject, version, DATABASE_VERSION).into());
        }
    }
    let report: String = connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    if report != "ok" {
        return Err(CopyError::Integrity(report));
    }
    let mut writer = BatchWriter { store, batch: Batch::default(), byte_count: 0 };
    for table in TABLE_NAMES.into_iter().filter_map(find_table) {
        info!(?table, "copying a table");
        let mut statement = connection.prepare(&format!("SELECT key, value FROM [{table:?}]"))?;
        let mut rows = statement.query([])?;
        while let Some(row) = rows.next()? {
            writer.add_write(create_write(table, row.get(0)?, Some(row.get(1)?)))?;
        }
    }
    for write in read_write_log(&connection)? {
        writer.add_write(write)?;
    }
    Ok(store.write(writer.batch)?)
}

/// Returns the writes that had not reached their tables. Version 1 kept them below 128 MiB.
fn read_write_log(connection: &Connection) -> Result<impl Iterator<Item = Write>, CopyError> {
    let mut statement =
        connection.prepare("SELECT sequence, writes FROM write_log ORDER BY sequence")?;
    let (mut rows, mut values, mut next_sequence) = (statement.query([])?, BTreeMap::new(), None);
    while let Some(row) = rows.next()? {
        let (sequence, bytes): (i64, Vec<u8>) = row.try_into()?;
        if let Some(expected) = next_sequence.replace(sequence.wrapping_add(1))
            && sequence != expected
        {
            return Err(CopyError::WriteLog(expected));
        }
        let mut bytes = &bytes[..];
        while !bytes.is_empty() {
            let (name, key, write) = <(String, Vec<u8>, LoggedWrite)>::deserialize(&mut bytes)
                .ok()
                .filter(|(name, ..)| TABLE_NAMES.contains(&name.as_str()))
                .ok_or(CopyError::WriteLog(sequence))?;
            let Some(table) = find_table(&name) else { continue };
            match write {
                LoggedWrite::Buffered(value) => values.insert((table, key), value),
                LoggedWrite::Direct => values.remove(&(table, key)),
            };
        }
    }
    Ok(values.into_iter().map(|((table, key), value)| create_write(table, key, value)))
}

struct BatchWriter<'a> {
    store: &'a DiskStore,
    batch: Batch,
    byte_count: usize,
}

impl BatchWriter<'_> {
    fn add_write(&mut self, write: Write) -> StoreResult<()> {
        self.byte_count += write.key.len() + write.value.as_deref().map_or(0, <[u8]>::len);
        if write.key.len() > pawl_store::MAX_KEY_BYTES {
            return Err(StoreError::corrupt_row(write.table, &write.key, "the key is too long"));
        }
        self.batch.writes.push(write);
        if self.byte_count >= BATCH_BYTES {
            self.byte_count = 0;
            self.store.write(mem::take(&mut self.batch))?;
        }
        Ok(())
    }
}
