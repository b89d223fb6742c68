//! Limits how fast the stake behind the committee can fall. Rule C21.
//!
//! Locks end by themselves, so without a limit whoever stays locked longest would win every seat.

use borsh::{BorshDeserialize, BorshSerialize};

/// Ended locks are retired only if the others hold this share of the lasting stake.
const FLOOR_PERCENT: u128 = 80;
/// Withdrawals may take the stake down to this share before the draw stops following it.
const MIN_DRAWN_PERCENT: u128 = 70;
/// What a period leaves of the lasting stake at least: as much as the cap on suspension does by default,
/// and less while the seats lack the backing of coins.
const BACKED_DECAY_PERCENT: u128 = 90;
const UNBACKED_DECAY_PERCENT: u128 = 50;

/// The total that has backed the committee for a whole period of `stake.lock_time_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LastingStake {
    amount: u128,
    period_start_ms: u64,
    /// The least total of the current period.
    min_total: u128,
}

impl LastingStake {
    pub fn new(amount: u128, time_ms: u64) -> Self {
        Self { amount, period_start_ms: time_ms, min_total: amount }
    }

    pub fn get_amount(&self) -> u128 {
        self.amount
    }

    /// Returns whether the ended locks stop counting, if the others have `locked_total`. They all count
    /// otherwise: if new stake displaced a part, an attacker could displace it and withdraw, repeatedly.
    pub fn allows_retirement(&self, locked_total: u128) -> bool {
        locked_total * 100 >= self.amount * FLOOR_PERCENT
    }

    /// Returns whether a table with `total` is drawn.
    pub fn is_sufficient(&self, total: u128) -> bool {
        self.compute_shortfall(total) == 0
    }

    /// Returns what `total` lacks for its table to be drawn.
    pub fn compute_shortfall(&self, total: u128) -> u128 {
        (self.amount * MIN_DRAWN_PERCENT).div_ceil(100).saturating_sub(total)
    }

    /// Records the `total` of the handoff at `time_ms`.
    pub fn record_total(&mut self, total: u128, time_ms: u64, period_ms: u64) {
        let is_sufficient = self.is_sufficient(total);
        // The owners get a whole period to lock their coins again.
        if !is_sufficient && self.is_sufficient(self.min_total) {
            self.period_start_ms = time_ms;
        }
        self.min_total = self.min_total.min(total);
        if time_ms.saturating_sub(self.period_start_ms) >= period_ms {
            let amount = match is_sufficient {
                true => self.min_total.max(self.amount * BACKED_DECAY_PERCENT / 100),
                false => (total * 100 / MIN_DRAWN_PERCENT)
                    .max(self.amount * UNBACKED_DECAY_PERCENT / 100),
            };
            *self = Self { amount, period_start_ms: time_ms, min_total: total };
        }
    }
}
