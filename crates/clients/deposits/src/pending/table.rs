//! The table of unfinalized deposits, and the view `pawl_pending_deposits` of those that have no row yet.

use std::{str::FromStr, time::UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use pawl_api::unconfirmed::UnconfirmedTransfer;
use pawl_audit::format_time;
use pawl_certificate::{Address, Amount, Hash};
use schemars::JsonSchema;
use serde::{Serialize, Serializer};

use super::stored_rows::Change;
use crate::{
    Operator, TransferKey,
    database::Value,
    registry::pause_registration,
    schema::ROLES_QUERY,
    store::{Store, parse_address, parse_key},
};

pub(crate) const CACHE_TABLE: &str = "pawl_unfinalized_cache";

pub(crate) const CACHE_COLUMNS: &str = "
    transaction_hash text NOT NULL,
    output_index bigint NOT NULL,
    unconfirmed_recipient text NOT NULL,
    unconfirmed_amount numeric(20) NOT NULL,
    unconfirmed_memo bytea NOT NULL,
    state text NOT NULL,
    unconfirmed_block_height bigint,
    first_seen_at timestamptz NOT NULL,
    expected_final_at timestamptz,
    dropped_at timestamptz,
    PRIMARY KEY (transaction_hash, output_index)";

const COLUMN_NAMES: &str = "transaction_hash, output_index, unconfirmed_recipient, unconfirmed_amount, \
    unconfirmed_memo, state, unconfirmed_block_height, first_seen_at, expected_final_at, dropped_at";

/// `COLUMN_NAMES`, with their types in PostgreSQL.
pub(crate) const VIEW_COLUMNS: &str = "transaction_hash text, output_index bigint, unconfirmed_recipient text, \
    unconfirmed_amount numeric, unconfirmed_memo bytea, state text, unconfirmed_block_height bigint, \
    first_seen_at timestamptz, expected_final_at timestamptz, dropped_at timestamptz";

/// The rows of one transaction, which bounds how long it holds SQLite's lock.
const WRITE_CHUNK_SIZE: usize = 100;

/// Returns the definition of `pawl_pending_deposits`.
pub(crate) fn format_view_query() -> String {
    let has_key =
        "transaction_hash = pending.transaction_hash AND output_index = pending.output_index";
    format!(
        "SELECT {COLUMN_NAMES} FROM {CACHE_TABLE} AS pending
         WHERE NOT EXISTS (SELECT 1 FROM pawl_credits WHERE {has_key})
         AND NOT EXISTS (SELECT 1 FROM pawl_internal_transfers WHERE {has_key})
         AND NOT EXISTS (
             SELECT 1 FROM ({ROLES_QUERY}) AS entry WHERE address = unconfirmed_recipient AND role <> 'deposit')"
    )
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum PendingState {
    /// In a mempool.
    Seen,
    /// In a block, and not credited yet.
    Mined,
    /// Replaced, evicted or failed. It can return.
    Dropped,
}

impl PendingState {
    fn get_name(self) -> &'static str {
        match self {
            Self::Seen => "seen",
            Self::Mined => "mined",
            Self::Dropped => "dropped",
        }
    }
}

impl FromStr for PendingState {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match [Self::Seen, Self::Mined, Self::Dropped].into_iter().find(|it| it.get_name() == text)
        {
            Some(state) => Ok(state),
            None => bail!("state is {text:?}, expected seen, mined or dropped"),
        }
    }
}

fn serialize_time<S: Serializer>(
    time_ms: &(impl Copy + Into<Option<u64>>),
    serializer: S,
) -> Result<S::Ok, S::Error> {
    (*time_ms).into().map(format_time).serialize(serializer)
}

/// A deposit that is not final, by a node's word. It is for display, and must not be credited.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct PendingDeposit {
    pub transaction_hash: Hash,
    pub output_index: u32,
    pub unconfirmed_recipient: Address,
    pub unconfirmed_amount: Amount,
    pub unconfirmed_memo: String,
    pub state: PendingState,
    /// The height of its block while it is mined, if the node has listed that.
    pub unconfirmed_block_height: Option<u64>,
    #[serde(rename = "first_seen_at", serialize_with = "serialize_time")]
    #[schemars(with = "String")]
    pub first_seen_ms: u64,
    /// Null while finality is paused, and once it is dropped.
    #[serde(rename = "expected_final_at", serialize_with = "serialize_time")]
    #[schemars(with = "Option<String>")]
    pub expected_final_ms: Option<u64>,
    #[serde(rename = "dropped_at", serialize_with = "serialize_time")]
    #[schemars(with = "Option<String>")]
    pub dropped_ms: Option<u64>,
}

impl PendingDeposit {
    /// Bounds the node's values, so that the database accepts them.
    pub(super) fn new(
        transfer: &UnconfirmedTransfer,
        block_height: Option<u64>,
        now_ms: u64,
        expected_final_ms: Option<u64>,
    ) -> Self {
        let memo = &transfer.unconfirmed_memo;
        Self {
            transaction_hash: transfer.transaction_hash,
            output_index: transfer.output_index,
            unconfirmed_recipient: transfer.unconfirmed_recipient,
            unconfirmed_amount: transfer.unconfirmed_amount,
            unconfirmed_memo: memo[..memo.floor_char_boundary(pawl_certificate::MAX_MEMO_BYTES)]
                .into(),
            state: if block_height.is_some() { PendingState::Mined } else { PendingState::Seen },
            unconfirmed_block_height: block_height.map(|it| it.min(i64::MAX as u64)),
            first_seen_ms: now_ms,
            expected_final_ms,
            dropped_ms: None,
        }
    }

    pub fn get_key(&self) -> TransferKey {
        (self.transaction_hash, self.output_index)
    }

    pub(super) fn with_state(
        &self,
        state: PendingState,
        expected_final_ms: Option<u64>,
        now_ms: u64,
    ) -> Self {
        Self {
            state,
            unconfirmed_block_height: self
                .unconfirmed_block_height
                .filter(|_| state == PendingState::Mined),
            expected_final_ms,
            dropped_ms: (state == PendingState::Dropped).then_some(now_ms),
            ..self.clone()
        }
    }

    /// Returns the values of `COLUMN_NAMES`.
    fn create_row(&self) -> Vec<Value> {
        vec![
            self.transaction_hash.to_string().into(),
            self.output_index.into(),
            self.unconfirmed_recipient.to_string().into(),
            self.unconfirmed_amount.to_string().into(),
            self.unconfirmed_memo.as_bytes().to_vec().into(),
            self.state.get_name().to_owned().into(),
            self.unconfirmed_block_height.map(|it| it as i64).into(),
            format_time(self.first_seen_ms).into(),
            self.expected_final_ms.map(format_time).into(),
            self.dropped_ms.map(format_time).into(),
        ]
    }
}

fn parse_time(text: &str) -> Result<Option<u64>> {
    if text.is_empty() {
        return Ok(None);
    }
    Ok(Some(humantime::parse_rfc3339(text)?.duration_since(UNIX_EPOCH)?.as_millis() as u64))
}

/// `clauses` follows `FROM`.
fn load_rows(store: &mut Store, clauses: &str) -> Result<Vec<PendingDeposit>> {
    let (memo, times) = store.call_database(|database| {
        let format_column =
            |name| format!("coalesce({}, '')", database.format_time_expression(name));
        let times =
            ["first_seen_at", "expected_final_at", "dropped_at"].map(format_column).join(", ");
        (database.format_hex_expression("unconfirmed_memo"), times)
    });
    let query = format!(
        "SELECT transaction_hash, CAST(output_index AS text) AS index_text, unconfirmed_recipient,
             CAST(unconfirmed_amount AS text), {memo}, state, coalesce(CAST(unconfirmed_block_height AS text), ''),
             {times} FROM {clauses}"
    );
    let parse_row = |row: &Vec<String>| {
        let (transaction_hash, output_index) = parse_key(&row[0], &row[1])?;
        anyhow::Ok(PendingDeposit {
            transaction_hash,
            output_index,
            unconfirmed_recipient: parse_address(&row[2])?,
            unconfirmed_amount: Amount(row[3].parse()?),
            unconfirmed_memo: String::from_utf8(const_hex::decode(&row[4])?)?,
            state: row[5].parse()?,
            unconfirmed_block_height: row[6].parse().ok(),
            first_seen_ms: parse_time(&row[7])?.unwrap_or(0),
            expected_final_ms: parse_time(&row[8])?,
            dropped_ms: parse_time(&row[9])?,
        })
    };
    let rows = store.query_rows(&query, &[])?;
    rows.iter()
        .map(parse_row)
        .collect::<Result<_>>()
        .context("pawl_unfinalized_cache is corrupt; delete its rows")
}

pub(super) fn load_cache(store: &mut Store) -> Result<Vec<PendingDeposit>> {
    load_rows(store, CACHE_TABLE)
}

/// Replaces the row of each key, or deletes it for `None`.
pub(super) fn write_cache(store: &mut Store, changes: &[Change]) -> Result<()> {
    for chunk in changes.chunks(WRITE_CHUNK_SIZE) {
        let keys = chunk.iter().map(|((hash, index), _)| {
            format!("(transaction_hash = '{hash}' AND output_index = {index})")
        });
        let deletion =
            format!("DELETE FROM {CACHE_TABLE} WHERE {}", Vec::from_iter(keys).join(" OR "));
        let rows =
            Vec::from_iter(chunk.iter().filter_map(|(_, it)| Some(it.as_ref()?.create_row())));
        // After an error the caller drops the connection, which ends the transaction.
        store.call_database(|database| {
            database.begin_cache_transaction()?;
            database.query_rows(&deletion, &[])?;
            database.insert_rows(CACHE_TABLE, COLUMN_NAMES, &mut rows.into_iter())?;
            database.query_rows("COMMIT", &[])
        })?;
        pause_registration();
    }
    Ok(())
}

/// Returns up to `limit` rows of `pawl_pending_deposits` in the order of their keys, from the one after `after`.
pub(crate) fn list_pending_deposits(
    store: &mut Store,
    recipient: Option<Address>,
    after: Option<TransferKey>,
    limit: usize,
) -> Result<Vec<PendingDeposit>> {
    let mut query = format_view_query();
    query.extend(recipient.map(|it| format!(" AND unconfirmed_recipient = '{it}'")));
    query.extend(after.map(|(hash, index)| {
        format!(" AND (transaction_hash, output_index) > ('{hash}', {index})")
    }));
    load_rows(
        store,
        &format!("({query}) AS entry ORDER BY transaction_hash, output_index LIMIT {limit}"),
    )
}

impl Operator {
    /// Returns up to `limit` pending deposits, to `recipient` or to any address, from the key after `after`.
    pub fn list_pending_deposits(
        &mut self,
        recipient: Option<Address>,
        after: Option<TransferKey>,
        limit: usize,
    ) -> Result<Vec<PendingDeposit>> {
        self.store
            .run_transaction(false, |store| list_pending_deposits(store, recipient, after, limit))
    }
}
