//! Cumulative time on the pivot chain, and eligibility, for any chain (rules T1 to T5).
//!
//! A chain stores one [`PivotTimer`] with each unfinalized block and implements [`PivotChain`].

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;

/// Nanoseconds for which the node has run, summed over all processes. The chain stores it atomically
/// with its timers (rule T3).
pub type Clock = u64;

/// The total time for which one block has been on the pivot chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PivotTimer {
    completed_time_ns: u64,
    period_start: Clock,
}

impl PivotTimer {
    /// Called when the block joins the pivot chain, and again with the first `clock` that was read
    /// after that, so that the time in between does not count (rule T1).
    pub fn start_period(&mut self, clock: Clock) {
        self.period_start = clock;
    }

    /// `clock` was read before the block left the pivot chain.
    pub fn end_period(&mut self, clock: Clock) {
        self.completed_time_ns = self.get_time_ns(clock, true);
    }

    /// Raises the time of a pivot block to at least `time_ns`.
    pub fn raise_time(&mut self, clock: Clock, time_ns: u64) {
        self.completed_time_ns += time_ns.saturating_sub(self.get_time_ns(clock, true));
    }

    pub fn get_time_ns(self, clock: Clock, is_pivot: bool) -> u64 {
        self.completed_time_ns + if is_pivot { clock.saturating_sub(self.period_start) } else { 0 }
    }
}

/// What an ineligible block's remaining delay is at least, if that is not known. A new block wakes the voter sooner.
pub const RECHECK_DELAY: Duration = Duration::from_secs(1);

/// The pivot chain above the checkpoint, along which pivot time never increases with height.
pub trait PivotChain {
    fn get_confirmation_delay(&self) -> Duration;

    /// Returns the length of the chain that an eligible block starts (rule T2). At least 1.
    fn get_min_confirmation_count(&self) -> u64 {
        1
    }

    /// Returns the heights of the checkpoint's pivot block and of the tip.
    fn get_height_range(&self) -> (u64, u64);

    /// Returns the block at `height`, above the checkpoint and up to the tip, and its pivot time.
    fn get_timed_block(&self, height: u64) -> StoreResult<(BlockId, Duration)>;

    /// Returns the pivot time of the first block above the checkpoint. Beyond the confirmation delay, only
    /// the time for which it has had its confirmations counts.
    fn get_oldest_pivot_time(&self) -> StoreResult<Option<Duration>> {
        let (checkpoint_height, tip_height) = self.get_height_range();
        let get_time = |height| match height <= tip_height {
            true => self.get_timed_block(height).map(|(_, time)| Some(time)),
            false => Ok(None),
        };
        let confirmed_time = get_time(checkpoint_height + self.get_min_confirmation_count())?;
        let max_time = self.get_confirmation_delay() + confirmed_time.unwrap_or_default();
        Ok(get_time(checkpoint_height + 1)?.map(|time| time.min(max_time)))
    }

    /// Returns whether the first block above the checkpoint has its confirmations.
    fn is_oldest_block_confirmed(&self) -> bool {
        let (checkpoint_height, tip_height) = self.get_height_range();
        tip_height - checkpoint_height >= self.get_min_confirmation_count()
    }

    /// Describes the first block above the checkpoint, if it lacks only confirmations to be eligible.
    fn describe_missing_confirmations(&self) -> StoreResult<Option<String>> {
        let (checkpoint_height, tip_height) = self.get_height_range();
        let (count, min_count) =
            (tip_height - checkpoint_height, self.get_min_confirmation_count());
        let is_waiting = !self.is_oldest_block_confirmed()
            && self.get_oldest_pivot_time()? >= Some(self.get_confirmation_delay());
        Ok(is_waiting.then(|| {
            format!("the oldest unfinalized block has {count} of {min_count} confirmations")
        }))
    }

    /// Returns the least time after which the live block `hash` is eligible (rule T2). `list_children`
    /// returns a block's valid children.
    fn compute_remaining_delay(
        &self,
        (hash, pivot_time): (Hash, Duration),
        list_children: &dyn Fn(&Hash) -> StoreResult<Vec<Hash>>,
    ) -> StoreResult<Duration> {
        let remaining_delay = self.get_confirmation_delay().saturating_sub(pivot_time);
        let mut descendants = vec![(hash, 1)];
        while let Some((hash, confirmation_count)) = descendants.pop() {
            if confirmation_count >= self.get_min_confirmation_count() {
                return Ok(remaining_delay);
            }
            let children = list_children(&hash)?.into_iter();
            descendants.extend(children.map(|child| (child, confirmation_count + 1)));
        }
        Ok(remaining_delay.max(RECHECK_DELAY))
    }

    /// Returns the newest block that has its confirmations, and whose pivot time has reached the
    /// confirmation delay (rule T2).
    fn get_newest_eligible(&self) -> StoreResult<Option<BlockId>> {
        Ok(self.forecast_eligible(Duration::ZERO)?.0)
    }

    /// Returns how long it takes until the next block is eligible, if the pivot chain stays.
    fn get_time_to_next_eligible(&self) -> StoreResult<Option<Duration>> {
        Ok(self.forecast_eligible(Duration::ZERO)?.1)
    }

    /// Returns the newest block that is eligible within `lead_time` if the pivot chain stays, and how
    /// long it takes until that is another block. `lead_time` is limited to a quarter of the
    /// confirmation delay, since newer blocks often leave the pivot chain.
    fn forecast_eligible(
        &self,
        lead_time: Duration,
    ) -> StoreResult<(Option<BlockId>, Option<Duration>)> {
        let delay = self.get_confirmation_delay();
        let required_time = delay - lead_time.min(delay / 4);
        let (mut eligible_height, tip_height) = self.get_height_range();
        let unconfirmed_height = (tip_height + 2).saturating_sub(self.get_min_confirmation_count());
        let (mut ineligible_height, mut step) =
            (unconfirmed_height.max(eligible_height + 1), 1_u64);
        let (mut newest_eligible, mut remaining_time) = (None, None);
        // An exponential search from the checkpoint, so that the cost does not grow with a pause.
        while ineligible_height - eligible_height > 1 {
            let height = eligible_height + step.min((ineligible_height - eligible_height) / 2);
            let (block, pivot_time) = self.get_timed_block(height)?;
            if pivot_time >= required_time {
                (eligible_height, newest_eligible, step) =
                    (height, Some(block), step.saturating_mul(2));
            } else {
                (ineligible_height, remaining_time) = (height, Some(required_time - pivot_time));
            }
        }
        Ok((newest_eligible, remaining_time))
    }
}

/// What a signer needs to attest pivot times and to adopt them (rules T4 and T5).
pub trait AttestedChain: PivotChain {
    /// Returns the ancestor at `height` of the live block `hash`, or that block at its own height,
    /// with its pivot time. `None` unless both are live.
    fn get_timed_ancestor(&self, hash: &Hash, height: u64)
    -> StoreResult<Option<(Hash, Duration)>>;

    /// Raises the time of the pivot block at `height` to at least `time`. A crash may undo only a
    /// suffix of these calls.
    fn raise_pivot_time(&mut self, height: u64, time: Duration) -> StoreResult<()>;

    /// Raises each of `samples` that is on the pivot chain, and its ancestors, to the sample's time,
    /// up to the confirmation delay. `samples` are one chain of live blocks, newest first. Rule T5.
    fn adopt_pivot_times(&mut self, samples: &[(BlockId, Duration)]) -> StoreResult<()> {
        let (checkpoint_height, tip_height) = self.get_height_range();
        let (mut steps, mut max_time) = (Vec::new(), Duration::ZERO);
        for &(block, time) in samples {
            max_time = max_time.max(time).min(self.get_confirmation_delay());
            if block.height <= tip_height && self.get_timed_block(block.height)?.0 == block {
                steps.push((block.height, max_time));
            }
        }
        // Oldest first, so that after any prefix no time increases with height.
        let mut height = self.get_newest_eligible()?.map_or(checkpoint_height, |it| it.height);
        for (last_height, time) in steps.into_iter().rev() {
            while height < last_height {
                height += 1;
                if self.get_timed_block(height)?.1 < time {
                    self.raise_pivot_time(height, time)?;
                }
            }
        }
        Ok(())
    }
}
