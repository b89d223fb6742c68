//! The JSON value in `pawl_cursor.cursor`: the position, and the rows that it presupposes.

use std::{collections::BTreeSet, ops::Range};

use pawl_certificate::{Address, Hash, hash_value};
use pawl_client::StreamCursor;
use serde::{Deserialize, Serialize};

use crate::{
    backdated_senders::BackdatedAdditions,
    database::{CREDITS_TABLE, INTERNAL_TRANSFERS_TABLE},
};

/// In version 1 the value is a [`StreamCursor`]. Before version 3 a transaction had at most one row.
/// Before version 4 the database assigned the ids of transfers.
pub(crate) const SCHEMA_VERSION: u32 = 4;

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
    /// A requested rescan that no node served. It resumes after `rescan`, which is then an automatic one.
    #[serde(default)]
    pub suspended_rescan: Option<Rescan>,
    /// Tells a rescan that a restore has discarded from one that is complete.
    pub rescan_request_count: u64,
    /// The credits up to this row precede the newest recovery.
    #[serde(default)]
    pub previous_chain_last_credit_id: i64,
    #[serde(default)]
    pub previous_chain_last_internal_id: i64,
    /// The later ids, of each of the two tables, that rescans of halted chains have written.
    #[serde(default)]
    pub history_id_ranges: [Vec<Range<i64>>; 2],
    /// The number of rows up to the two last ids.
    #[serde(default)]
    pub previous_chain_row_count: u64,
    /// The first halted chain that was scanned into the database, and its `first_height`.
    #[serde(default)]
    pub history_start: Option<(Hash, u64)>,
    /// The rows of both tables of transfers that are known to be missing.
    #[serde(default)]
    pub missing_rows: MissingRows,
    /// Every transfer of this chain below this height was credited, whatever its recipient, except in
    /// `address_list_ranges`.
    #[serde(default)]
    pub all_addresses_end_height: u64,
    /// The heights of this chain that were scanned with an address list before a change to all addresses.
    #[serde(default)]
    pub address_list_ranges: Vec<Range<u64>>,
    /// The XOR of the hashes of the watched addresses.
    #[serde(default)]
    pub address_set_digest: Option<Hash>,
    /// Whether the database skips no deposit, so that it lacks those of any halted chain that a node proves.
    #[serde(default)]
    pub should_cover_history: bool,
    /// The heights of the address changes up to this row refer to halted chains.
    #[serde(default)]
    pub previous_chain_last_change_id: i64,
    /// The address changes of each chain that the database has left, oldest first. Release 0.3.0 stored none.
    #[serde(default)]
    pub halted_chains: Vec<(Hash, ChangeIds)>,
    /// The greatest confirmation delay that a node reported in protocol version 1, whose records lack it.
    #[serde(default)]
    pub reported_confirmation_delay_ms: u64,
    /// The mean time between blocks in the term of the cursor, or 0 if its record has none.
    #[serde(default)]
    pub block_interval_ms: u64,
    /// The addresses that were added from this row of the log on await an automatic rescan.
    #[serde(default)]
    pub first_unscanned_change_id: Option<i64>,
    /// As that, for a rescan that has omitted checkpoints which only a node that did not answer may retain.
    #[serde(default)]
    pub first_deferred_change_id: Option<i64>,
    /// The height from which the first address list applies on this chain.
    #[serde(default)]
    pub first_listed_height: u64,
    /// The lowest height of this chain from which the operator has requested a rescan.
    #[serde(default)]
    pub first_rescanned_height: Option<u64>,
    /// Whether halted chains that the nodes had hidden are still to be scanned.
    #[serde(default)]
    pub has_unscanned_history: bool,
    #[serde(default)]
    pub backdated_additions: Option<BackdatedAdditions>,
    /// False if release 0.2.0, which did not store `history_start`, may have applied a recovery.
    #[serde(default)]
    pub is_history_start_known: bool,
    /// Whether the address log misstates the list of some checkpoint's first scan: the log has lost
    /// rows, or a rescan has extended the range of the database.
    #[serde(default)]
    pub has_unlogged_scans: bool,
    /// The cursor's height at the migration to schema version 4 if a rescan preceded it, or 0 once that chain
    /// has halted. Earlier versions did not store `has_unlogged_scans`.
    #[serde(default)]
    pub last_legacy_rescan_height: Option<u64>,
    /// Whether a rescan was pending at that migration, so that an earlier transfer may never have had a row.
    #[serde(default)]
    pub was_legacy_rescan_pending: bool,
    /// The transaction hash and output index of credits that the address log does not identify as credits:
    /// the sender is in `--external-senders`, or was added after the rescan that wrote the row.
    #[serde(default)]
    pub listed_sender_credit_keys: BTreeSet<(Hash, u32)>,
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
            suspended_rescan: None,
            rescan_request_count: 0,
            previous_chain_last_credit_id: 0,
            previous_chain_last_internal_id: 0,
            history_id_ranges: Default::default(),
            previous_chain_row_count: 0,
            history_start: None,
            missing_rows: MissingRows::default(),
            all_addresses_end_height: 0,
            address_list_ranges: Vec::new(),
            address_set_digest: None,
            should_cover_history: false,
            previous_chain_last_change_id: 0,
            halted_chains: Vec::new(),
            reported_confirmation_delay_ms: 0,
            block_interval_ms: 0,
            first_unscanned_change_id: None,
            first_deferred_change_id: None,
            first_listed_height: 0,
            first_rescanned_height: None,
            has_unscanned_history: false,
            backdated_additions: None,
            is_history_start_known: true,
            has_unlogged_scans: false,
            last_legacy_rescan_height: None,
            was_legacy_rescan_pending: false,
            listed_sender_credit_keys: BTreeSet::new(),
        }
    }

    /// Converts the value of schema version 2 or 3, in which any rescan may have extended the range.
    pub fn migrate_rescans(mut self: Box<Self>) -> Box<Self> {
        if self.rescan_request_count > 0 {
            self.last_legacy_rescan_height = Some(self.cursor.checkpoint_height);
        }
        self.was_legacy_rescan_pending = self.rescan.is_some();
        self
    }

    /// Returns the stored least confirmation delay. The reported one applies until the cursor has its own.
    pub fn get_min_confirmation_delay_ms(&self) -> Option<u64> {
        let reported_ms = Some(self.reported_confirmation_delay_ms).filter(|it| *it > 0);
        self.cursor.min_confirmation_delay_ms.or(reported_ms)
    }

    pub fn get_current_change_ids(&self) -> ChangeIds {
        ChangeIds { previous_id: self.previous_chain_last_change_id, last_id: i64::MAX }
    }

    /// Assigns the newest rows and address changes to the chain of the cursor, which has halted.
    pub fn record_halted_chain(&mut self) {
        let ids = ChangeIds { last_id: self.address_log.last_id, ..self.get_current_change_ids() };
        self.halted_chains.push((self.cursor.chain_id, ids));
        self.mark_rows_as_halted();
    }

    /// Records that every row of a transfer is from a halted chain.
    pub fn mark_rows_as_halted(&mut self) {
        self.previous_chain_last_credit_id = self.credits.last_id;
        self.previous_chain_last_internal_id = self.internal_transfers.last_id;
        self.previous_chain_row_count = self.count_rows();
        self.history_id_ranges = Default::default();
    }

    /// Returns the last row of the address log that belongs to the chain of the row `change_id`.
    pub fn find_last_change_id(&self, change_id: i64) -> i64 {
        let last_ids = self.halted_chains.iter().map(|(_, ids)| ids.last_id);
        let mut last_ids = last_ids.chain([self.previous_chain_last_change_id]);
        last_ids.find(|last_id| *last_id >= change_id).unwrap_or(i64::MAX)
    }

    /// Returns whether a halted chain was scanned into the database.
    pub fn has_history(&self) -> bool {
        self.history_start.is_some()
            || self.previous_chain_last_credit_id > 0
            || !self.halted_chains.is_empty()
    }

    /// Returns whether `--previous-chain` has moved the database. No file has the history of that chain.
    pub fn has_previous_network(&self) -> bool {
        self.history_start.is_none() && !self.halted_chains.is_empty()
    }

    /// Returns whether the checkpoint at `height` was scanned with an address list, if one applies now.
    pub fn had_address_list_at(&self, height: u64) -> bool {
        height >= self.all_addresses_end_height
            || self.address_list_ranges.iter().any(|range| range.contains(&height))
    }

    /// Returns where an automatic rescan starts. Schema version 1 stored neither its start nor its
    /// list, so such a database may have skipped any checkpoint before its migration.
    pub fn get_first_certain_height(&self) -> u64 {
        self.first_height
            .max(self.first_listed_height.min(self.first_rescanned_height.unwrap_or(u64::MAX)))
    }

    /// Returns the pending rescan, unless it is automatic.
    pub fn get_requested_rescan(&self) -> Option<Rescan> {
        self.rescan.filter(|rescan| rescan.first_change_id.is_none())
    }

    pub fn count_rows(&self) -> u64 {
        self.credits.row_count + self.internal_transfers.row_count
    }

    /// Returns each table of transfers with its last row from a halted chain.
    pub fn list_previous_chain_ids(&self) -> [(&'static str, i64); 2] {
        [
            (CREDITS_TABLE, self.previous_chain_last_credit_id),
            (INTERNAL_TRANSFERS_TABLE, self.previous_chain_last_internal_id),
        ]
    }

    /// Returns whether nothing has been scanned into the database.
    pub fn is_unused(&self) -> bool {
        self.cursor.checkpoint_height == 0 && self.history_start.is_none() && self.count_rows() == 0
    }
}

/// Counted separately, so that the late deposits of a rescan cannot hide rows that it does not cover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MissingRows {
    pub current_chain: u64,
    pub previous_chains: u64,
    /// The rows that the pending rescan has written. They offset `current_chain` only at its end,
    /// because until then it must keep covering every row that may be missing.
    #[serde(default)]
    pub rewritten_count: u64,
    /// Whether no missing row is from `pawl_credits`.
    #[serde(default)]
    pub has_all_credits: bool,
    /// Whether no missing row is from `pawl_internal_transfers`.
    #[serde(default)]
    pub has_all_internal_transfers: bool,
}

impl MissingRows {
    /// Records `row_count` new rows of a rescan.
    pub fn add_rewritten_rows(&mut self, row_count: u64, is_rescan_complete: bool) {
        self.rewritten_count = (self.rewritten_count + row_count).min(self.current_chain);
        if is_rescan_complete {
            self.current_chain -= std::mem::take(&mut self.rewritten_count);
        }
    }

    pub fn compute_total(&self) -> u64 {
        self.current_chain + self.previous_chains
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
    /// The greatest id that a missing row may have had. New rows get greater ones.
    #[serde(default)]
    pub max_missing_id: i64,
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

/// The rows of `pawl_address_changes` after `previous_id` and up to `last_id`, whose heights refer to one chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChangeIds {
    pub previous_id: i64,
    pub last_id: i64,
}

pub(crate) struct AddressChange {
    pub id: i64,
    pub address: Address,
    pub is_added: bool,
    pub first_height: u64,
}

/// A second scan of the checkpoints after `cursor`, up to `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Rescan {
    pub cursor: StreamCursor,
    pub end: StreamCursor,
    /// An automatic rescan covers only the addresses that were added from this row of the log on.
    #[serde(default)]
    pub first_change_id: Option<i64>,
}
