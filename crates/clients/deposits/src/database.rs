//! What differs between the database systems.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use pawl_api::Deposit;
use pawl_certificate::Hash;
use pawl_client::SecretUrl;
pub(crate) use rusqlite::types::Value;

use crate::{postgres::PostgresDatabase, postgres_session::ServerIdentity, sqlite::SqliteDatabase};

pub(crate) const CREDITS_TABLE: &str = "pawl_credits";
pub(crate) const INTERNAL_TRANSFERS_TABLE: &str = "pawl_internal_transfers";

pub(crate) const TRANSFER_TABLES: [&str; 2] = [CREDITS_TABLE, INTERNAL_TRANSFERS_TABLE];

/// The columns of a table of transfers.
pub(crate) const INSERTED_COLUMNS: &str = "id, transaction_hash, checkpoint_height, receipt_index, \
    sender, recipient, amount, memo, output_index, certified_at, label, derivation_index, \
    block_height, block_hash, descriptor_label";

/// The `transaction_hash` and `output_index` that identify a row of a table of transfers.
pub type TransferKey = (Hash, u32);

pub(crate) type Rows<'a> = &'a mut dyn Iterator<Item = Vec<Value>>;

/// A row violates a unique index. The value is the number of leading rows that are inserted.
#[derive(Debug, thiserror::Error)]
#[error("a row has a duplicate key")]
pub(crate) struct DuplicateKey(pub usize);

#[derive(Clone, Debug)]
pub struct DatabaseConfig {
    /// A `postgres://` URL, or the path of a SQLite file.
    pub location: SecretUrl,
    /// The PostgreSQL schema of the tables. By default `search_path` selects it.
    pub schema: Option<String>,
}

/// A transaction of a chain without outputs counts as output 0.
pub(crate) fn get_transfer_key(transfer: &Deposit) -> TransferKey {
    (transfer.receipt.transaction_hash, transfer.receipt.output_index.unwrap_or(0))
}

/// A connection that runs one transaction at a time. Dropping it rolls that transaction back.
pub(crate) trait Database {
    /// Limits the wait for each later response of a server.
    fn set_timeout(&mut self, _timeout: Duration) {}

    fn get_server(&self) -> Option<ServerIdentity> {
        None
    }

    /// Names the tables independently of their content, without a secret.
    fn query_location(&mut self) -> Result<String>;

    /// Returns the directory of a database that is a file.
    fn get_directory(&self) -> Option<&Path> {
        None
    }

    /// Returns a value that a promotion, or a restore to a new file or new tables, changes.
    fn query_incarnation(&mut self) -> Result<String>;

    /// Starts a transaction. If it `is_exclusive`, it waits for and blocks every other exclusive
    /// one. Otherwise it reads one snapshot.
    fn begin_transaction(&mut self, is_exclusive: bool) -> Result<()>;

    /// Starts a transaction that writes only a cache. It waits for and blocks others of its kind, and its
    /// commit does not wait for the disk. The connection must run no other write.
    fn begin_cache_transaction(&mut self) -> Result<()>;

    /// Lets the current transaction be idle for any time.
    fn disable_idle_timeout(&mut self) -> Result<()> {
        Ok(())
    }

    /// Decides where the tables for the chain `chain_id` are, or will be.
    fn select_schema(&mut self, _chain_id: &str) -> Result<()> {
        Ok(())
    }

    /// Removes from `table` the constraint on `transaction_hash` that schema versions 1 and 2 had. Keeps it
    /// if a foreign key needs it: it holds on every chain that those versions could read.
    fn drop_hash_constraint(&mut self, table: &str) -> Result<()>;

    /// Lets the rows of `table`, which has no primary key, be deleted while it is replicated.
    fn set_replica_identity(&mut self, _table: &str) -> Result<()> {
        Ok(())
    }

    /// Fails if the pages of the tables are inconsistent. `should_check_indexes` adds a slow comparison
    /// of each table with its indexes. A server checks its files by itself.
    fn check_pages(&mut self, _should_check_indexes: bool) -> Result<()> {
        Ok(())
    }

    /// Runs a `statement` in the dialect of PostgreSQL.
    fn execute_statement(&mut self, statement: &str) -> Result<()>;

    /// Runs a `statement` whose parameters and columns are all text. `$1` must occur before `$2`.
    fn query_rows(&mut self, statement: &str, parameters: &[&str]) -> Result<Vec<Vec<String>>>;

    /// Returns the rows of `query` for each of `keys` as `$1`, by one lookup in an index for each.
    fn query_each(&mut self, query: &str, keys: &[String]) -> Result<Vec<Vec<String>>>;

    /// Inserts `rows` into the `columns` of `table`. No text has a control character.
    /// The transaction can continue after an error with the context [`DuplicateKey`].
    fn insert_rows(&mut self, table: &str, columns: &str, rows: Rows) -> Result<()>;

    /// Tells the listeners of `channel` about `payload` when the transaction commits, if the system can.
    fn notify_listeners(&mut self, _channel: &str, _payload: &str) -> Result<()> {
        Ok(())
    }

    /// Returns the SQL for the bytes of `column` in hexadecimal.
    fn format_hex_expression(&self, column: &str) -> String;

    /// Returns the SQL for the time in `column` in RFC 3339, with milliseconds.
    fn format_time_expression(&self, column: &str) -> String;

    /// Returns whether a table, an index or a view has `name`.
    fn has_relation(&mut self, name: &str) -> Result<bool>;

    /// Returns the query with which to define the view `name` of `query`. `columns` has the names and
    /// PostgreSQL types of its result.
    fn prepare_view(&mut self, name: &str, columns: &str, query: &str) -> Result<String>;

    fn has_column(&mut self, table: &str, name: &str) -> Result<bool>;
}

/// Connects to a `postgres://` URL, or opens the SQLite file at any other location. Accepts only the
/// `server`, if there is one.
pub(crate) fn open_database(
    config: &DatabaseConfig,
    should_create: bool,
    server: Option<&ServerIdentity>,
) -> Result<Box<dyn Database>> {
    let (location, schema) = (&config.location, config.schema.as_deref());
    let text = location.expose_secret();
    if text.starts_with("postgres://") || text.starts_with("postgresql://") {
        let database = PostgresDatabase::connect(text, schema, server);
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
    ensure!(
        !text.starts_with(['$', '%', '{', '<']) && !text.contains("${"),
        "--database resembles a variable that was not expanded, expected postgres://USER@HOST/DATABASE or a file path"
    );
    ensure!(schema.is_none(), "--schema needs a postgres:// database");
    ensure!(
        should_create || Path::new(text).exists(),
        "{text} does not exist; give the --database of the service, which creates it at its first start"
    );
    Ok(Box::new(SqliteDatabase::open(text).with_context(|| format!("cannot open {text}"))?))
}
