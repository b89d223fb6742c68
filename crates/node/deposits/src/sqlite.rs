//! Credits in a SQLite file.

use std::{
    path, thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use pawl_api::Deposit;
use pawl_client::StreamCursor;
use rusqlite::{Connection, ErrorCode, OptionalExtension, params};

use crate::database::{Database, SCHEMA_VERSION, SELECT_CURSOR, decode_cursor};

const LOCK_TIMEOUT: Duration = Duration::from_secs(60);

/// `amount` is text, because SQLite's integers end at 2^63.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS pawl_cursor (
        id INTEGER PRIMARY KEY CHECK (id = 1),
        version INTEGER NOT NULL,
        checkpoint_height INTEGER NOT NULL,
        cursor TEXT NOT NULL,
        updated_at TEXT NOT NULL
    ) STRICT;
    CREATE TABLE IF NOT EXISTS pawl_credits (
        id INTEGER PRIMARY KEY,
        transaction_hash TEXT NOT NULL UNIQUE,
        checkpoint_height INTEGER NOT NULL,
        receipt_index INTEGER NOT NULL,
        sender TEXT NOT NULL,
        recipient TEXT NOT NULL,
        amount TEXT NOT NULL,
        memo BLOB NOT NULL
    ) STRICT;";

pub(crate) struct SqliteDatabase(Connection);

impl SqliteDatabase {
    pub fn open(path: &str) -> Result<Self> {
        // An absolute path is never one of SQLite's names for a temporary database.
        let connection = Connection::open(path::absolute(path)?)?;
        connection.busy_timeout(LOCK_TIMEOUT)?;
        // The busy timeout does not cover two processes that switch a new file to WAL at once.
        let deadline = Instant::now() + LOCK_TIMEOUT;
        while let Err(error) = connection.pragma_update(None, "journal_mode", "WAL") {
            if error.sqlite_error_code() != Some(ErrorCode::DatabaseBusy)
                || Instant::now() > deadline
            {
                return Err(error.into());
            }
            thread::sleep(Duration::from_millis(10));
        }
        connection.pragma_update(None, "synchronous", "FULL")?;
        Ok(Self(connection))
    }
}

impl Database for SqliteDatabase {
    fn begin_transaction(&mut self) -> Result<()> {
        Ok(self.0.execute_batch("BEGIN IMMEDIATE")?)
    }

    fn create_tables(&mut self) -> Result<()> {
        Ok(self.0.execute_batch(SCHEMA)?)
    }

    fn load_cursor(&mut self) -> Result<Option<StreamCursor>> {
        let row = self.0.query_row(SELECT_CURSOR, [], |row| row.try_into()).optional()?;
        row.map(decode_cursor).transpose()
    }

    fn save_cursor(&mut self, cursor: &StreamCursor) -> Result<()> {
        let (height, text) =
            (i64::try_from(cursor.checkpoint_height)?, serde_json::to_string(cursor)?);
        let statement = "REPLACE INTO pawl_cursor VALUES (1, ?, ?, ?, datetime('now'))";
        self.0.execute(statement, params![SCHEMA_VERSION, height, text])?;
        Ok(())
    }

    fn insert_credits(&mut self, deposits: Vec<Deposit>) -> Result<Vec<Deposit>> {
        let mut statement = self.0.prepare_cached(
            "INSERT INTO pawl_credits VALUES (NULL, ?, ?, ?, ?, ?, ?, ?)
             ON CONFLICT (transaction_hash) DO NOTHING",
        )?;
        let mut inserted = Vec::new();
        for deposit in deposits {
            let receipt = &deposit.receipt;
            let row_count = statement.execute(params![
                receipt.transaction_hash.to_string(),
                i64::try_from(deposit.checkpoint_height)?,
                deposit.index,
                receipt.sender.to_string(),
                receipt.recipient.to_string(),
                receipt.amount.to_string(),
                receipt.memo.as_bytes(),
            ])?;
            inserted.extend((row_count == 1).then_some(deposit));
        }
        Ok(inserted)
    }

    fn commit_transaction(&mut self) -> Result<()> {
        Ok(self.0.execute_batch("COMMIT")?)
    }
}
