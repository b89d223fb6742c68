//! Credits in a SQLite file.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{self, Path, PathBuf},
    thread,
    time::{Duration, Instant, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use rusqlite::{
    Connection, ErrorCode, Row, Statement, ffi::SQLITE_CONSTRAINT_UNIQUE, params_from_iter,
};

use crate::{
    database::{Database, DuplicateKey, Rows},
    failure::TemporaryFailure,
    schema::TABLES,
    watchdog::OPERATION_TIMEOUT,
};

/// A transaction whose changed pages exceed the cache writes them repeatedly. Each one starts with
/// an empty cache, so only a large one uses this much.
const WRITE_CACHE_KIB: i64 = 512 << 10;
/// Lookups in the order of an index read each page once, and are fastest if they reuse few buffers.
const READ_CACHE_KIB: i64 = 512;

/// SQLite's own handler backs off to 100 ms, and then misses the pauses of a busy writer.
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Each part of a statement that only PostgreSQL accepts, and its replacement. `amount` is text, because
/// SQLite's integers end at 2^63.
const TRANSLATIONS: [(&str, &str); 6] = [
    (" GENERATED ALWAYS AS IDENTITY", ""),
    (" OVERRIDING SYSTEM VALUE", ""),
    (" bigint", " INTEGER"),
    (" numeric(20)", " TEXT"),
    (" timestamptz", " TEXT"),
    (" bytea", " BLOB"),
];

const SELECT_REFERENCES: &str = "
    SELECT entry.name FROM sqlite_schema AS entry, pragma_foreign_key_list(entry.name) AS reference
    WHERE entry.type = 'table' AND reference.\"table\" = $1 COLLATE NOCASE";

pub(crate) struct SqliteDatabase {
    connection: Connection,
    path: PathBuf,
    inode: u64,
}

impl SqliteDatabase {
    pub fn open(path: &str) -> Result<Self> {
        // An absolute path is never one of SQLite's names for a temporary database.
        let path = path::absolute(path)?;
        let mut connection = Connection::open(&path).map_err(|error| {
            // With a valid path, the volume is full or read-only, or the process has no free descriptor.
            match path.parent().is_some_and(|it| it.is_dir()) && !path.exists() {
                true => TemporaryFailure(format!("cannot create the file: {error}")).into(),
                false => anyhow::Error::from(error),
            }
        })?;
        connection.busy_handler(Some(|attempt_count: i32| {
            thread::sleep(LOCK_POLL_INTERVAL);
            LOCK_POLL_INTERVAL * attempt_count.unsigned_abs() < OPERATION_TIMEOUT
        }))?;
        // The busy timeout does not cover two processes that switch a new file to WAL at once.
        let deadline = Instant::now() + OPERATION_TIMEOUT;
        while let Err(error) = connection.pragma_update(None, "journal_mode", "WAL") {
            // The database file is open, so the path is valid. The volume may have no free inode.
            if error.sqlite_error_code() == Some(ErrorCode::CannotOpen) {
                let message = format!("cannot create the -wal and -shm files: {error}");
                return Err(TemporaryFailure(message).into());
            }
            if error.sqlite_error_code() != Some(ErrorCode::DatabaseBusy)
                || Instant::now() > deadline
            {
                return Err(error.into());
            }
            thread::sleep(Duration::from_millis(10));
        }
        connection.pragma_update(None, "synchronous", "FULL")?;
        Ok(Self { connection, inode: fs::metadata(&path)?.ino(), path })
    }
}

/// Returns a value that differs for a copy of the file, which may get the inode of the deleted original.
pub(crate) fn identify_file(path: &Path) -> Result<String> {
    let metadata = fs::metadata(path)?;
    let creation_time = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{}/{}", metadata.ino(), creation_time.unwrap_or_default().as_nanos()))
}

fn append_rows(
    statement: &mut Statement,
    parameters: &[&str],
    rows: &mut Vec<Vec<String>>,
) -> Result<()> {
    let column_count = statement.column_count();
    let read_row = |row: &Row| (0..column_count).map(|index| row.get(index)).collect();
    for row in statement.query_map(params_from_iter(parameters), read_row)? {
        rows.push(row?);
    }
    Ok(())
}

impl Database for SqliteDatabase {
    fn query_location(&mut self) -> Result<String> {
        Ok(fs::canonicalize(&self.path)?.display().to_string())
    }

    fn get_directory(&self) -> Option<&Path> {
        self.path.parent()
    }

    fn query_incarnation(&mut self) -> Result<String> {
        identify_file(&self.path)
    }

    fn begin_transaction(&mut self, is_exclusive: bool) -> Result<()> {
        // Cached pages would hide that a backup was copied over the file.
        self.connection.execute_batch("PRAGMA shrink_memory")?;
        self.connection.pragma_update(None, "cache_size", -READ_CACHE_KIB)?;
        self.connection.execute_batch(if is_exclusive { "BEGIN IMMEDIATE" } else { "BEGIN" })?;
        ensure!(
            fs::metadata(&self.path).is_ok_and(|metadata| metadata.ino() == self.inode),
            "{} was deleted or replaced while the service ran",
            self.path.display()
        );
        Ok(())
    }

    fn begin_cache_transaction(&mut self) -> Result<()> {
        self.connection.pragma_update(None, "synchronous", "NORMAL")?;
        self.begin_transaction(true)
    }

    /// Rebuilds `table`, and keeps the operator's columns, indexes, triggers and views.
    fn drop_hash_constraint(&mut self, table: &str) -> Result<()> {
        const OLD_COLUMN: &str = "transaction_hash TEXT NOT NULL UNIQUE";
        let query = "SELECT sql FROM sqlite_schema WHERE tbl_name = $1 COLLATE NOCASE AND sql IS NOT NULL ORDER BY type <> 'table'";
        let statements = self.query_rows(query, &[table])?.concat();
        // Dropping the table would also run a foreign key's ON DELETE action.
        if !statements[0].contains(OLD_COLUMN)
            || !self.query_rows(SELECT_REFERENCES, &[table])?.is_empty()
        {
            return Ok(());
        }
        tracing::info!(table, "migrating; this copies every row once");
        let create_table = statements[0].replace(OLD_COLUMN, "transaction_hash TEXT NOT NULL");
        // With `legacy_alter_table`, views and other tables' triggers keep the table's name.
        self.connection.execute_batch(&format!(
            "PRAGMA legacy_alter_table = ON;
             ALTER TABLE {table} RENAME TO pawl_migration;
             PRAGMA legacy_alter_table = OFF;
             {create_table}"
        ))?;
        let query = "SELECT format('\"%w\"', name) FROM pragma_table_info($1)";
        let columns = self.query_rows(query, &[table])?.concat().join(",");
        self.connection.execute_batch(&format!(
            "INSERT INTO {table} ({columns}) SELECT {columns} FROM pawl_migration; DROP TABLE pawl_migration"
        ))?;
        statements[1..]
            .iter()
            .try_for_each(|statement| Ok(self.connection.execute_batch(statement)?))
    }

    fn check_pages(&mut self, should_check_indexes: bool) -> Result<()> {
        let pragma = if should_check_indexes { "integrity_check" } else { "quick_check" };
        for (table, _) in TABLES {
            let problems = self.query_rows(&format!("PRAGMA {pragma}({table})"), &[])?.concat();
            ensure!(problems == ["ok"], "{table} is corrupt: {}", problems[0]);
        }
        Ok(())
    }

    fn execute_statement(&mut self, statement: &str) -> Result<()> {
        let suffix = if statement.starts_with("CREATE TABLE") { " STRICT" } else { "" };
        let translate = |text: String, (from, to): &(&str, &str)| text.replace(from, to);
        let statement = TRANSLATIONS.iter().fold(format!("{statement}{suffix}"), translate);
        self.connection.pragma_update(None, "cache_size", -WRITE_CACHE_KIB)?;
        Ok(self.connection.execute_batch(&statement)?)
    }

    fn query_rows(&mut self, statement: &str, parameters: &[&str]) -> Result<Vec<Vec<String>>> {
        let mut rows = Vec::new();
        append_rows(&mut self.connection.prepare(statement)?, parameters, &mut rows)?;
        Ok(rows)
    }

    fn query_each(&mut self, query: &str, keys: &[String]) -> Result<Vec<Vec<String>>> {
        let (mut statement, mut rows) = (self.connection.prepare_cached(query)?, Vec::new());
        keys.iter().try_for_each(|key| append_rows(&mut statement, &[key], &mut rows))?;
        Ok(rows)
    }

    fn insert_rows(&mut self, table: &str, columns: &str, rows: Rows) -> Result<()> {
        let parameters = Vec::from_iter(columns.split(',').map(|_| "?")).join(",");
        let statement = format!("INSERT INTO {table} ({columns}) VALUES ({parameters})");
        let mut statement = self.connection.prepare_cached(&statement)?;
        self.connection.pragma_update(None, "cache_size", -WRITE_CACHE_KIB)?;
        rows.enumerate().try_for_each(|(index, row)| {
            match statement.execute(params_from_iter(row)) {
                Err(error)
                    if error.sqlite_extended_error_code() == Some(SQLITE_CONSTRAINT_UNIQUE) =>
                {
                    Err(error).context(DuplicateKey(index))
                }
                result => Ok(result.map(drop)?),
            }
        })
    }

    fn format_hex_expression(&self, column: &str) -> String {
        format!("hex({column})")
    }

    fn format_time_expression(&self, column: &str) -> String {
        column.into()
    }

    fn has_relation(&mut self, name: &str) -> Result<bool> {
        Ok(!self.query_rows("SELECT name FROM sqlite_schema WHERE name = $1", &[name])?.is_empty())
    }

    fn prepare_view(&mut self, name: &str, _columns: &str, query: &str) -> Result<String> {
        let rows = self.query_rows("SELECT sql FROM sqlite_schema WHERE name = $1", &[name])?;
        if rows.first().is_some_and(|row| !row[0].ends_with(query)) {
            self.execute_statement(&format!("DROP VIEW {name}"))?;
        }
        Ok(query.into())
    }

    fn has_column(&mut self, table: &str, name: &str) -> Result<bool> {
        let query = "SELECT name FROM pragma_table_info($1) WHERE name = $2";
        Ok(!self.query_rows(query, &[table, name])?.is_empty())
    }
}

#[test]
fn wal_file_that_cannot_be_created_is_a_temporary_failure() {
    let directory = tempfile::tempdir().unwrap();
    let path = format!("{}/deposits.sqlite", directory.path().display());
    drop(SqliteDatabase::open(&path).unwrap());
    std::os::unix::fs::symlink(directory.path().join("missing/file"), format!("{path}-wal"))
        .unwrap();
    assert!(SqliteDatabase::open(&path).is_err_and(|error| crate::is_temporary_failure(&error)));
}
