//! Where credits and the cursor are stored.

use anyhow::{Context, Result, ensure};
use pawl_api::Deposit;
use pawl_client::StreamCursor;

use crate::{postgres::PostgresDatabase, sqlite::SqliteDatabase};

/// Version of the tables `pawl_cursor` and `pawl_credits`.
pub(crate) const SCHEMA_VERSION: i64 = 1;

/// A connection that runs one transaction at a time. Dropping it rolls that transaction back.
pub trait Database {
    /// Starts a transaction that excludes every other instance of the service.
    fn begin_transaction(&mut self) -> Result<()>;

    /// Creates the tables if they are missing.
    fn create_tables(&mut self) -> Result<()>;

    fn load_cursor(&mut self) -> Result<Option<StreamCursor>>;

    fn save_cursor(&mut self, cursor: &StreamCursor) -> Result<()>;

    /// Inserts, in order, the deposits that have no row yet, and returns them.
    fn insert_credits(&mut self, deposits: Vec<Deposit>) -> Result<Vec<Deposit>>;

    /// Makes the transaction durable.
    fn commit_transaction(&mut self) -> Result<()>;
}

/// Connects to a `postgres://` URL, or opens or creates the SQLite file at any other `location`.
pub fn open_database(location: &str) -> Result<Box<dyn Database>> {
    Ok(match location.split_once("://") {
        Some(("postgres" | "postgresql", _)) => {
            Box::new(PostgresDatabase::connect(location).context("cannot connect to PostgreSQL")?)
        }
        Some((scheme, _)) => anyhow::bail!("database URL scheme is {scheme:?}, expected postgres"),
        // A SQLite file of that name would collect credits that the exchange never reads.
        None if location.contains('=')
            || location.starts_with("postgres:")
            || location.starts_with("postgresql:") =>
        {
            anyhow::bail!(
                "database resembles PostgreSQL settings, expected postgres://USER@HOST/DATABASE or a file path without \"=\""
            )
        }
        None => Box::new(
            SqliteDatabase::open(location).with_context(|| format!("cannot open {location}"))?,
        ),
    })
}

pub(crate) const SELECT_CURSOR: &str = "SELECT version, cursor FROM pawl_cursor";

pub(crate) fn decode_cursor((version, text): (i64, String)) -> Result<StreamCursor> {
    ensure!(
        version == SCHEMA_VERSION,
        "pawl_cursor.version is {version}, expected {SCHEMA_VERSION}"
    );
    serde_json::from_str(&text).context("pawl_cursor.cursor is corrupt")
}
