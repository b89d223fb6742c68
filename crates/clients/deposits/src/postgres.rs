//! Credits in a PostgreSQL database.
//!
//! A connection pool may run each transaction in another session, so this module uses no session
//! state: settings are local to the transaction, and no statement outlives it.

use std::{collections::HashSet, io::Write};

use anyhow::{Context, Result, ensure};
use pawl_api::Deposit;
use pawl_certificate::Receipt;
use postgres::{
    Client, Row, SimpleQueryMessage,
    error::SqlState,
    types::{ToSql, Type},
};

use crate::{
    database::{
        CREDITS_TABLE, Database, INSERTED_COLUMNS, INTERNAL_TRANSFERS_TABLE, TRANSFER_TABLES,
        TransferKey, format_certified_time, get_transfer_key,
    },
    postgres_connection::connect_client,
    store::parse_key,
};

/// The timeouts release the lock of an instance that is suspended or disconnected within a
/// transaction, and end the wait of one that has exited. Compilation takes longer than any lookup.
const SET_TRANSACTION_OPTIONS: &str = "
    SET LOCAL idle_in_transaction_session_timeout = '30s';
    SET LOCAL lock_timeout = '60s';
    SET LOCAL jit = off;
    SELECT set_config('synchronous_commit', 'on', true)
        WHERE current_setting('synchronous_commit') = 'off';";

/// The key of the advisory lock: "pawl" in ASCII.
const LOCK_KEY: u32 = 1885435756;

/// The sessions that have waited for their client within a statement, which no timeout of the server ends.
const SELECT_STALLED_SESSIONS: &str = "
    SELECT pid FROM pg_stat_activity
    WHERE datname = current_database() AND usename = current_user
        AND state = 'active' AND wait_event_type = 'Client' AND query_start < now() - interval '30s'";

/// The rest of the path remains, for the operator's triggers.
const PREPEND_SCHEMA: &str = "
    SELECT set_config('search_path',
        concat_ws(',', quote_ident(nspname), nullif(current_setting('search_path'), '')), true)
    FROM pg_namespace WHERE nspname = $1 AND has_schema_privilege(oid, 'USAGE')";

/// Returns each schema with a cursor: its name, the table's qualified name, whether `search_path`
/// selects it, and whether this role can read it.
const SELECT_SCHEMAS: &str = "
    SELECT nspname::text, format('%I.%I', nspname, relname), pg_table_is_visible(pg_class.oid),
        has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(pg_class.oid, 'SELECT')
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE relname = 'pawl_cursor' AND relkind = 'r'";

const SELECT_TABLES: &str = "
    SELECT relname::text FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE nspname = $1 AND relname LIKE 'pawl%'";

/// `memo` is binary, because `text` cannot hold NUL.
const TRANSFER_COLUMNS: &str = "
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    transaction_hash text NOT NULL,
    checkpoint_height bigint NOT NULL,
    receipt_index bigint NOT NULL,
    sender text NOT NULL,
    recipient text NOT NULL,
    amount numeric(20) NOT NULL,
    memo bytea NOT NULL";

/// Follows [`TRANSFER_COLUMNS`], in new and in migrated tables.
const ADD_VERSION_3_COLUMNS: &str =
    "ADD COLUMN output_index bigint NOT NULL DEFAULT 0, ADD COLUMN certified_at timestamptz";

/// A publication refuses a `DELETE` from a table with neither a primary key nor a replica identity.
const SELECT_DEFAULT_IDENTITY: &str = "
    SELECT relname::text FROM pg_class WHERE oid = 'pawl_conflicts'::regclass AND relreplident = 'd'";

/// Returns the constraint on `transaction_hash` that versions 1 and 2 had, unless a foreign key
/// needs it. It holds on every chain that those versions could read.
const SELECT_HASH_CONSTRAINT: &str = "
    SELECT quote_ident(conname) FROM pg_constraint AS own
    WHERE conrelid = $1::regclass AND pg_get_constraintdef(oid) = 'UNIQUE (transaction_hash)'
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE contype = 'f' AND conindid = own.conindid)";

const CURSOR_COLUMNS: &str = "
    id integer PRIMARY KEY CHECK (id = 1),
    version bigint NOT NULL,
    checkpoint_height bigint NOT NULL,
    cursor text NOT NULL,
    updated_at timestamptz NOT NULL";

const ADDRESS_CHANGE_COLUMNS: &str = "
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    address text NOT NULL,
    action text NOT NULL,
    first_height bigint NOT NULL";

const CONFLICT_COLUMNS: &str =
    "reason text NOT NULL, certificate text NOT NULL, detected_at timestamptz NOT NULL";

const TABLES: [(&str, &str); 6] = [
    ("pawl_cursor", CURSOR_COLUMNS),
    (CREDITS_TABLE, TRANSFER_COLUMNS),
    (INTERNAL_TRANSFERS_TABLE, TRANSFER_COLUMNS),
    ("pawl_address_changes", ADDRESS_CHANGE_COLUMNS),
    ("pawl_addresses", "recipient text PRIMARY KEY, address text NOT NULL"),
    ("pawl_conflicts", CONFLICT_COLUMNS),
];

pub(crate) struct PostgresDatabase {
    client: Client,
    /// The schema of the tables. Unless the operator names it, it is `None` until they are located.
    schema: Option<String>,
}

impl PostgresDatabase {
    pub fn connect(url: &str, schema: Option<&str>) -> Result<Self> {
        Ok(Self { client: connect_client(url)?, schema: schema.map(Into::into) })
    }

    fn set_search_path(&mut self) -> Result<()> {
        if let Some(schema) = self.schema.clone() {
            let rows = self.query_rows(PREPEND_SCHEMA, &[&schema])?;
            ensure!(!rows.is_empty(), "schema {schema:?} does not exist or is not accessible");
        }
        Ok(())
    }

    /// Returns the schema whose cursor `search_path` selects. Without one, returns the default
    /// schema, unless another may already hold credits of `chain_id`.
    fn locate_schema(&mut self, chain_id: &str) -> Result<String> {
        let rows = self.client.query_typed(SELECT_SCHEMAS, &[])?;
        if let Some(row) = rows.iter().find(|row| row.get(2)) {
            return Ok(row.get(0));
        }
        for row in rows {
            let (schema, table, is_readable): (&str, &str, bool) =
                (row.get(0), row.get(1), row.get(3));
            let query = format!("SELECT cursor FROM {table} WHERE cursor::json->>'chain_id' <> $1");
            ensure!(
                is_readable && !self.query_rows(&query, &[chain_id])?.is_empty(),
                "{table} is outside search_path, and new tables would credit its deposits again; \
                 pass --schema {schema:?} to continue with it, or another schema for separate tables"
            );
        }
        let query = "SELECT current_schema()::text WHERE current_schema() IS NOT NULL";
        let schema = self.query_rows(query, &[])?.concat().pop();
        schema.ok_or(anyhow::anyhow!("search_path names no existing schema"))
    }

    fn migrate_transfer_table(&mut self, table: &str) -> Result<()> {
        for name in self.query_rows(SELECT_HASH_CONSTRAINT, &[table])?.concat() {
            tracing::info!(table, "migrating; this reads every row once");
            self.client.batch_execute(&format!("ALTER TABLE {table} DROP CONSTRAINT {name}"))?;
        }
        Ok(self.client.batch_execute(&format!("ALTER TABLE {table} {ADD_VERSION_3_COLUMNS}"))?)
    }

    /// Inserts all `transfers`. The server parses some while the next ones are formatted.
    fn copy_transfers(&mut self, table: &str, transfers: &[Deposit], first_id: i64) -> Result<()> {
        let mut writer =
            self.client.copy_in(&format!("COPY {table} ({INSERTED_COLUMNS}) FROM STDIN"))?;
        for (id, transfer @ Deposit { receipt, checkpoint_height, index, .. }) in
            (first_id..).zip(transfers)
        {
            let Receipt { transaction_hash, sender, recipient, amount, memo, .. } = receipt;
            let (memo, output_index) = (const_hex::encode(memo), get_transfer_key(transfer).1);
            let time = format_certified_time(transfer).unwrap_or(r"\N".into());
            writeln!(
                writer,
                "{id}\t{transaction_hash}\t{checkpoint_height}\t{index}\t{sender}\t{recipient}\t{amount}\t\
                 \\\\x{memo}\t{output_index}\t{time}"
            )?;
        }
        writer.finish()?;
        Ok(())
    }

    /// Has no effect if the role lacks a privilege for that.
    fn terminate_stalled_lock_holder(&mut self) -> Result<()> {
        let result = self.client.batch_execute(&format!(
            "SAVEPOINT termination;
             SELECT pg_terminate_backend(pid) FROM pg_locks
             WHERE locktype = 'advisory' AND classid = 0 AND objid = {LOCK_KEY} AND granted
                 AND pid IN ({SELECT_STALLED_SESSIONS});
             RELEASE termination"
        ));
        match result {
            Err(error) if error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE) => {
                Ok(self.client.batch_execute("ROLLBACK TO termination; RELEASE termination")?)
            }
            result => Ok(result?),
        }
    }

    fn query_typed(
        &mut self,
        statement: &str,
        parameters: &[(&(dyn ToSql + Sync), Type)],
    ) -> Result<Vec<Vec<String>>> {
        let read_row = |row: &Row| (0..row.len()).map(|index| Ok(row.try_get(index)?)).collect();
        self.client.query_typed(statement, parameters)?.iter().map(read_row).collect()
    }
}

fn collect_column<'a, T>(rows: &'a [Deposit], get_field: impl Fn(&'a Deposit) -> T) -> Vec<T> {
    rows.iter().map(get_field).collect()
}

impl Database for PostgresDatabase {
    fn begin_transaction(&mut self, is_exclusive: bool) -> Result<()> {
        let level = if is_exclusive { "READ COMMITTED" } else { "REPEATABLE READ" };
        let messages = self.client.simple_query(&format!(
            "BEGIN ISOLATION LEVEL {level}; {SET_TRANSACTION_OPTIONS}
             SELECT 'locked' WHERE {is_exclusive} AND NOT pg_try_advisory_xact_lock({LOCK_KEY})"
        ))?;
        if messages
            .iter()
            .any(|it| matches!(it, SimpleQueryMessage::Row(row) if row.get(0) == Some("locked")))
        {
            self.terminate_stalled_lock_holder()?;
            self.client.batch_execute(&format!("SELECT pg_advisory_xact_lock({LOCK_KEY})"))?;
        }
        self.set_search_path()
    }

    fn disable_idle_timeout(&mut self) -> Result<()> {
        Ok(self.client.batch_execute("SET LOCAL idle_in_transaction_session_timeout = 0")?)
    }

    fn create_tables(&mut self, chain_id: &str) -> Result<()> {
        let schema = self.schema.clone().map_or_else(|| self.locate_schema(chain_id), Ok)?;
        let existing_tables = self.query_rows(SELECT_TABLES, &[&schema])?.concat();
        self.schema = Some(schema);
        self.set_search_path()?;
        for (table, columns) in TABLES {
            if !existing_tables.iter().any(|name| name == table) {
                (self.client.batch_execute(&format!("CREATE TABLE {table} ({columns})")))
                    .with_context(|| {
                        format!(
                            "cannot create {table}; start once as a role that may create tables"
                        )
                    })?;
            }
        }
        for table in TRANSFER_TABLES {
            if !self.has_column(table, "output_index")? {
                (self.migrate_transfer_table(table)).with_context(|| {
                    format!("cannot migrate {table}; start once as the role that owns it")
                })?;
            }
        }
        if !self.query_rows(SELECT_DEFAULT_IDENTITY, &[])?.is_empty() {
            (self.client.batch_execute("ALTER TABLE pawl_conflicts REPLICA IDENTITY FULL"))
                .context("cannot migrate pawl_conflicts; start once as the role that owns it")?;
        }
        Ok(())
    }

    /// The server refuses a write-ahead log that does not belong to its data files.
    fn check_pages(&mut self, _should_check_indexes: bool) -> Result<()> {
        Ok(())
    }

    fn query_rows(&mut self, statement: &str, parameters: &[&str]) -> Result<Vec<Vec<String>>> {
        let parameters: Vec<(&(dyn ToSql + Sync), Type)> =
            parameters.iter().map(|text| (text as _, Type::TEXT)).collect();
        self.query_typed(statement, &parameters)
    }

    /// `OFFSET 0` keeps the planner from choosing a join that scans a table without statistics.
    fn query_each(&mut self, query: &str, keys: &[String]) -> Result<Vec<Vec<String>>> {
        let query = query.replace("$1", "lookup.key");
        let query = format!(
            "SELECT found.* FROM unnest($1) AS lookup (key), LATERAL ({query} OFFSET 0) AS found"
        );
        self.query_typed(&query, &[(&keys, Type::TEXT_ARRAY)])
    }

    fn insert_transfers(
        &mut self,
        table: &str,
        transfers: &[Deposit],
        first_id: i64,
        conflict_clause: &str,
    ) -> Result<HashSet<TransferKey>> {
        if conflict_clause.is_empty() {
            self.copy_transfers(table, transfers, first_id)?;
            return Ok(transfers.iter().map(get_transfer_key).collect());
        }
        let statement = format!(
            "INSERT INTO {table} ({INSERTED_COLUMNS}) OVERRIDING SYSTEM VALUE
             SELECT * FROM unnest($1, $2, $3, $4, $5, $6, $7::numeric[], $8, $9, $10::timestamptz[])
             {conflict_clause}
             RETURNING transaction_hash, output_index::text"
        );
        let ids = Vec::from_iter((first_id..).take(transfers.len()));
        let hashes = collect_column(transfers, |row| row.receipt.transaction_hash.to_string());
        let heights = collect_column(transfers, |row| row.checkpoint_height as i64);
        let indexes = collect_column(transfers, |row| i64::from(row.index));
        let senders = collect_column(transfers, |row| row.receipt.sender.to_string());
        let recipients = collect_column(transfers, |row| row.receipt.recipient.to_string());
        let amounts = collect_column(transfers, |row| row.receipt.amount.to_string());
        let memos = collect_column(transfers, |row| row.receipt.memo.as_bytes());
        let output_indexes = collect_column(transfers, |row| i64::from(get_transfer_key(row).1));
        let times = collect_column(transfers, format_certified_time);
        let rows = self.query_typed(
            &statement,
            &[
                (&ids, Type::INT8_ARRAY),
                (&hashes, Type::TEXT_ARRAY),
                (&heights, Type::INT8_ARRAY),
                (&indexes, Type::INT8_ARRAY),
                (&senders, Type::TEXT_ARRAY),
                (&recipients, Type::TEXT_ARRAY),
                (&amounts, Type::TEXT_ARRAY),
                (&memos, Type::BYTEA_ARRAY),
                (&output_indexes, Type::INT8_ARRAY),
                (&times, Type::TEXT_ARRAY),
            ],
        )?;
        rows.iter().map(|row| parse_key(&row[0], &row[1])).collect()
    }

    fn get_explicit_id_clause(&self) -> &'static str {
        "OVERRIDING SYSTEM VALUE"
    }

    fn has_relation(&mut self, name: &str) -> Result<bool> {
        let query = "SELECT relname::text FROM pg_class WHERE relname = $1 AND relnamespace =
            (SELECT relnamespace FROM pg_class WHERE oid = to_regclass('pawl_cursor'))";
        Ok(!self.query_rows(query, &[name])?.is_empty())
    }

    /// A view of the tables themselves would keep `pg_restore --clean` of an earlier dump from dropping
    /// them, and it would then add every row again. A function's body is no dependency, and is inlined.
    fn list_view_statements(
        &mut self,
        name: &str,
        columns: &str,
        query: &str,
    ) -> Result<Vec<String>> {
        let schema =
            self.query_rows("SELECT quote_ident(current_schema())", &[])?.concat().concat();
        let body = query.replace("FROM pawl_", &format!("FROM {schema}.pawl_"));
        let function = format!("{schema}.{name}_rows()");
        let select_statement = format!(
            "SELECT format('CREATE OR REPLACE FUNCTION %s RETURNS TABLE ({columns}) LANGUAGE sql STABLE AS %L', $1, $2)
             WHERE NOT EXISTS (SELECT FROM pg_proc WHERE oid = to_regprocedure($1) AND prosrc = $2)"
        );
        let mut statements = self.query_rows(&select_statement, &[&function, &body])?.concat();
        statements.extend(
            (!self.has_relation(name)?)
                .then(|| format!("CREATE VIEW {name} AS SELECT * FROM {function}")),
        );
        Ok(statements)
    }

    fn has_column(&mut self, table: &str, name: &str) -> Result<bool> {
        let query =
            "SELECT attname::text FROM pg_attribute WHERE attrelid = $1::regclass AND attname = $2";
        Ok(!self.query_rows(query, &[table, name])?.is_empty())
    }
}
