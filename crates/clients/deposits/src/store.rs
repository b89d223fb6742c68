//! Typed operations on the tables, in SQL that both database systems accept.

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use pawl_api::Deposit;
use pawl_certificate::{Address, Certificate, Hash};

use crate::{
    ServiceConfig,
    database::{
        CREDITS_TABLE, Database, INTERNAL_TRANSFERS_TABLE, TRANSFER_TABLES, format_certified_time,
        get_transfer_key, open_database,
    },
    failure::MissingRowsError,
    state::{AddressChange, SCHEMA_VERSION, State, StoredState, TableSummary},
    watchdog::{OPERATION_TIMEOUT, Watchdog},
};

/// Rows per operation, which bounds its duration and the size of its messages.
const CHUNK_ROW_COUNT: usize = 10_000;
/// Rows of a statement that has parameters for each.
const STATEMENT_ROW_COUNT: usize = 250;

pub(crate) const RESTORE_ADVICE: &str = "the database is inconsistent; restore a complete backup \
    (for SQLite, delete the -wal and -shm files first), or run with --rescan to write missing rows again";

pub(crate) struct TransferRow {
    pub id: i64,
    pub transaction_hash: Hash,
    pub output_index: String,
    pub recipient: String,
    pub amount: String,
}

pub(crate) struct Store {
    database: Box<dyn Database>,
    watchdog: Watchdog,
    /// Without them only the cursor prevents a second row, so nothing may be read twice.
    has_indexes: bool,
    has_transaction: bool,
}

impl Store {
    pub fn open(config: &ServiceConfig, watchdog: Watchdog) -> Result<Self> {
        // Each step of connecting has a timeout of its own.
        let database = watchdog.run_operation("the database to open", Duration::MAX, || {
            open_database(&config.database, config.schema.as_deref())
        })?;
        Ok(Self {
            database,
            watchdog,
            has_indexes: !config.should_defer_indexes,
            has_transaction: false,
        })
    }

    /// Keeps the timeout of an operation from ending the service.
    pub fn detach_watchdog(&mut self) {
        self.watchdog = Watchdog::default();
    }

    fn call_database<T>(&mut self, call: impl FnOnce(&mut dyn Database) -> T) -> T {
        let subject = "the database, which is locked or does not respond";
        self.watchdog.run_operation(subject, OPERATION_TIMEOUT, || call(&mut *self.database))
    }

    /// Runs a `call` whose duration grows with the tables, and therefore has no timeout.
    fn scan_database<T>(&mut self, call: impl FnOnce(&mut dyn Database) -> T) -> T {
        let subject = "a scan of the database";
        self.watchdog.run_operation(subject, Duration::MAX, || call(&mut *self.database))
    }

    fn query_rows(&mut self, statement: &str, parameters: &[&str]) -> Result<Vec<Vec<String>>> {
        self.call_database(|database| database.query_rows(statement, parameters))
    }

    fn query_value(&mut self, query: &str) -> Result<Option<String>> {
        Ok(self.query_rows(query, &[])?.concat().pop())
    }

    pub fn check_connection(&mut self) -> Result<()> {
        self.query_value("SELECT CAST(1 AS text)").map(drop)
    }

    pub fn has_transaction(&self) -> bool {
        self.has_transaction
    }

    pub fn begin_transaction(&mut self) -> Result<()> {
        self.has_transaction = true;
        self.call_database(|database| database.begin_transaction(true))
    }

    pub fn commit_transaction(&mut self) -> Result<()> {
        self.has_transaction = false;
        self.call_database(|database| database.commit_transaction())
    }

    pub fn roll_back_transaction(&mut self) -> Result<()> {
        self.has_transaction = false;
        self.query_rows("ROLLBACK", &[]).map(drop)
    }

    pub fn create_tables(&mut self, chain_id: Hash) -> Result<()> {
        self.scan_database(|database| database.create_tables(&chain_id.to_string()))
    }

    /// Creates or drops the indexes of the tables of transfers, as the configuration asks.
    pub fn update_indexes(&mut self) -> Result<()> {
        for table in TRANSFER_TABLES {
            let (key_index, recipient_index) =
                (format!("{table}_output"), format!("{table}_recipient"));
            let is_expected = self.has_indexes || table != CREDITS_TABLE;
            if self.call_database(|database| database.has_index(&key_index))? == is_expected {
                continue;
            }
            let statements = match is_expected {
                true => [
                    format!(
                        "CREATE UNIQUE INDEX {key_index} ON {table} (transaction_hash, output_index)"
                    ),
                    format!(
                        "CREATE INDEX IF NOT EXISTS {recipient_index} ON {table} (recipient, id)"
                    ),
                ],
                false => [key_index, recipient_index]
                    .map(|index| format!("DROP INDEX IF EXISTS {index}")),
            };
            for statement in statements {
                (self.scan_database(|database| database.query_rows(&statement, &[])))
                    .with_context(|| format!("cannot change the indexes of {table}, which needs the role that owns it"))?;
            }
        }
        Ok(())
    }

    pub fn load_state(&mut self) -> Result<StoredState> {
        let query = "SELECT CAST(version AS text), cursor FROM pawl_cursor";
        let Some(row) = self.query_rows(query, &[])?.pop() else { return Ok(StoredState::Missing) };
        match row[0].parse()? {
            1 => serde_json::from_str(&row[1]).map(StoredState::Version1),
            2 | 3 => {
                serde_json::from_str(&row[1]).map(State::migrate_rescans).map(StoredState::Current)
            }
            SCHEMA_VERSION => serde_json::from_str(&row[1]).map(StoredState::Current),
            version => bail!("pawl_cursor.version is {version}, expected 1 to {SCHEMA_VERSION}"),
        }
        .context("pawl_cursor.cursor is corrupt")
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
        match self.query_value("SELECT reason FROM pawl_conflicts LIMIT 1")? {
            Some(reason) => Err(create_conflict_error(&reason)),
            None => Ok(()),
        }
    }

    pub fn insert_conflict(&mut self, reason: &str, certificate: &Certificate) -> Result<()> {
        let statement = "INSERT INTO pawl_conflicts VALUES ($1, $2, CURRENT_TIMESTAMP)";
        self.query_rows(statement, &[reason, &serde_json::to_string(certificate)?]).map(drop)
    }

    pub fn delete_conflicts(&mut self) -> Result<()> {
        self.query_rows("DELETE FROM pawl_conflicts", &[]).map(drop)
    }

    pub fn disable_idle_timeout(&mut self) -> Result<()> {
        self.call_database(|database| database.disable_idle_timeout())
    }

    /// Returns up to `limit` rows of `table` after the row `last_id`, in order.
    pub fn load_transfers(
        &mut self,
        table: &str,
        last_id: i64,
        limit: usize,
    ) -> Result<Vec<TransferRow>> {
        let query = format!(
            "SELECT CAST(id AS text) AS id_text, transaction_hash, CAST(output_index AS text), recipient,
                 CAST(amount AS text)
             FROM {table} WHERE id > {last_id} ORDER BY id LIMIT {limit}"
        );
        let parse_row = |row: Vec<String>| {
            let [id, transaction_hash, output_index, recipient, amount]: [String; 5] =
                row.try_into().expect("the query has five columns");
            let transaction_hash = transaction_hash.parse().map_err(anyhow::Error::msg)?;
            Ok(TransferRow { id: id.parse()?, transaction_hash, output_index, recipient, amount })
        };
        self.query_rows(&query, &[])?.into_iter().map(parse_row).collect()
    }

    /// Returns whether a row of an earlier transaction than that of `transfer` pays `address`.
    pub fn has_earlier_row(
        &mut self,
        address: &Address,
        transfer: &Deposit,
        is_halted: bool,
        state: &State,
    ) -> Result<bool> {
        for table in TRANSFER_TABLES {
            let condition = format_order_condition(table, true, transfer, is_halted, state);
            let query = format!(
                "SELECT transaction_hash FROM {table} WHERE recipient = '{address}' AND {condition} LIMIT 1"
            );
            if self.query_value(&query)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the recipient of the row with this key in either table of transfers.
    pub fn find_recipient(
        &mut self,
        transaction_hash: Hash,
        output_index: u32,
    ) -> Result<Option<Address>> {
        let queries = TRANSFER_TABLES.map(|table| {
            format!(
                "SELECT recipient FROM {table} WHERE transaction_hash = '{transaction_hash}' AND output_index = {output_index}"
            )
        });
        self.query_value(&queries.join(" UNION ALL "))?.as_deref().map(parse_address).transpose()
    }

    /// Returns the ids of the credits from each of `senders` that has any.
    pub fn find_credit_ids(&mut self, senders: &[Address]) -> Result<BTreeMap<Address, Vec<i64>>> {
        let mut ids = BTreeMap::<_, Vec<_>>::new();
        for chunk in senders.chunks(CHUNK_ROW_COUNT) {
            let values = Vec::from_iter(chunk.iter().map(|it| format!("'{it}'"))).join(",");
            let query = format!(
                "SELECT sender, CAST(id AS text) FROM pawl_credits WHERE sender IN ({values})"
            );
            for row in self.scan_database(|database| database.query_rows(&query, &[]))? {
                ids.entry(parse_address(&row[0])?).or_default().push(row[1].parse()?);
            }
        }
        Ok(ids)
    }

    /// Returns the transaction of a credit that has one of `ids` and follows `transfer`.
    pub fn find_later_credit(
        &mut self,
        ids: &[i64],
        transfer: &Deposit,
        is_halted: bool,
        state: &State,
    ) -> Result<Option<String>> {
        let condition = format_order_condition(CREDITS_TABLE, false, transfer, is_halted, state);
        for chunk in ids.chunks(CHUNK_ROW_COUNT) {
            let values = Vec::from_iter(chunk.iter().map(i64::to_string)).join(",");
            let query = format!(
                "SELECT transaction_hash FROM pawl_credits WHERE id IN ({values}) AND {condition} LIMIT 1"
            );
            if let Some(hash) = self.query_value(&query)? {
                return Ok(Some(hash));
            }
        }
        Ok(None)
    }

    /// Fails unless each table of transfers has the last row that `state` names.
    pub fn check_last_rows(&mut self, state: &State) -> Result<()> {
        for (table, TableSummary { last_id, last_transaction_hash, .. }) in list_summaries(state) {
            let Some(expected) = last_transaction_hash else { continue };
            let query = format!("SELECT transaction_hash FROM {table} WHERE id = {last_id}");
            ensure!(
                self.query_value(&query)?.as_ref() == Some(expected),
                MissingRowsError {
                    count: 1,
                    message: format!(
                        "{table} lacks row {last_id} with transaction {expected}, which precedes the cursor: {RESTORE_ADVICE}"
                    )
                }
            );
        }
        if !self.has_indexes {
            let (max_id, last_id) = (self.find_max_id(CREDITS_TABLE)?, state.credits.last_id);
            let query = format!(
                "SELECT CAST(checkpoint_height AS text) FROM pawl_credits WHERE id = {max_id}"
            );
            let height: u64 = self.query_value(&query)?.map_or(Ok(0), |text| text.parse())?;
            // A row of a halted chain may have any height.
            ensure!(
                max_id <= last_id
                    && (state.has_history() || height <= state.cursor.checkpoint_height),
                "pawl_credits has row {max_id}, which follows the cursor and would be written twice; \
                 start without --defer-indexes until the service has caught up"
            );
        }
        Ok(())
    }

    /// Fails unless each table of transfers has all rows that the stored state counts. Runs a
    /// transaction of its own, which blocks no other.
    pub fn check_row_counts(&mut self, chain_id: Hash) -> Result<()> {
        self.call_database(|database| database.begin_transaction(false))?;
        self.create_tables(chain_id)?;
        let StoredState::Current(state) = self.load_state()? else {
            bail!("pawl_cursor has lost its row or its version: {RESTORE_ADVICE}");
        };
        for (table, TableSummary { last_id, row_count, .. }) in list_summaries(&state) {
            let actual = self.count_rows(table, *last_id)?;
            ensure!(
                actual == *row_count,
                MissingRowsError {
                    count: actual.abs_diff(*row_count),
                    message: format!(
                        "{table} has {actual} rows up to id {last_id}, expected {row_count}: {RESTORE_ADVICE}"
                    )
                }
            );
        }
        self.commit_transaction()
    }

    pub fn check_pages(&mut self) -> Result<()> {
        (self.scan_database(|database| database.check_pages()))
            .context("restore a complete backup, and delete the -wal and -shm files first")
    }

    /// Returns the number of rows of `table` up to `last_id`.
    pub fn count_rows(&mut self, table: &str, last_id: i64) -> Result<u64> {
        // A count without a condition reads the smallest index, and decodes no row.
        let query = format!(
            "SELECT CAST((SELECT count(*) FROM {table}) - (SELECT count(*) FROM {table} WHERE id > {last_id}) AS text)"
        );
        Ok(self.scan_database(|database| database.query_rows(&query, &[]))?[0][0].parse()?)
    }

    /// Returns the summary of all rows of `table`.
    pub fn summarize_table(&mut self, table: &str) -> Result<TableSummary> {
        self.scan_database(|database| extend_summary(database, table, &TableSummary::default()))
    }

    /// Inserts into `table` the `transfers` that neither table of transfers has, and returns them.
    pub fn insert_transfers(
        &mut self,
        table: &str,
        mut transfers: Vec<Deposit>,
        state: &mut State,
    ) -> Result<Vec<Deposit>> {
        if transfers.is_empty() {
            return Ok(transfers);
        }
        let (summary, other_table, other_summary) = match table {
            CREDITS_TABLE => {
                (&mut state.credits, INTERNAL_TRANSFERS_TABLE, &state.internal_transfers)
            }
            _ => (&mut state.internal_transfers, CREDITS_TABLE, &state.credits),
        };
        let (mut new_keys, has_indexes) =
            (HashSet::with_capacity(transfers.len()), self.has_indexes);
        for chunk in transfers.chunks(CHUNK_ROW_COUNT) {
            let excluded = match other_summary.row_count {
                0 => HashSet::new(),
                _ => self.call_database(|database| database.find_transfers(other_table, chunk))?,
            };
            let (excluded_rows, rows): (Vec<_>, Vec<_>) =
                chunk.iter().partition(|row| excluded.contains(&get_transfer_key(row)));
            for (transaction_hash, output_index) in excluded_rows.into_iter().map(get_transfer_key)
            {
                tracing::warn!(
                    %transaction_hash,
                    output_index,
                    "a transfer stays in {other_table}, but the watched addresses now assign it to {table}"
                );
            }
            let conflict_clause = if has_indexes {
                "ON CONFLICT (transaction_hash, output_index) DO NOTHING"
            } else {
                ""
            };
            // The database's own counter returns to the ids of missing rows when its table is restored.
            let first_id = self.find_max_id(table)?.max(summary.max_missing_id) + 1;
            new_keys.extend(self.call_database(|database| {
                database.insert_transfers(table, &rows, first_id, conflict_clause)
            })?);
        }
        *summary = self.call_database(|database| extend_summary(database, table, summary))?;
        transfers.retain(|row| new_keys.remove(&get_transfer_key(row)));
        Ok(transfers)
    }

    fn find_max_id(&mut self, table: &str) -> Result<i64> {
        let query = format!("SELECT CAST(coalesce(max(id), 0) AS text) FROM {table}");
        Ok(self.query_rows(&query, &[])?[0][0].parse()?)
    }

    /// Returns whether either table of transfers has a row for `transfer`.
    pub fn has_transfer(&mut self, transfer: &Deposit) -> Result<bool> {
        Ok(self.has_row(CREDITS_TABLE, transfer)?
            || self.has_row(INTERNAL_TRANSFERS_TABLE, transfer)?)
    }

    pub fn has_row(&mut self, table: &str, transfer: &Deposit) -> Result<bool> {
        let transfers = std::slice::from_ref(transfer);
        let keys = self.call_database(|database| database.find_transfers(table, transfers))?;
        Ok(keys.contains(&get_transfer_key(transfer)))
    }

    /// Returns the least height from `first_height` on at which a credit after the row `last_id` pays
    /// an address that was never listed.
    pub fn find_unlisted_credit_height(
        &mut self,
        first_height: u64,
        last_id: i64,
    ) -> Result<Option<u64>> {
        let query = format!(
            "SELECT CAST(checkpoint_height AS text) AS height_text
             FROM pawl_credits LEFT JOIN pawl_address_changes ON address = recipient
             WHERE address IS NULL AND pawl_credits.id > {last_id} AND checkpoint_height >= {first_height}
             ORDER BY checkpoint_height LIMIT 1"
        );
        let row = self.scan_database(|database| database.query_rows(&query, &[]))?.pop();
        Ok(row.map(|row| row[0].parse()).transpose()?)
    }

    pub fn load_credited_addresses(&mut self) -> Result<Vec<Address>> {
        let query = "SELECT DISTINCT recipient FROM pawl_credits";
        let rows = self.scan_database(|database| database.query_rows(query, &[]))?;
        rows.iter().map(|row| parse_address(&row[0])).collect()
    }

    /// Returns the next changes after the row `last_id`, or none at the end of the log.
    pub fn load_address_changes(&mut self, last_id: i64) -> Result<Vec<AddressChange>> {
        let query = format!(
            "SELECT CAST(id AS text) AS id_text, address, action, CAST(first_height AS text) FROM pawl_address_changes
             WHERE id > {last_id} ORDER BY id LIMIT {CHUNK_ROW_COUNT}"
        );
        let parse_row = |row: &Vec<String>| {
            let (id, address) = (row[0].parse()?, parse_address(&row[1])?);
            Ok(AddressChange {
                id,
                address,
                is_added: row[2] == "add",
                first_height: row[3].parse()?,
            })
        };
        self.query_rows(&query, &[])?.iter().map(parse_row).collect()
    }

    pub fn load_address_text(&mut self, recipient: &Address) -> Result<Option<String>> {
        self.query_value(&format!(
            "SELECT address FROM pawl_addresses WHERE recipient = '{recipient}'"
        ))
    }

    /// Stores the text of each recipient that has none.
    pub fn insert_address_texts(&mut self, texts: &[(Address, &str)]) -> Result<()> {
        texts.chunks(STATEMENT_ROW_COUNT).try_for_each(|chunk| {
            let rows = Vec::from_iter(
                (1..)
                    .zip(chunk)
                    .map(|(number, (recipient, _))| format!("('{recipient}', ${number})")),
            );
            let statement = format!(
                "INSERT INTO pawl_addresses VALUES {} ON CONFLICT DO NOTHING",
                rows.join(",")
            );
            self.query_rows(&statement, &Vec::from_iter(chunk.iter().map(|(_, text)| *text)))
                .map(drop)
        })
    }

    pub fn insert_address_changes(
        &mut self,
        addresses: &[Address],
        is_added: bool,
        first_height: u64,
    ) -> Result<()> {
        let (action, height) = (if is_added { "add" } else { "remove" }, first_height.try_into()?);
        addresses.chunks(CHUNK_ROW_COUNT).try_for_each(|chunk| {
            let texts = Vec::from_iter(chunk.iter().map(Address::to_string));
            self.call_database(|database| database.insert_address_changes(&texts, action, height))
        })
    }
}

pub(crate) fn create_conflict_error(reason: &str) -> anyhow::Error {
    anyhow::anyhow!(
        "a conflict has stopped crediting for as long as pawl_conflicts has a row: {reason}"
    )
}

/// Returns an SQL condition for the rows of other transactions in `table` that precede `transfer` if
/// `is_earlier`, and otherwise follow it. `is_halted` says whether `transfer` is on a halted chain.
fn format_order_condition(
    table: &str,
    is_earlier: bool,
    transfer: &Deposit,
    is_halted: bool,
    state: &State,
) -> String {
    let table_index = usize::from(table != CREDITS_TABLE);
    let mut is_row_halted = format!("id <= {}", state.list_previous_chain_ids()[table_index].1);
    for ids in &state.history_id_ranges[table_index] {
        is_row_halted += &format!(" OR id >= {} AND id < {}", ids.start, ids.end);
    }
    let Deposit { checkpoint_height, index, receipt, .. } = transfer;
    let time = format_certified_time(transfer).map_or("NULL".into(), |time| format!("'{time}'"));
    // Heights start again on each chain. Protocol version 1 has no certified time.
    format!(
        "transaction_hash <> '{}' AND {is_earlier} = CASE
             WHEN ({is_row_halted}) AND NOT {is_halted} THEN true
             WHEN certified_at <> {time} THEN certified_at < {time}
             WHEN {is_halted} AND NOT ({is_row_halted}) THEN false
             ELSE (checkpoint_height, receipt_index) < ({checkpoint_height}, {index}) END",
        receipt.transaction_hash
    )
}

fn list_summaries(state: &State) -> [(&'static str, &TableSummary); 2] {
    [(CREDITS_TABLE, &state.credits), (INTERNAL_TRANSFERS_TABLE, &state.internal_transfers)]
}

/// Returns `summary` with the rows of `table` that follow it.
fn extend_summary(
    database: &mut dyn Database,
    table: &str,
    summary: &TableSummary,
) -> Result<TableSummary> {
    let last_id = summary.last_id;
    // Without the upper bound, PostgreSQL scans a table that has no statistics, as after a restore.
    let query = format!(
        "SELECT CAST(id AS text) AS id_text, transaction_hash,
             (SELECT CAST(count(*) AS text) FROM {table}
              WHERE id > {last_id} AND id <= (SELECT max(id) FROM {table}))
         FROM {table} WHERE id > {last_id} ORDER BY id DESC LIMIT 1"
    );
    let Some(row) = database.query_rows(&query, &[])?.pop() else { return Ok(summary.clone()) };
    Ok(TableSummary {
        row_count: summary.row_count + row[2].parse::<u64>()?,
        last_id: row[0].parse()?,
        last_transaction_hash: Some(row[1].clone()),
        max_missing_id: summary.max_missing_id,
    })
}

fn parse_address(text: &str) -> Result<Address> {
    text.parse()
        .map_err(|reason| anyhow::anyhow!("the stored address {text:?} is invalid: {reason}"))
}
