//! The one check of parameters, for a genesis, a change and a signer's approval. Rule L1.

use std::{ops::RangeInclusive, time::Duration};

use humantime::format_duration;

use crate::{MAX_SEATS, Parameters, parameters::DAY_MS};

/// Keeps sums of durations far from overflow.
const MAX_DURATION_MS: u64 = 30 * DAY_MS;
const MAX_LOCK_TIME_MS: u64 = 3650 * DAY_MS;
const MAX_BLOCK_INTERVAL_MS: u64 = 3600 * 1000;
/// Keeps sums and products of heights and terms far from overflow.
const MAX_COUNT: u64 = u32::MAX as u64;
/// The headers of one epoch must fit one network frame.
const MAX_EPOCH_BLOCKS: u64 = 3072;
/// Bounds the blocks that wait for their depth. A coinbase output matures at this depth.
const MAX_CONFIRMATION_COUNT: u64 = 100;
/// The default time between checkpoints, if blocks are frequent.
const CHECKPOINT_INTERVAL_MS: u64 = 1000;
/// One checkpoint must be able to cover the blocks of a height that takes this long.
const SLOW_HEIGHT_MS: u64 = 10_000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid {field}: {reason}")]
pub struct ParameterError {
    pub field: &'static str,
    pub reason: String,
}

/// A field, its value, the values that it may have, and the reason for that range.
type Bound = (&'static str, u64, RangeInclusive<u64>, &'static str);

impl Parameters {
    /// Checks parameters that are to govern a chain of `version` from now on.
    pub fn validate(&self, version: u16) -> Result<(), ParameterError> {
        self.validate_ranges(version)?;
        self.check_relations(None)
    }

    /// A value that `current` already has outside its bounds may stay, since some cannot change.
    pub(crate) fn check_relations(&self, current: Option<&Self>) -> Result<(), ParameterError> {
        let mut bounds = self.list_relations();
        let current_bounds = current.map_or_else(Vec::new, Self::list_relations);
        for (bound, (_, value, range, _)) in bounds.iter_mut().zip(current_bounds) {
            if bound.1 == value && !range.contains(&value) {
                bound.2 = value..=value;
            }
        }
        if self.is_test_network { Ok(()) } else { check_bounds(bounds) }
    }

    /// Checks that a change from `current` leaves stake locked while a record that relies on it is trusted.
    /// Bounding the lock time by the trusting period of `current` would not suffice, since an
    /// earlier change may have shortened that.
    pub(crate) fn check_stake_periods(&self, current: &Self) -> Result<(), ParameterError> {
        if self.is_test_network {
            return Ok(());
        }
        let (next, current) = (self.stake, current.stake);
        let covered_period_ms = current.lock_time_ms.saturating_sub(DAY_MS);
        check_bounds([
            (
                "stake.lock_time_ms",
                next.lock_time_ms,
                current.lock_time_ms..=u64::MAX,
                "it cannot decrease, because clients trust earlier records that rely on it",
            ),
            (
                "stake.trusting_period_ms",
                next.trusting_period_ms,
                0..=covered_period_ms.max(current.trusting_period_ms),
                "seats were drawn under the current stake.lock_time_ms, so raise that in an earlier change",
            ),
        ])
    }

    /// Checks only what the code needs in order to run. A genesis or a change of an earlier version
    /// may have taken effect under no other check, and must stay readable.
    pub fn validate_ranges(&self, version: u16) -> Result<(), ParameterError> {
        let Self { seat_count, cohort_count, limits, defense, stake, .. } = *self;
        let has_large_limits = version >= 5;
        let before_version_3 = |range| if version < 3 { range } else { 0..=0 };
        let from_version_3 = |range| if version < 3 { 0..=0 } else { range };
        let (old, new) = ("version 3 has defense_window_ms in its place", "it requires version 3");
        let (old, new) = if version < 3 { ("", new) } else { (old, "") };
        check_bounds([
            ("difficulty", self.difficulty, 1..=u64::MAX, ""),
            ("confirmation_delay_ms", self.confirmation_delay_ms, 0..=MAX_DURATION_MS, ""),
            ("inclusion_grace_ms", self.inclusion_grace_ms, 0..=MAX_DURATION_MS, ""),
            ("max_epoch_blocks", self.max_epoch_blocks.into(), 2..=MAX_EPOCH_BLOCKS, ""),
            ("seat_count", seat_count.into(), 1..=MAX_SEATS.into(), ""),
            ("cohort_count", cohort_count.into(), 1..=MAX_SEATS.into(), ""),
            ("term_length", self.term_length, 2..=MAX_COUNT, ""),
            ("evidence_terms", self.evidence_terms, 0..=MAX_COUNT, ""),
            ("minimum_stake", self.minimum_stake.0, 1..=u64::MAX, ""),
            (
                "limits.max_block_transaction_bytes",
                limits.max_block_transaction_bytes.into(),
                1 << 13..=if has_large_limits { 3 << 20 } else { 2 << 20 },
                "a block must hold the largest transaction, and fit one network frame",
            ),
            (
                "limits.max_epoch_transactions",
                limits.max_epoch_transactions.into(),
                1 << 14..=1 << 17,
                "a node writes the receipts of one checkpoint in one batch",
            ),
            (
                "limits.max_checkpoint_transactions",
                limits.max_checkpoint_transactions.into(),
                1..=if has_large_limits { 1 << 18 } else { 1 << 17 },
                "a node writes the receipts of one checkpoint in one batch",
            ),
            ("defense.lateness_percent", defense.lateness_percent.into(), 1..=10_000, ""),
            (
                "defense.lateness_block_count",
                defense.lateness_block_count.into(),
                u64::from(version < 3)..=MAX_COUNT,
                "",
            ),
            (
                "defense.min_block_count",
                defense.min_block_count.into(),
                u64::from(version < 3)..=MAX_COUNT,
                "",
            ),
            ("defense.late_delay_count", defense.late_delay_count.into(), 1..=MAX_COUNT, ""),
            (
                "defense.initial_window_heights",
                defense.initial_window_heights.into(),
                before_version_3(1..=MAX_COUNT),
                old,
            ),
            (
                "defense.max_window_heights",
                defense.max_window_heights.into(),
                before_version_3(defense.initial_window_heights.into()..=MAX_COUNT),
                old,
            ),
            ("stake.lock_time_ms", stake.lock_time_ms, 0..=MAX_LOCK_TIME_MS, ""),
            ("stake.trusting_period_ms", stake.trusting_period_ms, 1..=MAX_LOCK_TIME_MS, ""),
            ("stake.max_suspended_percent", stake.max_suspended_percent.into(), 0..=100, ""),
            (
                "block_interval_ms",
                self.block_interval_ms,
                from_version_3(1..=MAX_BLOCK_INTERVAL_MS),
                new,
            ),
            ("defense_window_ms", self.defense_window_ms, from_version_3(1..=MAX_DURATION_MS), new),
            ("reference_depth", self.reference_depth.into(), from_version_3(1..=1 << 16), new),
            ("is_test_network", self.is_test_network.into(), 0..=(version >= 3).into(), new),
            (
                "min_confirmation_count",
                self.min_confirmation_count.into(),
                0..=if version < 5 { 0 } else { MAX_CONFIRMATION_COUNT },
                if version < 5 { "it requires version 5" } else { "" },
            ),
            (
                "tolerated_reorg_count",
                self.tolerated_reorg_count.into(),
                0..=(version >= 5).into(),
                if version < 5 {
                    "it requires version 5"
                } else {
                    "a second deep reorg is always undone"
                },
            ),
        ])?;
        if version < 3 && !seat_count.is_multiple_of(cohort_count) {
            let reason = format!("{cohort_count} does not divide seat_count {seat_count}");
            return Err(ParameterError { field: "cohort_count", reason });
        }
        Ok(())
    }

    /// Lists the bounds outside which a chain halts, falls behind or loses its protection.
    fn list_relations(&self) -> Vec<Bound> {
        let Self { limits, stake, block_interval_ms, defense_window_ms, reference_depth, .. } =
            self.to_version(3);
        let (delay_ms, trust_ms) = (self.confirmation_delay_ms, stake.trusting_period_ms);
        let term_ms = self.term_length * block_interval_ms.max(CHECKPOINT_INTERVAL_MS);
        vec![
            (
                "stake.trusting_period_ms",
                trust_ms,
                2 * DAY_MS..=u64::MAX,
                "certified time may trail the clocks by a day, and a node with an expired history stops",
            ),
            (
                "stake.trusting_period_ms",
                trust_ms,
                DAY_MS + 2 * term_ms..=u64::MAX,
                "the newest record must not expire, so trust must last for a day and two terms of \
                 term_length heights, each of block_interval_ms or 1 s",
            ),
            (
                "stake.lock_time_ms",
                stake.lock_time_ms,
                trust_ms + DAY_MS..=u64::MAX,
                "stake must stay locked for a day longer than stake.trusting_period_ms",
            ),
            (
                "confirmation_delay_ms",
                delay_ms,
                0..=trust_ms / 8,
                "a history must not expire while blocks wait, so the limit is an eighth of \
                 stake.trusting_period_ms",
            ),
            (
                "inclusion_grace_ms",
                self.inclusion_grace_ms,
                0..=trust_ms / 8,
                "the limit is an eighth of stake.trusting_period_ms",
            ),
            (
                "defense_window_ms",
                defense_window_ms,
                (2 * delay_ms).max(20 * block_interval_ms)..=u64::MAX,
                "defense must last for two confirmation delays and 20 blocks",
            ),
            (
                "stake.max_suspended_percent",
                stake.max_suspended_percent.into(),
                0..=20,
                "whoever isolates honest keys gains the share that is suspended",
            ),
            (
                "max_epoch_blocks",
                self.max_epoch_blocks.into(),
                SLOW_HEIGHT_MS.div_ceil(block_interval_ms)..=u64::MAX,
                "one checkpoint must cover the blocks of 10 s",
            ),
            (
                "limits.max_checkpoint_transactions",
                limits.max_checkpoint_transactions.into(),
                1 << 12..=u64::MAX,
                "a checkpoint that covers one block at a time falls behind the miners",
            ),
            (
                "reference_depth",
                reference_depth.into(),
                256..=u64::MAX,
                "a displaced block must remain within reach",
            ),
        ]
    }
}

fn check_bounds(bounds: impl IntoIterator<Item = Bound>) -> Result<(), ParameterError> {
    let Some((field, value, range, cause)) =
        bounds.into_iter().find(|(_, value, range, _)| !range.contains(value))
    else {
        return Ok(());
    };
    let format_value = |value: u64| match field.ends_with("_ms") {
        true => format_duration(Duration::from_millis(value)).to_string(),
        false => value.to_string(),
    };
    let (side, limit) = match value < *range.start() {
        true => ("below the minimum", range.start()),
        false => ("above the maximum", range.end()),
    };
    let separator = if cause.is_empty() { "" } else { ": " };
    let (value, limit) = (format_value(value), format_value(*limit));
    Err(ParameterError { field, reason: format!("{value} is {side} of {limit}{separator}{cause}") })
}
