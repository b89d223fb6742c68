//! The rules of a chain that are numbers.

use std::{ops::RangeInclusive, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Amount, DefenseParameters, MAX_SEATS, Seats};

const DAY_MS: u64 = 24 * 3600 * 1000;
/// Keeps sums of durations far from overflow.
const MAX_DURATION_MS: u64 = 30 * DAY_MS;
const MAX_LOCK_TIME_MS: u64 = 3650 * DAY_MS;
/// Keeps sums and products of heights and terms far from overflow.
const MAX_COUNT: u64 = u32::MAX as u64;
/// The headers of one epoch must fit one network frame.
const MAX_EPOCH_BLOCKS: u64 = 3072;

/// Rules that all nodes of a network share.
///
/// A version 1 genesis ends at `minimum_stake`. Its chain has the defaults of the other fields, also
/// after its handoff to version 2, so those defaults are a part of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Expected number of hashes per block.
    pub difficulty: u64,
    pub confirmation_delay_ms: u64,
    pub inclusion_grace_ms: u64,
    /// Upper bound on the blocks of one epoch, and of one checkpoint.
    pub max_epoch_blocks: u32,
    pub seat_count: Seats,
    /// Must divide `seat_count`.
    pub cohort_count: u32,
    /// Checkpoint heights per term. At least 2.
    pub term_length: u64,
    /// Terms for which stake stays locked after its last seat.
    pub evidence_terms: u64,
    pub minimum_stake: Amount,
    /// The number of announcements that have taken effect.
    #[serde(default)]
    pub revision: u32,
    #[serde(default)]
    pub limits: SizeLimits,
    #[serde(default)]
    pub defense: DefenseParameters,
    #[serde(default)]
    pub stake: StakeParameters,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SizeLimits {
    /// Upper bound on the encoded size of a block's transactions.
    pub max_block_transaction_bytes: u32,
    /// Upper bound on the transactions that one epoch executes.
    pub max_epoch_transactions: u32,
    /// Upper bound on the transactions of a checkpoint that covers several epochs.
    pub max_checkpoint_transactions: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StakeParameters {
    /// Certified time for which stake stays locked after its last seat.
    pub lock_time_ms: u64,
    /// The age above which clients and nodes refuse to start from a record, cursor or history.
    pub trusting_period_ms: u64,
    /// Upper bound on the suspended share of the stake.
    pub max_suspended_percent: u32,
}

impl Default for SizeLimits {
    fn default() -> Self {
        Parameters::DEFAULT.limits
    }
}

impl Default for StakeParameters {
    fn default() -> Self {
        Parameters::DEFAULT.stake
    }
}

impl Default for Parameters {
    fn default() -> Self {
        Self::DEFAULT
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid {field}: {reason}")]
pub struct ParameterError {
    pub field: &'static str,
    pub reason: String,
}

impl Parameters {
    pub const DEFAULT: Self = Self {
        difficulty: 1024,
        confirmation_delay_ms: 180_000,
        inclusion_grace_ms: 30_000,
        max_epoch_blocks: 2048,
        seat_count: 300,
        cohort_count: 6,
        term_length: 3600,
        evidence_terms: 336,
        minimum_stake: Amount(1_000_000),
        revision: 0,
        limits: SizeLimits {
            max_block_transaction_bytes: 2 << 20,
            max_epoch_transactions: 1 << 17,
            max_checkpoint_transactions: 1 << 16,
        },
        defense: DefenseParameters::DEFAULT,
        stake: StakeParameters {
            lock_time_ms: 14 * DAY_MS,
            trusting_period_ms: 7 * DAY_MS,
            max_suspended_percent: 10,
        },
    };

    pub fn get_confirmation_delay(&self) -> Duration {
        Duration::from_millis(self.confirmation_delay_ms)
    }

    pub fn get_inclusion_grace(&self) -> Duration {
        Duration::from_millis(self.inclusion_grace_ms)
    }

    /// Returns these parameters with the default of each field that version 1 lacks.
    pub fn to_version_1(self) -> Self {
        let Self { revision, limits, defense, stake, .. } = Self::DEFAULT;
        Self { revision, limits, defense, stake, ..self }
    }

    pub fn validate(&self) -> Result<(), ParameterError> {
        let Self { seat_count, cohort_count, limits, defense, stake, .. } = *self;
        let ranges: [(_, u64, RangeInclusive<u64>); _] = [
            ("difficulty", self.difficulty, 1..=u64::MAX),
            ("confirmation_delay_ms", self.confirmation_delay_ms, 0..=MAX_DURATION_MS),
            ("inclusion_grace_ms", self.inclusion_grace_ms, 0..=MAX_DURATION_MS),
            ("max_epoch_blocks", self.max_epoch_blocks.into(), 2..=MAX_EPOCH_BLOCKS),
            ("seat_count", seat_count.into(), 1..=MAX_SEATS.into()),
            ("cohort_count", cohort_count.into(), 1..=seat_count.into()),
            ("term_length", self.term_length, 2..=MAX_COUNT),
            ("evidence_terms", self.evidence_terms, 0..=MAX_COUNT),
            ("minimum_stake", self.minimum_stake.0, 1..=u64::MAX),
            // A block must hold the largest transaction, and fit one network frame.
            (
                "limits.max_block_transaction_bytes",
                limits.max_block_transaction_bytes.into(),
                1 << 13..=2 << 20,
            ),
            // The receipts of one checkpoint must fit one RPC response.
            (
                "limits.max_epoch_transactions",
                limits.max_epoch_transactions.into(),
                1 << 14..=1 << 17,
            ),
            (
                "limits.max_checkpoint_transactions",
                limits.max_checkpoint_transactions.into(),
                1..=1 << 17,
            ),
            ("defense.lateness_percent", defense.lateness_percent.into(), 1..=10_000),
            ("defense.lateness_block_count", defense.lateness_block_count.into(), 1..=MAX_COUNT),
            ("defense.min_block_count", defense.min_block_count.into(), 1..=MAX_COUNT),
            ("defense.late_delay_count", defense.late_delay_count.into(), 1..=MAX_COUNT),
            (
                "defense.initial_window_heights",
                defense.initial_window_heights.into(),
                1..=MAX_COUNT,
            ),
            (
                "defense.max_window_heights",
                defense.max_window_heights.into(),
                defense.initial_window_heights.into()..=MAX_COUNT,
            ),
            ("stake.lock_time_ms", stake.lock_time_ms, 0..=MAX_LOCK_TIME_MS),
            ("stake.trusting_period_ms", stake.trusting_period_ms, 1..=MAX_LOCK_TIME_MS),
            ("stake.max_suspended_percent", stake.max_suspended_percent.into(), 0..=100),
        ];
        if let Some((field, value, range)) =
            ranges.into_iter().find(|(_, value, range)| !range.contains(value))
        {
            let reason =
                format!("{value} is outside the range {} to {}", range.start(), range.end());
            return Err(ParameterError { field, reason });
        }
        if !seat_count.is_multiple_of(cohort_count) {
            let reason = format!("{cohort_count} does not divide seat_count {seat_count}");
            return Err(ParameterError { field: "cohort_count", reason });
        }
        Ok(())
    }
}
