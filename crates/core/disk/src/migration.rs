//! Converts the SQLite database of format version 1 to a [`DiskStore`].

use std::{collections::BTreeMap, path::Path, sync::Arc};

use borsh::BorshDeserialize;
use pawl_store::{StoreError, StoreReader, StoreResult, Table};
use rusqlite::{Connection, ErrorCode, OpenFlags};
use tracing::info;

use crate::{
    DiskStore,
    chain_store::estimate_store_bytes,
    data_directory::{Content, DATABASE_NAME, DataDirectory, TWO_STORES_MESSAGE},
};

const DATABASE_VERSION: u32 = 1;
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
    let path = data_directory.join(DATABASE_NAME);
    let subject = format!("data_directory file {}", path.display());
    match directory.recover_content()? {
        Content::Empty | Content::Store => return Ok(()),
        Content::CopiedDatabase => {
            require_copied_rows(&path, &directory)
                .map_err(|error| error.into_store_error(subject))?;
            return directory.create_placeholder();
        }
        Content::Database => info!(path = %path.display(), "migrating the chain store"),
    }
    let result = copy_database(&path, &directory).map_err(|error| error.into_store_error(subject));
    let result = result.and_then(|store| verify_rows(&store));
    if let Err(error) = result {
        // Frees the space of the copy.
        directory.abort_creation()?;
        return Err(error);
    }
    directory.commit_creation()?;
    info!("chain store migrated");
    Ok(())
}

fn find_table(name: &str) -> Option<Table> {
    Table::ALL.iter().copied().find(|table| table.get_name() == name)
}

/// For each table, the keys whose rows are outdated, and their values. `None` deletes the key.
type LoggedValues = BTreeMap<Table, BTreeMap<Vec<u8>, Option<Vec<u8>>>>;

fn open_database(path: &Path) -> rusqlite::Result<Connection> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
    Ok(connection)
}

/// Fails unless the store in `directory` has every row of the database at `path`.
fn require_copied_rows(path: &Path, directory: &Arc<DataDirectory>) -> Result<(), CopyError> {
    let (connection, store) = (open_database(path)?, DiskStore::open_locked(directory.clone())?);
    let mut logged_values = read_write_log(&connection)?;
    let subject = format!("data_directory {}", directory.path.display());
    for table in TABLE_NAMES.into_iter().filter_map(find_table) {
        let values = logged_values.remove(&table).unwrap_or_default();
        visit_table(&connection, table, values, |key, value| {
            let is_copied = store.get(table, key)?.as_deref() == Some(value);
            is_copied.then_some(()).ok_or_else(|| StoreError::io(&subject, TWO_STORES_MESSAGE))
        })?;
    }
    Ok(())
}

fn copy_database(path: &Path, directory: &Arc<DataDirectory>) -> Result<DiskStore, CopyError> {
    let connection = open_database(path)?;
    let version: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    let schema_count: u32 =
        connection.query_row("SELECT count(*) FROM sqlite_schema", [], |row| row.get(0))?;
    match (version, schema_count) {
        (DATABASE_VERSION, _) => {}
        // Its creation was interrupted.
        (0, 0) => return DiskStore::create_incomplete(directory.clone(), |_, _| Ok(())),
        _ => {
            let subject = format!("the format version of {}", path.display());
            return Err(StoreError::mismatch(subject, version, DATABASE_VERSION).into());
        }
    }
    let report: String = connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    if report != "ok" {
        return Err(CopyError::Integrity(report));
    }
    let mut logged_values = read_write_log(&connection)?;
    let (required_bytes, free_bytes) =
        (estimate_copy_bytes(&connection, &logged_values)?, directory.read_free_bytes()?);
    if free_bytes < required_bytes {
        let reason = format!(
            "its migration needs {} MiB of free space, and the disk has {} MiB; the database is \
             unchanged, so release 0.1.0 still runs on it",
            required_bytes.div_ceil(1 << 20),
            free_bytes >> 20
        );
        return Err(StoreError::io(path.display(), reason).into());
    }
    DiskStore::create_incomplete(directory.clone(), |table, loader| {
        if !TABLE_NAMES.contains(&table.get_name()) {
            return Ok(());
        }
        info!(?table, "copying a table");
        let values = logged_values.remove(&table).unwrap_or_default();
        visit_table(&connection, table, values, |key, value| loader.add_row(key, value))
    })
}

fn estimate_copy_bytes(connection: &Connection, values: &LoggedValues) -> Result<u64, CopyError> {
    let (mut row_count, mut byte_count) = (0, 0);
    for table in TABLE_NAMES.into_iter().filter_map(find_table) {
        let query = format!("SELECT count(*), total(length(key) + length(value)) FROM [{table:?}]");
        let sums: (i64, f64) = connection.query_row(&query, [], |row| row.try_into())?;
        row_count += sums.0 as u64;
        byte_count += sums.1 as u64;
    }
    for (key, value) in values.values().flatten() {
        row_count += 1;
        byte_count += (key.len() + value.as_ref().map_or(0, Vec::len)) as u64;
    }
    Ok(estimate_store_bytes(row_count, byte_count))
}

/// Passes the rows of `table` to `visit_row`, with `logged_values` applied.
fn visit_table(
    connection: &Connection,
    table: Table,
    logged_values: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    mut visit_row: impl FnMut(&[u8], &[u8]) -> StoreResult<()>,
) -> Result<(), CopyError> {
    let mut add_row = |(key, value): (Vec<u8>, Option<Vec<u8>>)| {
        value.map_or(Ok(()), |value| visit_row(&key, &value))
    };
    let mut statement =
        connection.prepare(&format!("SELECT key, value FROM [{table:?}] ORDER BY key"))?;
    let (mut rows, mut logged_rows) = (statement.query([])?, logged_values.into_iter().peekable());
    while let Some(row) = rows.next()? {
        let (key, value): (Vec<u8>, Vec<u8>) = row.try_into()?;
        while let Some(logged_row) = logged_rows.next_if(|(other, _)| *other < key) {
            add_row(logged_row)?;
        }
        add_row(logged_rows.next_if(|(other, _)| *other == key).unwrap_or((key, Some(value))))?;
    }
    Ok(logged_rows.try_for_each(add_row)?)
}

/// Returns the writes that had not reached their tables. Version 1 kept them below 128 MiB.
fn read_write_log(connection: &Connection) -> Result<LoggedValues, CopyError> {
    let mut statement =
        connection.prepare("SELECT sequence, writes FROM write_log ORDER BY sequence")?;
    let (mut rows, mut values, mut next_sequence) =
        (statement.query([])?, LoggedValues::new(), None);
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
            let values = values.entry(table).or_default();
            match write {
                LoggedWrite::Buffered(value) => values.insert(key, value),
                LoggedWrite::Direct => values.remove(&key),
            };
        }
    }
    Ok(values)
}
