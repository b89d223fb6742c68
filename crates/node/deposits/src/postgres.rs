//! Credits in a PostgreSQL database.

use std::collections::HashSet;

use anyhow::Result;
use pawl_api::Deposit;
use pawl_client::StreamCursor;
use postgres::Client;

use crate::{
    database::{Database, SCHEMA_VERSION, SELECT_CURSOR, decode_cursor},
    postgres_connection::connect_client,
};

/// The timeout releases the lock of an instance that is suspended or cut off within a transaction.
const SESSION_SETTINGS: &str = "
    SET client_min_messages = warning;
    SET idle_in_transaction_session_timeout = '30s';
    SELECT set_config('synchronous_commit', 'on', false)
        WHERE current_setting('synchronous_commit') = 'off';";

/// The lock key is "pawl" in ASCII.
const BEGIN: &str =
    "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT pg_advisory_xact_lock(1885435756);";

/// `memo` is binary, because `text` cannot hold NUL.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS pawl_cursor (
        id integer PRIMARY KEY CHECK (id = 1),
        version bigint NOT NULL,
        checkpoint_height bigint NOT NULL,
        cursor text NOT NULL,
        updated_at timestamptz NOT NULL
    );
    CREATE TABLE IF NOT EXISTS pawl_credits (
        id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
        transaction_hash text NOT NULL UNIQUE,
        checkpoint_height bigint NOT NULL,
        receipt_index bigint NOT NULL,
        sender text NOT NULL,
        recipient text NOT NULL,
        amount numeric(20) NOT NULL,
        memo bytea NOT NULL
    );";

const UPSERT_CURSOR: &str = "
    INSERT INTO pawl_cursor VALUES (1, $1, $2, $3, now())
    ON CONFLICT (id) DO UPDATE SET checkpoint_height = $2, cursor = $3, updated_at = now()";

const INSERT_CREDITS: &str = "
    INSERT INTO pawl_credits
        (transaction_hash, checkpoint_height, receipt_index, sender, recipient, amount, memo)
    SELECT * FROM unnest($1::text[], $2::bigint[], $3::bigint[], $4::text[], $5::text[],
        $6::text[]::numeric[], $7::bytea[])
    ON CONFLICT (transaction_hash) DO NOTHING
    RETURNING transaction_hash";

/// Rows per statement, which keeps a message far below the server's limit of 1 GB.
const INSERT_ROW_COUNT: usize = 10_000;

pub(crate) struct PostgresDatabase(Client);

impl PostgresDatabase {
    pub fn connect(url: &str) -> Result<Self> {
        let mut client = connect_client(url)?;
        client.batch_execute(SESSION_SETTINGS)?;
        Ok(Self(client))
    }
}

fn collect_column<'a, T>(deposits: &'a [Deposit], get_field: impl Fn(&'a Deposit) -> T) -> Vec<T> {
    deposits.iter().map(get_field).collect()
}

impl Database for PostgresDatabase {
    fn begin_transaction(&mut self) -> Result<()> {
        Ok(self.0.batch_execute(BEGIN)?)
    }

    fn create_tables(&mut self) -> Result<()> {
        Ok(self.0.batch_execute(SCHEMA)?)
    }

    fn load_cursor(&mut self) -> Result<Option<StreamCursor>> {
        let row = self.0.query_opt(SELECT_CURSOR, &[])?;
        row.map(|row| decode_cursor((row.try_get(0)?, row.try_get(1)?))).transpose()
    }

    fn save_cursor(&mut self, cursor: &StreamCursor) -> Result<()> {
        let (height, text) =
            (i64::try_from(cursor.checkpoint_height)?, serde_json::to_string(cursor)?);
        self.0.execute(UPSERT_CURSOR, &[&SCHEMA_VERSION, &height, &text])?;
        Ok(())
    }

    fn insert_credits(&mut self, mut deposits: Vec<Deposit>) -> Result<Vec<Deposit>> {
        let mut inserted_hashes = HashSet::<String>::new();
        for chunk in deposits.chunks(INSERT_ROW_COUNT) {
            let rows = self.0.query(
                INSERT_CREDITS,
                &[
                    &collect_column(chunk, |deposit| deposit.receipt.transaction_hash.to_string()),
                    &collect_column(chunk, |deposit| deposit.checkpoint_height as i64),
                    &collect_column(chunk, |deposit| i64::from(deposit.index)),
                    &collect_column(chunk, |deposit| deposit.receipt.sender.to_string()),
                    &collect_column(chunk, |deposit| deposit.receipt.recipient.to_string()),
                    &collect_column(chunk, |deposit| deposit.receipt.amount.to_string()),
                    &collect_column(chunk, |deposit| deposit.receipt.memo.as_bytes()),
                ],
            )?;
            inserted_hashes.extend(rows.iter().map(|row| row.get(0)));
        }
        deposits.retain(|deposit| {
            inserted_hashes.remove(&deposit.receipt.transaction_hash.to_string())
        });
        Ok(deposits)
    }

    fn commit_transaction(&mut self) -> Result<()> {
        Ok(self.0.batch_execute("COMMIT")?)
    }
}
