//! The JSON value in `pawl_cursor.cursor`: the position, and the rows that it presupposes.

use pawl_certificate::{Address, Hash, hash_value};
use pawl_client::StreamCursor;
use serde::{Deserialize, Serialize};

/// In version 1 the value is a [`StreamCursor`]. Before version 3 a transaction had at most one row.
pub(crate) const SCHEMA_VERSION: u32 = 3;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct State {
    #[serde(flatten)]
    pub cursor: StreamCursor,
    /// No checkpoint below this height was scanned into the database.
    pub first_height: u64,
    pub watches_all_addresses: bool,
    pub address_log: AddressLogPosition,
    pub credits: TableSummary,
    pub internal_transfers: TableSummary,
    pub rescan: Option<Rescan>,
    /// Tells a rescan that a restore has discarded from one that is complete.
    pub rescan_request_count: u64,
    /// The credits up to this row precede the newest recovery.
    #[serde(default)]
    pub previous_chain_last_credit_id: i64,
}

impl State {
    pub fn new(cursor: StreamCursor, first_height: u64) -> Self {
        Self {
            cursor,
            first_height,
            watches_all_addresses: false,
            address_log: AddressLogPosition::START,
            credits: TableSummary::default(),
            internal_transfers: TableSummary::default(),
            rescan: None,
            rescan_request_count: 0,
            previous_chain_last_credit_id: 0,
        }
    }
}

pub(crate) enum StoredState {
    Missing,
    Version1(StreamCursor),
    Current(Box<State>),
}

/// The last row of a table of transfers, and the number of rows up to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TableSummary {
    pub row_count: u64,
    pub last_id: i64,
    pub last_transaction_hash: Option<String>,
}

/// A row of `pawl_address_changes`, and the hash of all changes up to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct AddressLogPosition {
    pub last_id: i64,
    pub digest: Hash,
}

impl AddressLogPosition {
    pub const START: Self = Self { last_id: 0, digest: Hash::ZERO };

    pub fn append_change(&mut self, change: &AddressChange) {
        let value = (self.digest, change.address, change.is_added);
        *self = Self { last_id: change.id, digest: hash_value("pawl/address-log", &value) };
    }
}

pub(crate) struct AddressChange {
    pub id: i64,
    pub address: Address,
    pub is_added: bool,
}

/// A second scan of the checkpoints after `cursor`, up to `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rescan {
    pub cursor: StreamCursor,
    pub end: StreamCursor,
}
