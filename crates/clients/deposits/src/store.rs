//! Transactions and typed operations on the tables, in SQL that both database systems accept.

use std::{
    collections::{HashMap, HashSet},
    mem,
    path::{self, Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use pawl_api::Deposit;
use pawl_certificate::{Address, BlockId, Certificate, Hash};

use crate::{
    address_filter::AddressFilter,
    commands::{Header, Journal, apply_deferred_commands, is_log_complete, restore_commands},
    database::{
        CREDITS_TABLE, Database, DatabaseConfig, DuplicateKey, INSERTED_COLUMNS,
        INTERNAL_TRANSFERS_TABLE, TRANSFER_TABLES, TransferKey, Value, get_transfer_key,
        open_database,
    },
    failure::TemporaryFailure,
    postgres_session::ServerIdentity,
    registry::Entry,
    row_audit::check_last_rows,
    schema::complete_schema,
    state::{SCHEMA_VERSION, State},
    transfer_ids::reserve_ids,
    watchdog::{OPERATION_TIMEOUT, Watchdog},
};

/// Rows per operation, which bounds its duration and the size of its messages.
pub(crate) const CHUNK_ROW_COUNT: usize = 10_000;

/// It shares no prefix with the database's files, which a restore deletes.
const JOURNAL_DIRECTORY_NAME: &str = "pawl-journals";
const MAX_REPLAY_COUNT: usize = 5;

pub(crate) const LOST_CURSOR_ERROR: &str = "pawl_cursor has lost its row; restore a complete backup \
    (for SQLite, delete the -wal and -shm files first), or start with --rescan and the original --start-height";

/// A row of `pawl_credits` or `pawl_internal_transfers`.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct TransferRow {
    pub id: i64,
    pub transaction_hash: Hash,
    pub output_index: u32,
    pub recipient: Address,
    pub amount: String,
}

impl TransferRow {
    pub fn get_key(&self) -> TransferKey {
        (self.transaction_hash, self.output_index)
    }

    /// Returns what decides whether it is a valid credit.
    pub(crate) fn get_identity(&self) -> (i64, TransferKey, Address) {
        (self.id, self.get_key(), self.recipient)
    }
}

/// Opens the further connections of an instance. They use the server of its first one, so that no command is
/// confirmed by a database that crediting does not read. If that server is gone, crediting exits.
#[derive(Clone)]
pub(crate) struct Connector {
    config: DatabaseConfig,
    server: Option<ServerIdentity>,
    journal_path: Option<PathBuf>,
}

impl Connector {
    /// Its scans have the timeout of other operations.
    pub fn open_store(&self) -> Result<Store> {
        let database = open_database(&self.config, false, self.server.as_ref())?;
        let journal = self.journal_path.as_deref().map(Journal::open).transpose()?;
        Ok(Store {
            journal,
            ..Store::new(database, self.clone(), Watchdog::default(), OPERATION_TIMEOUT)
        })
    }
}

pub(crate) struct Store {
    pub connector: Connector,
    pub scan_timeout: Duration,
    pub journal: Option<Journal>,
    database: Box<dyn Database>,
    watchdog: Watchdog,
    /// Without them only the cursor prevents a second row, so nothing may be read twice.
    pub has_indexes: bool,
    pub address_filter: AddressFilter,
}

impl Store {
    fn new(
        database: Box<dyn Database>,
        connector: Connector,
        watchdog: Watchdog,
        scan_timeout: Duration,
    ) -> Self {
        Self {
            connector,
            scan_timeout,
            journal: None,
            database,
            watchdog,
            has_indexes: true,
            address_filter: AddressFilter::default(),
        }
    }

    /// Opens the first connection of a process, which selects the server.
    pub fn open(config: &DatabaseConfig, should_create: bool, watchdog: Watchdog) -> Result<Self> {
        // Each step of connecting has a timeout of its own.
        let open = || open_database(config, should_create, None);
        let database = watchdog.run_operation("the database to open", Duration::MAX, open)?;
        let connector =
            Connector { config: config.clone(), server: database.get_server(), journal_path: None };
        Ok(Self::new(database, connector, watchdog, Duration::MAX))
    }

    /// Later connections use `journal` too.
    pub fn set_journal(&mut self, journal: Option<Journal>) {
        self.connector.journal_path = journal.as_ref().map(|it| it.path.clone());
        self.journal = journal;
    }

    pub fn read_journal_header(&self) -> Result<Option<Header>> {
        self.journal.as_ref().map(Journal::read_header).transpose()
    }

    /// Returns the default directory of the journals.
    pub fn find_journal_directory(&self) -> Result<PathBuf> {
        let directory = self.database.get_directory().unwrap_or(Path::new("."));
        Ok(path::absolute(directory.join(JOURNAL_DIRECTORY_NAME))?)
    }

    pub fn reopen_connection(&mut self) -> Result<()> {
        self.connector.open_store().map(|store| self.database = store.database)
    }

    /// Keeps the timeout of an operation from ending the service.
    pub fn detach_watchdog(&mut self) {
        self.watchdog = Watchdog::default();
    }

    pub fn call_database<T>(&mut self, call: impl FnOnce(&mut dyn Database) -> T) -> T {
        let subject = "the database, which is locked or does not respond";
        self.database.set_timeout(OPERATION_TIMEOUT);
        self.watchdog.run_operation(subject, OPERATION_TIMEOUT, || call(&mut *self.database))
    }

    /// Runs a `call` whose duration grows with the tables, and therefore has `scan_timeout`.
    fn scan_database<T>(&mut self, call: impl FnOnce(&mut dyn Database) -> T) -> T {
        let subject = "a scan of the database";
        self.database.set_timeout(self.scan_timeout);
        self.watchdog.run_operation(subject, Duration::MAX, || call(&mut *self.database))
    }

    pub fn query_rows(&mut self, statement: &str, parameters: &[&str]) -> Result<Vec<Vec<String>>> {
        self.call_database(|database| database.query_rows(statement, parameters))
    }

    /// As [`Self::query_rows`], without a timeout.
    pub fn scan_rows(&mut self, statement: &str) -> Result<Vec<Vec<String>>> {
        self.scan_database(|database| database.query_rows(statement, &[]))
    }

    /// Returns the one integer that `query` selects, unless it is null. Has no timeout.
    pub fn scan_number(&mut self, query: &str) -> Result<Option<u64>> {
        let rows = self.scan_rows(&format!("SELECT coalesce(CAST(({query}) AS text), '')"))?;
        Ok(rows[0][0].parse().ok())
    }

    /// Returns the rows of `query` for each distinct one of `keys` as `$1`.
    pub fn query_each<K: Ord + ToString>(
        &mut self,
        query: &str,
        keys: impl IntoIterator<Item = K>,
    ) -> Result<Vec<Vec<String>>> {
        // Lookups in the order of an index read each of its pages once.
        let (mut keys, mut rows) = (Vec::from_iter(keys), Vec::new());
        keys.sort_unstable();
        keys.dedup();
        for chunk in keys.chunks(CHUNK_ROW_COUNT) {
            let texts = Vec::from_iter(chunk.iter().map(K::to_string));
            rows.extend(self.call_database(|database| database.query_each(query, &texts))?);
        }
        Ok(rows)
    }

    /// Commits what `body` does, or rolls it back if that fails. See `Database::begin_transaction`.
    pub fn run_transaction<T>(
        &mut self,
        is_exclusive: bool,
        body: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let result = (self.call_database(|database| database.begin_transaction(is_exclusive)))
            .and_then(|()| body(self))
            .and_then(|value| self.query_rows("COMMIT", &[]).map(|_| value));
        if result.is_err() {
            // This fails only if the transaction or the connection has already ended.
            self.query_rows("ROLLBACK", &[]).ok();
        }
        result
    }

    /// Runs `read` on a snapshot that lacks no command of the journal.
    pub fn read_state<T>(
        &mut self,
        mut read: impl FnMut(&mut Self, State) -> Result<T>,
    ) -> Result<T> {
        self.read_state_and_header(|store, state, _| read(store, state))
    }

    pub fn read_state_and_header<T>(
        &mut self,
        mut read: impl FnMut(&mut Self, State, Option<Header>) -> Result<T>,
    ) -> Result<T> {
        for _ in 0..MAX_REPLAY_COUNT {
            let header = self.read_journal_header()?;
            let result = self.run_transaction(false, |store| {
                let state = store.load_state()?;
                is_log_complete(store, &state, header.as_ref())?
                    .then(|| read(store, state, header))
                    .transpose()
            })?;
            match result {
                Some(value) => return Ok(value),
                None => drop(self.update_state(|_, _| Ok(()))?),
            }
        }
        bail!(TemporaryFailure(
            "the database lacks commands of the journal although they were replayed".into()
        ))
    }

    /// Runs `update` on the stored state in an exclusive transaction. Returns the committed state too.
    pub fn update_state<T>(
        &mut self,
        update: impl FnOnce(&mut Self, &mut State) -> Result<T>,
    ) -> Result<(T, State)> {
        self.run_transaction(true, |store| {
            let stored = store.load_state()?;
            let mut state = stored.clone();
            check_last_rows(store, &mut state)?;
            restore_commands(store, &mut state)?;
            let value = update(store, &mut state)?;
            apply_deferred_commands(store, &mut state)?;
            if state != stored {
                store.save_state(&state)?;
            }
            if state.credits.last_id > stored.credits.last_id {
                let last_id = state.credits.last_id.to_string();
                store.call_database(|it| it.notify_listeners(CREDITS_TABLE, &last_id))?;
            }
            Ok((value, state))
        })
    }

    /// Creates or migrates the tables for the chain `chain_id`.
    pub fn create_tables(&mut self, chain_id: Hash) -> Result<()> {
        self.call_database(|database| database.select_schema(&chain_id.to_string()))?;
        let has_indexes = self.has_indexes;
        self.scan_database(|database| complete_schema(database, has_indexes)).context(
            "cannot change the tables; start once as a role that may create tables, and owns the existing ones",
        )
    }

    /// See `Database::check_pages`.
    pub fn check_pages(&mut self, should_check_indexes: bool) -> Result<()> {
        (self.scan_database(|database| database.check_pages(should_check_indexes)))
            .context("restore a complete backup, and delete the -wal and -shm files first")
    }

    /// Returns the schema version and the JSON text of the state, if there is one.
    pub fn load_state_text(&mut self) -> Result<Option<(u32, String)>> {
        let query = "SELECT CAST(version AS text), cursor FROM pawl_cursor";
        let Some(mut row) = self.query_rows(query, &[])?.pop() else { return Ok(None) };
        match row[0].parse()? {
            version @ 1..=SCHEMA_VERSION => Ok(Some((version, row.remove(1)))),
            version => bail!("pawl_cursor.version is {version}, expected 1 to {SCHEMA_VERSION}"),
        }
    }

    pub fn load_state(&mut self) -> Result<State> {
        let (version, text) = self.load_state_text()?.context(LOST_CURSOR_ERROR)?;
        ensure!(
            version == SCHEMA_VERSION,
            "pawl_cursor.version is {version}, expected {SCHEMA_VERSION}; start the service to migrate the database"
        );
        serde_json::from_str(&text).context("pawl_cursor.cursor is corrupt")
    }

    /// `updated_at` changes only with the height, because operators detect a stall by it.
    pub fn save_state(&mut self, state: &State) -> Result<()> {
        let height = state.cursor.checkpoint_height;
        let statement = format!(
            "INSERT INTO pawl_cursor VALUES (1, {SCHEMA_VERSION}, {height}, $1, CURRENT_TIMESTAMP)
             ON CONFLICT (id) DO UPDATE SET
                 version = excluded.version, checkpoint_height = {height}, cursor = excluded.cursor,
                 updated_at = CASE pawl_cursor.checkpoint_height
                     WHEN {height} THEN pawl_cursor.updated_at ELSE excluded.updated_at END"
        );
        self.query_rows(&statement, &[&serde_json::to_string(state)?]).map(drop)
    }

    pub fn require_no_conflict(&mut self) -> Result<()> {
        match self.query_rows("SELECT reason FROM pawl_conflicts LIMIT 1", &[])?.pop() {
            Some(row) => Err(create_conflict_error(&row[0])),
            None => Ok(()),
        }
    }

    pub fn insert_conflict(&mut self, reason: &str, certificate: &Certificate) -> Result<()> {
        let statement = "INSERT INTO pawl_conflicts VALUES ($1, $2, CURRENT_TIMESTAMP)";
        self.query_rows(statement, &[reason, &serde_json::to_string(certificate)?]).map(drop)
    }

    /// Returns the rows of a table or view of transfers. `clauses` follows `FROM`.
    pub fn load_transfers(&mut self, clauses: &str) -> Result<Vec<TransferRow>> {
        let query = format!(
            "SELECT CAST(id AS text) AS id_text, transaction_hash, CAST(output_index AS text), recipient,
                 CAST(amount AS text) FROM {clauses}"
        );
        let parse_row = |mut row: Vec<String>| {
            let (transaction_hash, output_index) = parse_key(&row[1], &row[2])?;
            let (id, recipient) = (row[0].parse()?, parse_address(&row[3])?);
            Ok(TransferRow { id, transaction_hash, output_index, recipient, amount: row.remove(4) })
        };
        self.query_rows(&query, &[])?.into_iter().map(parse_row).collect()
    }

    /// Returns up to `limit` rows of `table` after the row `last_id`, in order.
    pub fn load_page(
        &mut self,
        table: &str,
        last_id: i64,
        limit: usize,
    ) -> Result<Vec<TransferRow>> {
        self.load_transfers(&format!("{table} WHERE id > {last_id} ORDER BY id LIMIT {limit}"))
    }

    /// Returns the keys that `table` has for any of `transaction_hashes`.
    pub fn find_keys(
        &mut self,
        table: &str,
        transaction_hashes: impl IntoIterator<Item = Hash>,
    ) -> Result<HashSet<TransferKey>> {
        let query = format!(
            "SELECT transaction_hash, CAST(output_index AS text) FROM {table} WHERE transaction_hash = $1"
        );
        let rows = self.query_each(&query, transaction_hashes)?;
        rows.iter().map(|row| parse_key(&row[0], &row[1])).collect()
    }

    /// Returns the greatest id of each of `tables`, or 0 for an empty one.
    pub fn find_last_ids<const N: usize>(&mut self, tables: [&str; N]) -> Result<[i64; N]> {
        let columns =
            tables.map(|it| format!("(SELECT CAST(coalesce(max(id), 0) AS text) FROM {it})"));
        let row = self.query_rows(&format!("SELECT {}", columns.join(",")), &[])?.concat();
        let ids = row.iter().map(|text| text.parse()).collect::<Result<Vec<_>, _>>()?;
        Ok(ids.try_into().expect("the query has a column for each table"))
    }

    /// Removes those of `transfers` whose key `table` or an earlier element has.
    fn remove_duplicates(&mut self, table: &str, transfers: &mut Vec<Deposit>) -> Result<()> {
        let mut keys =
            self.find_keys(table, transfers.iter().map(|it| it.receipt.transaction_hash))?;
        transfers.retain(|transfer| keys.insert(get_transfer_key(transfer)));
        Ok(())
    }

    /// Inserts into `table` the `transfers` that neither table of transfers has, and returns them. If they
    /// `are_likely_new`, their keys in `table` are looked up only once its unique index has refused one.
    pub fn insert_transfers(
        &mut self,
        table: &str,
        mut transfers: Vec<Deposit>,
        recipients: &HashMap<Address, Entry>,
        find_block: impl Fn(&Deposit) -> Option<BlockId>,
        mut are_likely_new: bool,
        state: &mut State,
    ) -> Result<Vec<Deposit>> {
        for (name, summary) in TRANSFER_TABLES.into_iter().zip(state.list_summaries()) {
            if self.has_indexes && if name == table { !are_likely_new } else { summary.last_id > 0 }
            {
                self.remove_duplicates(name, &mut transfers)?;
            }
        }
        let summary =
            if table == CREDITS_TABLE { &mut state.credits } else { &mut state.internal_transfers };
        let mut index = 0;
        while let Some(chunk) = transfers[index..].chunks(CHUNK_ROW_COUNT).next() {
            let first_id = reserve_ids(self, table, summary.last_id, chunk.len())?;
            let mut rows = (first_id..).zip(chunk).map(|(id, transfer)| {
                create_row(
                    id,
                    transfer,
                    recipients.get(&transfer.receipt.recipient),
                    find_block(transfer),
                )
            });
            let count =
                match self.call_database(|it| it.insert_rows(table, INSERTED_COLUMNS, &mut rows)) {
                    Ok(()) => chunk.len(),
                    Err(error) if !mem::take(&mut are_likely_new) => return Err(error),
                    Err(error) => {
                        let DuplicateKey(count) = error.downcast()?;
                        let mut remainder = transfers.split_off(index + count);
                        self.remove_duplicates(table, &mut remainder)?;
                        transfers.append(&mut remainder);
                        count
                    }
                };
            if count > 0 {
                (summary.last_id, index) = (first_id + count as i64 - 1, index + count);
                summary.row_count += count as u64;
            }
        }
        Ok(transfers)
    }

    /// Moves the row `id` of `pawl_internal_transfers` to `pawl_credits`, where it gets a new id.
    pub fn move_to_credits(&mut self, id: i64, state: &mut State) -> Result<()> {
        let credit_id = reserve_ids(self, CREDITS_TABLE, state.credits.last_id, 1)?;
        let columns = INSERTED_COLUMNS.replacen("id", &credit_id.to_string(), 1);
        let statement = format!(
            "INSERT INTO pawl_credits ({INSERTED_COLUMNS}) OVERRIDING SYSTEM VALUE
             SELECT {columns} FROM pawl_internal_transfers WHERE id = {id};
             DELETE FROM pawl_internal_transfers WHERE id = {id}"
        );
        self.call_database(|database| database.execute_statement(&statement))?;
        let (credits, internal_transfers) = (&mut state.credits, &mut state.internal_transfers);
        [credits.last_id, internal_transfers.last_id] =
            self.find_last_ids([CREDITS_TABLE, INTERNAL_TRANSFERS_TABLE])?;
        credits.row_count += 1;
        internal_transfers.row_count = internal_transfers.row_count.saturating_sub(1);
        Ok(())
    }
}

/// Returns the values of `INSERTED_COLUMNS`.
fn create_row(
    id: i64,
    transfer: &Deposit,
    recipient: Option<&Entry>,
    block: Option<BlockId>,
) -> Vec<Value> {
    let Deposit { receipt, checkpoint_height, index, certified_time_ms, .. } = transfer;
    vec![
        id.into(),
        receipt.transaction_hash.to_string().into(),
        (*checkpoint_height as i64).into(),
        (*index).into(),
        receipt.sender.to_string().into(),
        receipt.recipient.to_string().into(),
        receipt.amount.to_string().into(),
        receipt.memo.as_bytes().to_vec().into(),
        get_transfer_key(transfer).1.into(),
        certified_time_ms.map(pawl_audit::format_time).into(),
        recipient.and_then(|it| it.label.clone()).into(),
        recipient.and_then(Entry::get_derivation_index).into(),
        block.map(|block| block.height as i64).into(),
        block.map(|block| block.hash.to_string()).into(),
        recipient.and_then(|it| it.descriptor_label.clone()).into(),
    ]
}

#[derive(Debug, thiserror::Error)]
#[error("a conflict has stopped crediting for as long as pawl_conflicts has a row: {0}")]
pub(crate) struct StoredConflict(String);

pub(crate) fn create_conflict_error(reason: &str) -> anyhow::Error {
    StoredConflict(reason.into()).into()
}

pub(crate) fn parse_key(transaction_hash: &str, output_index: &str) -> Result<TransferKey> {
    Ok((transaction_hash.parse().map_err(anyhow::Error::msg)?, output_index.parse()?))
}

pub(crate) fn parse_address(text: &str) -> Result<Address> {
    text.parse().map_err(|reason| anyhow!("the stored address {text:?} is invalid: {reason}"))
}
