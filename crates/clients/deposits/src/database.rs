//! What differs between the database systems.

use std::{
    collections::HashSet,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, bail, ensure};
use pawl_api::Deposit;
use pawl_certificate::Hash;
use pawl_client::SecretUrl;

use crate::{postgres::PostgresDatabase, sqlite::SqliteDatabase};

pub(crate) const CREDITS_TABLE: &str = "pawl_credits";
pub(crate) const INTERNAL_TRANSFERS_TABLE: &str = "pawl_internal_transfers";

pub(crate) const TRANSFER_TABLES: [&str; 2] = [CREDITS_TABLE, INTERNAL_TRANSFERS_TABLE];

/// The columns of a table of transfers.
pub(crate) const INSERTED_COLUMNS: &str = "id, transaction_hash, checkpoint_height, receipt_index, \
    sender, recipient, amount, memo, output_index, certified_at";

/// The `transaction_hash` and `output_index` that identify a row of a table of transfers.
pub(crate) type TransferKey = (Hash, u32);

/// A transaction of a chain without outputs counts as output 0.
pub(crate) fn get_transfer_key(transfer: &Deposit) -> TransferKey {
    (transfer.receipt.transaction_hash, transfer.receipt.output_index.unwrap_or(0))
}

/// Returns the value of the column `certified_at`, in RFC 3339.
pub(crate) fn format_certified_time(transfer: &Deposit) -> Option<String> {
    /// The end of the year 9999, above which formatting panics.
    const MAX_TIME_MS: u64 = 253_402_300_799_999;
    let time = UNIX_EPOCH + Duration::from_millis(transfer.certified_time_ms?.min(MAX_TIME_MS));
    Some(humantime::format_rfc3339_millis(time).to_string())
}

/// A connection that runs one transaction at a time. Dropping it rolls that transaction back.
pub(crate) trait Database {
    /// Starts a transaction. If it `is_exclusive`, it waits for and blocks every other exclusive
    /// one. Otherwise it reads one snapshot.
    fn begin_transaction(&mut self, is_exclusive: bool) -> Result<()>;

    /// Lets the current transaction be idle for any time.
    fn disable_idle_timeout(&mut self) -> Result<()> {
        Ok(())
    }

    /// Creates the tables for the chain `chain_id` that are missing, and migrates older ones.
    fn create_tables(&mut self, chain_id: &str) -> Result<()>;

    /// Fails if the pages of the tables are inconsistent.
    fn check_pages(&mut self) -> Result<()>;

    /// Runs a `statement` whose parameters and columns are all text. `$1` must occur before `$2`.
    fn query_rows(&mut self, statement: &str, parameters: &[&str]) -> Result<Vec<Vec<String>>>;

    /// Returns the keys of those of `transfers` that have a row in `table`. May return further keys of `table`.
    fn find_transfers(
        &mut self,
        table: &str,
        transfers: &[Deposit],
    ) -> Result<HashSet<TransferKey>>;

    /// Inserts `transfers` with ascending ids of at least `first_id`, and returns the keys of those
    /// that `conflict_clause` does not skip.
    fn insert_transfers(
        &mut self,
        table: &str,
        transfers: &[&Deposit],
        first_id: i64,
        conflict_clause: &str,
    ) -> Result<HashSet<TransferKey>>;

    fn has_index(&mut self, name: &str) -> Result<bool>;

    /// Appends one row for each of `addresses`, in order, to `pawl_address_changes`.
    fn insert_address_changes(
        &mut self,
        addresses: &[String],
        action: &str,
        first_height: i64,
    ) -> Result<()>;

    /// Makes the transaction durable.
    fn commit_transaction(&mut self) -> Result<()>;
}

/// Connects to a `postgres://` URL, or opens or creates the SQLite file at any other `location`.
pub(crate) fn open_database(
    location: &SecretUrl,
    schema: Option<&str>,
) -> Result<Box<dyn Database>> {
    let text = location.expose_secret();
    if text.starts_with("postgres://") || text.starts_with("postgresql://") {
        let database = PostgresDatabase::connect(text, schema);
        return Ok(Box::new(database.with_context(|| format!("cannot connect to {location}"))?));
    }
    // A SQLite file of that name would collect credits that the exchange never reads.
    if text.contains("://")
        || text.contains('=')
        || text.starts_with("postgres:")
        || text.starts_with("postgresql:")
        || text.split_once('@').is_some_and(|(user_info, _)| user_info.contains(':'))
    {
        bail!(
            "--database resembles connection settings, expected postgres://USER@HOST/DATABASE or a file path without \"=\""
        );
    }
    ensure!(schema.is_none(), "--schema needs a postgres:// database");
    Ok(Box::new(SqliteDatabase::open(text).with_context(|| format!("cannot open {text}"))?))
}
