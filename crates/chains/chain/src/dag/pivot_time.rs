//! The DAG's clock, and its pivot chain as the gadget's eligibility rule reads it.

use std::time::Duration;

use pawl_certificate::{BlockId, Hash};
use pawl_finality::pivot_time::{AttestedChain, PivotChain};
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
                self.get_record_mut(index)?.pivot_timer.start_period(clock);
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

    /// Rule T2. It is 1 until this is called.
    pub fn set_min_confirmation_count(&mut self, count: u32) {
        self.min_confirmation_count = count;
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

    /// Returns nanoseconds.
    pub(super) fn compute_pivot_time(&self, block: &Record) -> u64 {
        block.pivot_timer.get_time_ns(self.state.clock, block.is_pivot())
    }
}

impl PivotChain for Dag {
    fn get_confirmation_delay(&self) -> Duration {
        self.parameters.get_confirmation_delay()
    }

    fn get_min_confirmation_count(&self) -> u64 {
        self.min_confirmation_count.into()
    }

    fn get_height_range(&self) -> (u64, u64) {
        (self.state.checkpoint.height, self.state.tip.height)
    }

    fn get_timed_block(&self, height: u64) -> StoreResult<(BlockId, Duration)> {
        let block = self.get_pivot_record(height)?;
        Ok((block.get_id(), Duration::from_nanos(self.compute_pivot_time(&block))))
    }
}

impl AttestedChain for Dag {
    fn get_timed_ancestor(
        &self,
        hash: &Hash,
        height: u64,
    ) -> StoreResult<Option<(Hash, Duration)>> {
        let Some(ancestor) = self.get_ancestor(hash, height)? else { return Ok(None) };
        Ok(self.get_pivot_time(&ancestor)?.map(|time| (ancestor, time)))
    }

    fn raise_pivot_time(&mut self, height: u64, time: Duration) -> StoreResult<()> {
        let (index, clock) = (self.get_pivot_record(height)?.index, self.state.clock);
        self.get_record_mut(index)?.pivot_timer.raise_time(clock, convert_to_nanoseconds(time));
        self.spill_changes()
    }
}
