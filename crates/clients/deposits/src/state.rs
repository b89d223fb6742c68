//! The JSON value in `pawl_cursor.cursor`: what has been scanned, and the rows that this presupposes.

use std::{ops::Range, time::UNIX_EPOCH};

use anyhow::{Context, Result};
use pawl_certificate::Hash;
use pawl_client::StreamCursor;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{
    address_file::FileRecord,
    address_filter::create_digest,
    block_range::BlockRange,
    commands::CommandLog,
    credit_limit::CreditLimit,
    credit_reviews::CreditReviews,
    failure::IncompleteBackfill,
    lookahead::DescriptorRecord,
    position::{CheckpointName, Position},
    repeated_credits::RepeatedCredit,
};

/// `migration` describes the earlier versions.
pub(crate) const SCHEMA_VERSION: u32 = 6;

/// For how long missing rows of transfers are reported after their detection.
const MISSING_ROWS_REPORT_PERIOD_S: u64 = 24 * 3600;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct State {
    #[serde(flatten)]
    pub cursor: StreamCursor,
    /// The `Position::chain_index` of `cursor`.
    pub chain_index: i64,
    /// The known predecessors of that chain, oldest first.
    pub halted_chains: Vec<HaltedChain>,
    /// Nothing below it is scanned.
    pub first_position: Position,
    /// Set if an earlier release did not store where the database started, until the operator names a start.
    #[serde(default)]
    pub unknown_start: Option<UnknownStart>,
    /// The last value of `--start-height`, which has an effect only when it changes.
    pub start_height: Option<u64>,
    /// No range spans two chains.
    pub unscanned: RangeSet<Position>,
    /// The last positions after the cursor that every listed node said it had pruned. See [`State::get_gap`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gap: Option<Range<Position>>,
    /// Where the backfill has stopped, if its pass is incomplete.
    #[serde(default)]
    pub backfill_position: Option<Position>,
    /// The positions at which an unregistered recipient has the role `deposit`.
    pub wildcard_ranges: RangeSet<Position>,
    pub credits: TableSummary,
    pub internal_transfers: TableSummary,
    pub address_changes: TableSummary,
    /// Identifies the rows of `pawl_address_changes`. See `address_filter`.
    #[serde(default)]
    pub registry_digest: Hash,
    /// The rows of `pawl_held_transfers`.
    pub held_count: u64,
    /// The addresses with the role `deposit` or `own`.
    pub address_count: u64,
    /// The contents of address files that the registry includes, oldest first.
    pub file_records: Vec<FileRecord>,
    #[serde(default)]
    pub descriptors: Vec<DescriptorRecord>,
    /// The positions that have not been scanned since a descriptor was added or widened. They may show more
    /// of its indexes to be used.
    #[serde(default)]
    pub descriptor_backlog: RangeSet<Position>,
    /// Whether the operator has named the exchange's own addresses, if only by an empty file.
    pub has_own_addresses: bool,
    /// Whether nothing may be scanned without `has_own_addresses`.
    pub needs_own_addresses: bool,
    /// The network, as `network_check` names it. Until `is_network_proven`, it is what the nodes last agreed on.
    pub network_name: Option<String>,
    #[serde(default)]
    pub is_network_proven: bool,
    /// The number of times that the counts of rows were corrected.
    pub correction_count: u64,
    /// The rows of transfers that were found missing, and the Unix time of the last detection.
    pub missing_transfers: (u64, u64),
    /// The rows of `pawl_address_changes` that were found missing since the last `--rescan`.
    pub missing_change_count: u64,
    /// The last id of each table of transfers at the newest recovery.
    pub recovery_ids: [i64; 2],
    /// The ids of the credits that a recovery has lost. A range also covers the gaps between them.
    #[serde(default)]
    pub lost_credit_ids: RangeSet<i64>,
    /// False while an earlier release may have accepted lost rows up to `recovery_ids` without marking them.
    #[serde(default)]
    pub are_lost_rows_marked: bool,
    /// Whether `--previous-chain` has moved the database, so that a key may be certified twice.
    pub has_previous_network: bool,
    /// The credits from above that network's anchor which no checkpoint has certified again.
    #[serde(default)]
    pub repeated_credits: Vec<RepeatedCredit>,
    /// The mean time between blocks in the term of the cursor, or 0 if its record has none.
    pub block_interval_ms: u64,
    #[serde(default)]
    pub credit_limit: CreditLimit,
    #[serde(default)]
    pub block_range: BlockRange,
    #[serde(default)]
    pub command_log: CommandLog,
    #[serde(default)]
    pub credit_reviews: CreditReviews,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HaltedChain {
    pub chain_id: Hash,
    pub last_height: u64,
    /// The database's last position on a network that `--previous-chain` has left.
    pub last_cursor: Option<StreamCursor>,
    /// The block after which the next network starts, if `last_cursor` is above it.
    #[serde(default)]
    pub anchor_height: Option<u64>,
    /// Whether the entry stands for all chains since the start of a migrated database, whose lengths
    /// only a history shows. `last_height` is then the height of that start.
    pub is_placeholder: bool,
}

/// Why a migrated database may have covered more than the checkpoints from `State::first_position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum UnknownStart {
    /// Release 0.1.0 created it. Later releases started `--rescan` at this position.
    AtOrAfter(Position),
    /// Release 0.2.0 may have moved it from a halted chain.
    OnHaltedChain,
}

impl HaltedChain {
    pub fn new(chain_id: Hash, last_height: u64) -> Self {
        Self {
            chain_id,
            last_height,
            last_cursor: None,
            anchor_height: None,
            is_placeholder: false,
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TableSummary {
    pub row_count: u64,
    pub last_id: i64,
}

pub(crate) fn get_unix_time_s() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Returns the number of checkpoints in `ranges`, none of which spans two chains.
pub(crate) fn count_checkpoints(ranges: impl IntoIterator<Item = Range<Position>>) -> u64 {
    ranges.into_iter().map(|range| range.end.height - range.start.height).sum()
}

impl State {
    pub fn new(cursor: StreamCursor, first_position: Position) -> Self {
        Self {
            cursor,
            chain_index: 0,
            halted_chains: Vec::new(),
            first_position,
            unknown_start: None,
            start_height: None,
            unscanned: RangeSet::new(),
            gap: None,
            backfill_position: None,
            wildcard_ranges: RangeSet::new(),
            credits: TableSummary::default(),
            internal_transfers: TableSummary::default(),
            address_changes: TableSummary::default(),
            registry_digest: create_digest(),
            held_count: 0,
            address_count: 0,
            file_records: Vec::new(),
            descriptors: Vec::new(),
            descriptor_backlog: RangeSet::new(),
            has_own_addresses: false,
            needs_own_addresses: false,
            network_name: None,
            is_network_proven: false,
            correction_count: 0,
            missing_transfers: (0, 0),
            missing_change_count: 0,
            recovery_ids: [0; 2],
            lost_credit_ids: RangeSet::new(),
            are_lost_rows_marked: true,
            has_previous_network: false,
            repeated_credits: Vec::new(),
            block_interval_ms: 0,
            credit_limit: CreditLimit::Undecided,
            block_range: BlockRange::default(),
            command_log: CommandLog::default(),
            credit_reviews: CreditReviews::default(),
        }
    }

    /// Returns the position of the checkpoint after the cursor.
    pub fn get_next_position(&self) -> Position {
        Position::new(self.chain_index, self.cursor.checkpoint_height + 1)
    }

    /// Returns the gap before which the cursor has stopped.
    pub fn get_gap(&self) -> Option<&Range<Position>> {
        self.gap.as_ref().filter(|gap| gap.start == self.get_next_position())
    }

    /// Yields the id and the positions up to the cursor of each chain, oldest first.
    pub fn iter_chains(&self) -> impl Iterator<Item = (Hash, Range<Position>)> {
        let chains = self.halted_chains.iter().map(|it| (it.chain_id, it.last_height));
        let chains = chains.chain([(self.cursor.chain_id, self.cursor.checkpoint_height)]);
        (self.chain_index - self.halted_chains.len() as i64..).zip(chains).map(
            |(index, (chain_id, last_height))| {
                (chain_id, Position::new(index, 1)..Position::new(index, last_height + 1))
            },
        )
    }

    pub fn find_position(&self, name: CheckpointName) -> Result<Position> {
        let chain_id = name.chain_id.unwrap_or(self.cursor.chain_id);
        let (_, range) = self.iter_chains().find(|(id, _)| *id == chain_id).with_context(|| {
            format!("the database knows no chain {chain_id}; a halted one needs a start with --recovery-history")
        })?;
        Ok(Position::new(range.start.chain_index, name.height.max(1)))
    }

    /// Names the first known position from `position` on.
    pub fn name_position(&self, position: Position) -> CheckpointName {
        let chain = self.iter_chains().find(|(_, it)| it.start.chain_index >= position.chain_index);
        let (chain_id, range) = chain.expect("no position follows the current chain");
        CheckpointName { chain_id: Some(chain_id), height: position.max(range.start).height }
    }

    /// Adds the positions of `range` that the database covers to `unscanned`.
    pub fn add_unscanned(&mut self, range: Range<Position>) {
        let start = range.start.max(self.first_position);
        let parts = self.iter_chains().map(|(_, it)| it.start.max(start)..it.end.min(range.end));
        let parts = Vec::from_iter(parts.filter(|part| !part.is_empty()));
        self.unscanned.extend(parts);
    }

    /// Fails while a transfer that the database covers may lack its row.
    pub fn require_scanned(&self) -> Result<(), IncompleteBackfill> {
        let reason = match count_checkpoints(self.unscanned.iter().cloned()) {
            0 if self.has_incomplete_descriptor() => {
                "a descriptor is being registered; try again after its backfill".into()
            }
            0 => return Ok(()),
            count => format!("{count} checkpoints are unscanned; try again after the backfill"),
        };
        Err(IncompleteBackfill(reason))
    }

    /// Makes the positions from `start` unscanned for new addresses. Under the wildcard, every recipient but a
    /// foreign one already has its rows.
    pub fn add_unscanned_for_registry(&mut self, start: Position) {
        for range in Vec::from_iter(self.wildcard_ranges.gaps(&(start..Position::MAX))) {
            self.add_unscanned(range);
        }
    }

    /// Returns whether the cursor has yet to pass a checkpoint that the database covers.
    pub fn is_unused(&self) -> bool {
        self.iter_chains().all(|(_, range)| range.end <= range.start.max(self.first_position))
    }

    /// Returns whether `--all-addresses` applies to new checkpoints.
    pub fn has_wildcard(&self) -> bool {
        self.wildcard_ranges.last().is_some_and(|range| range.end == Position::MAX)
    }

    pub fn list_summaries(&self) -> [TableSummary; 3] {
        [self.credits, self.internal_transfers, self.address_changes]
    }

    pub fn record_missing_transfers(&mut self, row_count: u64) {
        if row_count > 0 {
            let total = self.count_missing_rows() - self.missing_change_count + row_count;
            self.missing_transfers = (total, get_unix_time_s());
        }
    }

    /// Returns the number of missing rows that the operator must still be told of.
    pub fn count_missing_rows(&self) -> u64 {
        let (row_count, time_s) = self.missing_transfers;
        let is_recent = get_unix_time_s() < time_s + MISSING_ROWS_REPORT_PERIOD_S;
        self.missing_change_count + if is_recent { row_count } else { 0 }
    }
}
