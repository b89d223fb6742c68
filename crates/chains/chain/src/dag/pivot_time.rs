//! Cumulative time on the pivot chain, and eligibility.

use std::time::Duration;

use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;

use super::{Dag, record::Record};

pub fn convert_to_nanoseconds(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

impl Dag {
    /// Credits the time since the last call to the blocks that were on the pivot chain throughout it,
    /// and starts the timers of the blocks that have arrived or joined that chain since (rule T1).
    /// `now` must have been read after every earlier call of any method returned.
    pub fn advance_clock(&mut self, now: Duration) -> StoreResult<()> {
        let clock = self.state.clock + convert_to_nanoseconds(now.saturating_sub(self.now));
        // The clock advances last, and heights descend, so each spilled batch holds lower bounds that
        // do not increase with height.
        if let Some(first_height) = self.first_untimed_height.take() {
            let first_height = first_height.max(self.state.checkpoint.height + 1);
            for height in (first_height..=self.state.tip.height).rev() {
                let index = self.get_pivot_record(height)?.index;
                self.get_record_mut(index)?.pivot_since = clock;
                self.spill_changes()?;
            }
        }
        let index_end = self.state.next_index;
        for index in self.first_untimed_index.take().unwrap_or(index_end)..index_end {
            if let Some(record) = self.records.get_mut(index)? {
                record.first_seen = clock;
            }
            self.spill_changes()?;
        }
        (self.state.clock, self.now) = (clock, self.now.max(now));
        Ok(())
    }

    /// Returns whether a timer waits for the next [`Self::advance_clock`] to start.
    pub fn has_unstarted_timers(&self) -> bool {
        self.first_untimed_height.is_some() || self.first_untimed_index.is_some()
    }

    /// Writes the pivot times as lower bounds, without a sync. A signer calls it every second.
    pub fn save_clock(&mut self) -> StoreResult<()> {
        self.write_changes() // Rule T3.
    }

    /// Returns the total time for which a live block has been on this node's pivot chain.
    pub fn get_pivot_time(&self, hash: &Hash) -> StoreResult<Option<Duration>> {
        let block = self.find_live_record(hash)?;
        Ok(block.map(|block| Duration::from_nanos(self.compute_pivot_time(&block))))
    }

    /// Returns the newest live pivot block whose pivot time has reached the confirmation delay.
    pub fn get_newest_eligible(&self) -> StoreResult<Option<BlockId>> {
        let height = self.find_eligible_height()?;
        if height == self.state.checkpoint.height {
            return Ok(None);
        }
        Ok(Some(self.get_pivot_record(height)?.get_id()))
    }

    /// Returns how long it takes until the next pivot block is eligible, if the pivot chain stays.
    pub fn get_time_to_next_eligible(&self) -> StoreResult<Option<Duration>> {
        let height = self.find_eligible_height()?;
        if height == self.state.tip.height {
            return Ok(None);
        }
        self.compute_remaining_delay(height + 1).map(Some)
    }

    /// Returns the newest block above the checkpoint that is eligible within `lead_time` if the
    /// pivot chain stays, and how long it takes until that is another block. `lead_time` is limited
    /// to a quarter of the confirmation delay, since newer blocks often leave the pivot chain.
    pub fn forecast_eligible(
        &self,
        lead_time: Duration,
    ) -> StoreResult<(Option<BlockId>, Option<Duration>)> {
        let lead_time = lead_time.min(self.parameters.get_confirmation_delay() / 4);
        let height = self.find_height_eligible_within(lead_time)?;
        let block = (height > self.state.checkpoint.height).then(|| self.get_pivot_record(height));
        let delay =
            (height < self.state.tip.height).then(|| self.compute_remaining_delay(height + 1));
        Ok((
            block.transpose()?.map(|block| block.get_id()),
            delay.transpose()?.map(|delay| delay.saturating_sub(lead_time)),
        ))
    }

    /// Rule T1. Returns nanoseconds.
    pub(super) fn compute_pivot_time(&self, block: &Record) -> u64 {
        let current_period =
            if block.is_pivot() { self.state.clock.saturating_sub(block.pivot_since) } else { 0 };
        block.completed_pivot_time + current_period
    }

    fn compute_remaining_delay(&self, pivot_height: u64) -> StoreResult<Duration> {
        let pivot_time = self.compute_pivot_time(&*self.get_pivot_record(pivot_height)?);
        let delay = self.parameters.get_confirmation_delay();
        Ok(delay.saturating_sub(Duration::from_nanos(pivot_time)))
    }

    /// Rule T2. Returns the height of the newest eligible pivot block, or of the checkpoint.
    pub(super) fn find_eligible_height(&self) -> StoreResult<u64> {
        self.find_height_eligible_within(Duration::ZERO)
    }

    /// Pivot time never increases with height, so this is an exponential search from the checkpoint.
    fn find_height_eligible_within(&self, lead_time: Duration) -> StoreResult<u64> {
        let (mut eligible, mut ineligible) =
            (self.state.checkpoint.height, self.state.tip.height + 1);
        let mut step = 1;
        while ineligible - eligible > 1 {
            let height = eligible + step.min((ineligible - eligible) / 2);
            if self.compute_remaining_delay(height)? <= lead_time {
                eligible = height;
                step = step.saturating_mul(2);
            } else {
                ineligible = height;
            }
        }
        Ok(eligible)
    }
}
