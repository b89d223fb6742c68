//! Credits in a PostgreSQL database.
//!
//! A connection pool may run each transaction in another session, so this module uses no session
//! state: settings are local to the transaction, and no statement outlives it.

use std::{pin::pin, time::Duration};

use anyhow::{Context, Result, ensure};
use futures::SinkExt;
use hyper::body::Bytes;
use tokio_postgres::{
    Row, SimpleQueryMessage,
    error::SqlState,
    types::{ToSql, Type},
};

use crate::{
    database::{Database, DuplicateKey, Rows, Value},
    failure::get_sql_state,
    postgres_connection::connect_session,
    postgres_session::{ServerIdentity, Session},
    postgres_url::{ConnectionSettings, parse_url},
};

/// The timeouts release the lock of an instance that is suspended or disconnected within a
/// transaction, and end the wait of one that has exited. Compilation takes longer than any lookup.
const SET_TRANSACTION_OPTIONS: &str = "
    SET LOCAL idle_in_transaction_session_timeout = '30s';
    SET LOCAL lock_timeout = '60s';
    SET LOCAL jit = off;
    SELECT set_config('synchronous_commit', 'on', true)
        WHERE current_setting('synchronous_commit') = 'off';";

/// The rows of one message of `COPY`.
const MESSAGE_ROW_COUNT: usize = 50;

/// The key of the advisory lock: "pawl" in ASCII.
const LOCK_KEY: u32 = 1885435756;

/// The sessions that have waited for their client within a statement, which no timeout of the server ends.
const SELECT_STALLED_SESSIONS: &str = "
    SELECT pid FROM pg_stat_activity
    WHERE datname = current_database() AND usename = current_user
        AND state = 'active' AND wait_event_type = 'Client' AND query_start < now() - interval '30s'";

/// The rest of the path remains, for the operator's triggers. `$1` stands for the name in hexadecimal.
const PREPEND_SCHEMA: &str = "
    SELECT 'schema', set_config('search_path',
        concat_ws(',', quote_ident(nspname), nullif(current_setting('search_path'), '')), true)
    FROM pg_namespace
    WHERE nspname = convert_from(decode('$1', 'hex'), 'UTF8')::name AND has_schema_privilege(oid, 'USAGE');";

/// Returns each schema with a cursor: its name, the table's qualified name, whether `search_path`
/// selects it, and whether this role can read it.
const SELECT_SCHEMAS: &str = "
    SELECT nspname::text, format('%I.%I', nspname, relname), pg_table_is_visible(pg_class.oid),
        has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(pg_class.oid, 'SELECT')
    FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE relname = 'pawl_cursor' AND relkind = 'r'";

const SELECT_HASH_CONSTRAINT: &str = "
    SELECT quote_ident(conname) FROM pg_constraint AS own
    WHERE conrelid = $1::regclass AND pg_get_constraintdef(oid) = 'UNIQUE (transaction_hash)'
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE contype = 'f' AND conindid = own.conindid)";

/// Searches the schema `$2`, or if that is empty, the one whose cursor `search_path` selects.
const SELECT_RELATION: &str = "
    SELECT relname::text FROM pg_class WHERE relname = $1 AND relnamespace = coalesce(
        (SELECT oid FROM pg_namespace WHERE nspname = $2),
        (SELECT relnamespace FROM pg_class WHERE oid = to_regclass('pawl_cursor')))";

pub(crate) struct PostgresDatabase {
    session: Session,
    /// The hosts and the database name of the URL. A pooler can map two names to equally named databases.
    endpoint: String,
    /// `None` until the first insertion.
    is_behind_pgpool: Option<bool>,
    /// The schema of the tables. Unless the operator names it, it is `None` until they are located.
    schema: Option<String>,
}

/// Returns whether a row of `messages` starts with `value`.
fn has_row(messages: &[SimpleQueryMessage], value: &str) -> bool {
    messages
        .iter()
        .any(|it| matches!(it, SimpleQueryMessage::Row(row) if row.get(0) == Some(value)))
}

impl PostgresDatabase {
    pub fn connect(
        url: &str,
        schema: Option<&str>,
        server: Option<&ServerIdentity>,
    ) -> Result<Self> {
        let ConnectionSettings { common, servers, .. } = parse_url(url, None)?;
        let hosts = Vec::from_iter(servers.iter().map(|it| (&it.host, it.port)));
        Ok(Self {
            endpoint: format!("{hosts:?} {:?}", common.get_dbname().or(common.get_user())),
            is_behind_pgpool: None,
            session: connect_session(url, server)?,
            schema: schema.map(Into::into),
        })
    }

    /// Runs `statements` by `send`, and selects the schema in the same round trip.
    fn run_in_schema(
        &mut self,
        statements: &str,
        send: impl FnOnce(&mut Session, &str) -> Result<Vec<SimpleQueryMessage>>,
    ) -> Result<Vec<SimpleQueryMessage>> {
        let Some(schema) = &self.schema else { return send(&mut self.session, statements) };
        let selection = PREPEND_SCHEMA.replace("$1", &const_hex::encode(schema));
        let messages = send(&mut self.session, &format!("{statements}{selection}"))?;
        ensure!(
            has_row(&messages, "schema"),
            "schema {schema:?} does not exist or is not accessible"
        );
        Ok(messages)
    }

    /// Returns the schema whose cursor `search_path` selects. Without one, returns the default
    /// schema, unless another may already hold credits of `chain_id`.
    fn locate_schema(&mut self, chain_id: &str) -> Result<String> {
        let rows =
            self.session.call_client(async |it| it.query_typed(SELECT_SCHEMAS, &[]).await)?;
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

    /// Has no effect if the role lacks a privilege for that.
    fn terminate_stalled_lock_holder(&mut self) -> Result<()> {
        let result = self.session.execute_batch(&format!(
            "SAVEPOINT termination;
             SELECT pg_terminate_backend(pid) FROM pg_locks
             WHERE locktype = 'advisory' AND classid = 0 AND objid = {LOCK_KEY} AND granted
                 AND pid IN ({SELECT_STALLED_SESSIONS});
             RELEASE termination"
        ));
        match result {
            Err(error) if get_sql_state(&error) == Some(&SqlState::INSUFFICIENT_PRIVILEGE) => {
                self.session.execute_batch("ROLLBACK TO termination; RELEASE termination")
            }
            result => result,
        }
    }

    /// Pgpool-II answers this statement itself, and PostgreSQL refuses it. Call it within the savepoint `insertion`.
    fn detect_pgpool(&mut self) -> Result<bool> {
        if self.is_behind_pgpool.is_none() {
            let result = self.session.execute_batch("SHOW pool_version");
            if result.is_err() {
                self.session.execute_batch("ROLLBACK TO insertion")?;
            }
            self.is_behind_pgpool = Some(result.is_ok());
        }
        Ok(self.is_behind_pgpool == Some(true))
    }

    /// For Pgpool-II, which never ends a `COPY` of the extended protocol. The client has no other.
    fn insert_values(&mut self, table: &str, columns: &str, rows: Rows) -> Result<()> {
        let format_value = |value| match value {
            Value::Null => serde_json::Value::Null,
            Value::Integer(number) => number.into(),
            Value::Real(number) => number.into(),
            Value::Text(text) => text.into(),
            Value::Blob(bytes) => format!(r"\x{}", const_hex::encode(bytes)).into(),
        };
        let create_object = |row: Vec<Value>| {
            serde_json::Value::from_iter(
                columns.split(',').map(str::trim).zip(row.into_iter().map(format_value)),
            )
        };
        // After an error and `ROLLBACK TO`, Pgpool-II may still take the transaction for aborted.
        let statement = format!(
            "INSERT INTO {table} ({columns}) OVERRIDING SYSTEM VALUE
             SELECT {columns} FROM json_populate_recordset(NULL::{table}, $1::json)
             ON CONFLICT DO NOTHING RETURNING ''::text"
        );
        let objects = Vec::from_iter(rows.map(create_object));
        let inserted_rows = self.query_rows(&statement, &[&serde_json::to_string(&objects)?])?;
        ensure!(inserted_rows.len() == objects.len(), DuplicateKey(0));
        Ok(())
    }

    /// The server parses some rows while the next ones are formatted.
    fn copy_rows(&mut self, table: &str, columns: &str, rows: Rows) -> Result<()> {
        let format_value = |value| match value {
            Value::Null => r"\N".into(),
            Value::Integer(number) => number.to_string(),
            Value::Real(number) => number.to_string(),
            Value::Text(text) if text.contains('\\') => text.replace('\\', r"\\"),
            Value::Text(text) => text,
            Value::Blob(bytes) => format!(r"\\x{}", const_hex::encode(bytes)),
        };
        let mut lines =
            rows.map(|row| Vec::from_iter(row.into_iter().map(format_value)).join("\t") + "\n");
        self.session.call_client(async |client| {
            let statement = format!("COPY {table} ({columns}) FROM STDIN");
            let mut sink = pin!(client.copy_in(&statement).await?);
            while let text = String::from_iter(lines.by_ref().take(MESSAGE_ROW_COUNT))
                && !text.is_empty()
            {
                sink.send(Bytes::from(text)).await?;
            }
            sink.finish().await.map(drop)
        })
    }

    fn query_typed(
        &mut self,
        statement: &str,
        parameters: &[(&(dyn ToSql + Sync), Type)],
    ) -> Result<Vec<Vec<String>>> {
        let read_row = |row: &Row| (0..row.len()).map(|index| Ok(row.try_get(index)?)).collect();
        let rows =
            self.session.call_client(async |it| it.query_typed(statement, parameters).await)?;
        rows.iter().map(read_row).collect()
    }
}

impl Database for PostgresDatabase {
    fn set_timeout(&mut self, timeout: Duration) {
        self.session.timeout = timeout;
    }

    fn get_server(&self) -> Option<ServerIdentity> {
        Some(self.session.identity.clone())
    }

    fn query_location(&mut self) -> Result<String> {
        let query = "SELECT current_database()::text, relnamespace::regnamespace::text
            FROM pg_class WHERE oid = 'pawl_cursor'::regclass";
        let names = self.query_rows(query, &[])?.concat();
        Ok(format!("{} {names:?}", self.endpoint))
    }

    fn query_incarnation(&mut self) -> Result<String> {
        // A database from a template keeps the object ids of the tables.
        let query = "SELECT oid::text, 'pawl_cursor'::regclass::oid::text
            FROM pg_database WHERE datname = current_database()";
        let table_id = self.query_rows(query, &[])?.concat().join("/");
        let ServerIdentity { system_identifier, timeline, .. } = &self.session.identity;
        Ok(format!("{system_identifier}/{timeline}/{table_id}"))
    }

    fn begin_transaction(&mut self, is_exclusive: bool) -> Result<()> {
        let level = if is_exclusive { "READ COMMITTED" } else { "REPEATABLE READ" };
        let statements = format!(
            "BEGIN ISOLATION LEVEL {level}; {SET_TRANSACTION_OPTIONS}
             SELECT 'locked' WHERE {is_exclusive} AND NOT pg_try_advisory_xact_lock({LOCK_KEY});"
        );
        if has_row(&self.run_in_schema(&statements, Session::begin_transaction)?, "locked") {
            self.terminate_stalled_lock_holder()?;
            self.session.execute_batch(&format!("SELECT pg_advisory_xact_lock({LOCK_KEY})"))?;
        }
        Ok(())
    }

    /// The lock has two keys, so it is not that of an exclusive transaction.
    fn begin_cache_transaction(&mut self) -> Result<()> {
        let statements = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED; {SET_TRANSACTION_OPTIONS}
             SET LOCAL synchronous_commit = off; SELECT pg_advisory_xact_lock({LOCK_KEY}, 1);"
        );
        self.run_in_schema(&statements, Session::begin_transaction).map(drop)
    }

    fn disable_idle_timeout(&mut self) -> Result<()> {
        self.session.execute_batch("SET LOCAL idle_in_transaction_session_timeout = 0")
    }

    fn select_schema(&mut self, chain_id: &str) -> Result<()> {
        self.schema = Some(self.schema.clone().map_or_else(|| self.locate_schema(chain_id), Ok)?);
        self.run_in_schema("", |session, text| {
            session.call_client(async |it| it.simple_query(text).await)
        })
        .map(drop)
    }

    fn drop_hash_constraint(&mut self, table: &str) -> Result<()> {
        for name in self.query_rows(SELECT_HASH_CONSTRAINT, &[table])?.concat() {
            tracing::info!(table, "migrating; this reads every row once");
            self.execute_statement(&format!("ALTER TABLE {table} DROP CONSTRAINT {name}"))?;
        }
        Ok(())
    }

    /// A publication refuses a `DELETE` from a table with neither a primary key nor a replica identity.
    fn set_replica_identity(&mut self, table: &str) -> Result<()> {
        let query = "SELECT FROM pg_class WHERE oid = $1::regclass AND relreplident = 'd'";
        if !self.query_rows(query, &[table])?.is_empty() {
            self.execute_statement(&format!("ALTER TABLE {table} REPLICA IDENTITY FULL"))?;
        }
        Ok(())
    }

    fn execute_statement(&mut self, statement: &str) -> Result<()> {
        self.session.execute_batch(statement)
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

    fn insert_rows(&mut self, table: &str, columns: &str, rows: Rows) -> Result<()> {
        self.execute_statement("SAVEPOINT insertion")?;
        let result = match self.detect_pgpool()? {
            true => self.insert_values(table, columns, rows),
            false => self.copy_rows(table, columns, rows),
        };
        match result {
            Err(error)
                if error.is::<DuplicateKey>()
                    || get_sql_state(&error) == Some(&SqlState::UNIQUE_VIOLATION) =>
            {
                self.execute_statement("ROLLBACK TO insertion")?;
                Err(error).context(DuplicateKey(0))
            }
            result => result.and_then(|()| self.execute_statement("RELEASE insertion")),
        }
    }

    fn notify_listeners(&mut self, channel: &str, payload: &str) -> Result<()> {
        self.query_rows("SELECT CAST(pg_notify($1, $2) AS text)", &[channel, payload]).map(drop)
    }

    fn format_hex_expression(&self, column: &str) -> String {
        format!("encode({column}, 'hex')")
    }

    fn format_time_expression(&self, column: &str) -> String {
        format!(r#"to_char({column} AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS.MS"Z"')"#)
    }

    fn has_relation(&mut self, name: &str) -> Result<bool> {
        let schema = self.schema.clone().unwrap_or_default();
        Ok(!self.query_rows(SELECT_RELATION, &[name, &schema])?.is_empty())
    }

    /// A view of the tables themselves would keep `pg_restore --clean` of an earlier dump from dropping
    /// them, and it would then add every row again. A function's body is no dependency, and is inlined.
    fn prepare_view(&mut self, name: &str, columns: &str, query: &str) -> Result<String> {
        let schema =
            self.query_rows("SELECT quote_ident(current_schema())", &[])?.concat().concat();
        let body = query.replace("FROM pawl_", &format!("FROM {schema}.pawl_"));
        let function = format!("{schema}.{name}_rows()");
        let select_statement = format!(
            "SELECT format('CREATE OR REPLACE FUNCTION %s RETURNS TABLE ({columns}) LANGUAGE sql STABLE AS %L', $1, $2)
             WHERE NOT EXISTS (SELECT FROM pg_proc WHERE oid = to_regprocedure($1) AND prosrc = $2)"
        );
        for statement in self.query_rows(&select_statement, &[&function, &body])?.concat() {
            self.execute_statement(&statement)?;
        }
        Ok(format!("SELECT * FROM {function}"))
    }

    fn has_column(&mut self, table: &str, name: &str) -> Result<bool> {
        let query =
            "SELECT attname::text FROM pg_attribute WHERE attrelid = $1::regclass AND attname = $2";
        Ok(!self.query_rows(query, &[table, name])?.is_empty())
    }
}
