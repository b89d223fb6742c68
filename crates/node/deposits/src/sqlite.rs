//! Credits in a SQLite file.

use std::{
    collections::HashSet,
    fs,
    os::unix::fs::MetadataExt,
    path::{self, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use pawl_api::Deposit;
use rusqlite::{Connection, ErrorCode, params, params_from_iter};

use crate::{
    database::{CREDITS_TABLE, Database, INTERNAL_TRANSFERS_TABLE},
    watchdog::OPERATION_TIMEOUT,
};

/// `amount` is text, because SQLite's integers end at 2^63.
const TRANSFER_COLUMNS: &str = "
    id INTEGER PRIMARY KEY,
    transaction_hash TEXT NOT NULL UNIQUE,
    checkpoint_height INTEGER NOT NULL,
    receipt_index INTEGER NOT NULL,
    sender TEXT NOT NULL,
    recipient TEXT NOT NULL,
    amount TEXT NOT NULL,
    memo BLOB NOT NULL";

const CURSOR_COLUMNS: &str = "
    id INTEGER PRIMARY KEY CHECK (id = 1),
    version INTEGER NOT NULL,
    checkpoint_height INTEGER NOT NULL,
    cursor TEXT NOT NULL,
    updated_at TEXT NOT NULL";

const ADDRESS_CHANGE_COLUMNS: &str = "
    id INTEGER PRIMARY KEY,
    address TEXT NOT NULL,
    action TEXT NOT NULL,
    first_height INTEGER NOT NULL";

const TABLES: [(&str, &str); 5] = [
    ("pawl_cursor", CURSOR_COLUMNS),
    (CREDITS_TABLE, TRANSFER_COLUMNS),
    (INTERNAL_TRANSFERS_TABLE, TRANSFER_COLUMNS),
    ("pawl_address_changes", ADDRESS_CHANGE_COLUMNS),
    (
        "pawl_conflicts",
        "reason TEXT NOT NULL, certificate TEXT NOT NULL, detected_at TEXT NOT NULL",
    ),
];

pub(crate) struct SqliteDatabase {
    connection: Connection,
    path: PathBuf,
    inode: u64,
}

impl SqliteDatabase {
    pub fn open(path: &str) -> Result<Self> {
        // An absolute path is never one of SQLite's names for a temporary database.
        let path = path::absolute(path)?;
        let connection = Connection::open(&path)?;
        connection.busy_timeout(OPERATION_TIMEOUT)?;
        // The busy timeout does not cover two processes that switch a new file to WAL at once.
        let deadline = Instant::now() + OPERATION_TIMEOUT;
        while let Err(error) = connection.pragma_update(None, "journal_mode", "WAL") {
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

impl Database for SqliteDatabase {
    fn begin_transaction(&mut self, is_exclusive: bool) -> Result<()> {
        // Cached pages would hide that a backup was copied over the file.
        self.connection.execute_batch("PRAGMA shrink_memory")?;
        self.connection.execute_batch(if is_exclusive { "BEGIN IMMEDIATE" } else { "BEGIN" })?;
        ensure!(
            fs::metadata(&self.path).is_ok_and(|metadata| metadata.ino() == self.inode),
            "{} was deleted or replaced while the service ran",
            self.path.display()
        );
        Ok(())
    }

    fn create_tables(&mut self, _chain_id: &str) -> Result<()> {
        for (table, columns) in TABLES {
            let statement = format!("CREATE TABLE IF NOT EXISTS {table} ({columns}) STRICT");
            self.connection.execute_batch(&statement)?;
        }
        Ok(())
    }

    fn check_pages(&mut self) -> Result<()> {
        for (table, _) in TABLES {
            let problems = self.query_rows(&format!("PRAGMA quick_check({table})"), &[])?.concat();
            ensure!(problems == ["ok"], "{table} is corrupt: {}", problems[0]);
        }
        Ok(())
    }

    fn query_rows(&mut self, statement: &str, parameters: &[&str]) -> Result<Vec<Vec<String>>> {
        let mut statement = self.connection.prepare(statement)?;
        let column_count = statement.column_count();
        let rows = statement.query_map(params_from_iter(parameters), |row| {
            (0..column_count).map(|index| row.get(index)).collect()
        })?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    fn find_transfers(
        &mut self,
        table: &str,
        transaction_hashes: &[String],
    ) -> Result<HashSet<String>> {
        let query = format!("SELECT 1 FROM {table} WHERE transaction_hash = ?");
        let (mut statement, mut found) = (self.connection.prepare_cached(&query)?, HashSet::new());
        for hash in transaction_hashes {
            found.extend(statement.exists([hash])?.then(|| hash.clone()));
        }
        Ok(found)
    }

    fn insert_transfers(&mut self, table: &str, transfers: &[&Deposit]) -> Result<HashSet<String>> {
        let mut statement = self.connection.prepare_cached(&format!(
            "INSERT INTO {table}
                 (transaction_hash, checkpoint_height, receipt_index, sender, recipient, amount, memo)
             VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT (transaction_hash) DO NOTHING"
        ))?;
        let mut inserted = HashSet::new();
        for Deposit { receipt, checkpoint_height, index } in transfers {
            let hash = receipt.transaction_hash.to_string();
            let row_count = statement.execute(params![
                hash,
                i64::try_from(*checkpoint_height)?,
                index,
                receipt.sender.to_string(),
                receipt.recipient.to_string(),
                receipt.amount.to_string(),
                receipt.memo.as_bytes(),
            ])?;
            inserted.extend((row_count == 1).then_some(hash));
        }
        Ok(inserted)
    }

    fn insert_address_changes(
        &mut self,
        addresses: &[String],
        action: &str,
        first_height: i64,
    ) -> Result<()> {
        let mut statement = self.connection.prepare_cached(
            "INSERT INTO pawl_address_changes (address, action, first_height) VALUES (?, ?, ?)",
        )?;
        for address in addresses {
            statement.execute(params![address, action, first_height])?;
        }
        Ok(())
    }

    fn commit_transaction(&mut self) -> Result<()> {
        Ok(self.connection.execute_batch("COMMIT")?)
    }
}
