//! Estimates from the node's own queue delay how many transactions per second it can process. That
//! capacity bounds its backlog and its blocks (rule S11).

use std::{mem, time::Duration};

use pawl_chain::{dag::BlockRates, mempool::SelectionLimits};

/// The queue delay at which the capacity equals the measured rate.
const TARGET_DELAY: Duration = Duration::from_millis(100);
/// The queue delay of an unsaturated node stays below this.
const NORMAL_DELAY: Duration = Duration::from_millis(25);
/// A block or a checkpoint is one step, whose length grows with the rate also on a node that keeps
/// up. Above this many transactions per second, the delay is divided by the multiple of it.
const MAX_SHORT_STEP_RATE: f64 = 8000.0;
/// Bounds the effect of a pause of the process.
const MAX_DELAY_SAMPLE: Duration = Duration::from_secs(2);
/// The time constants of the moving averages.
const DELAY_AVERAGING_TIME: Duration = Duration::from_millis(500);
const RATE_AVERAGING_TIME: Duration = Duration::from_secs(2);
/// Below this rate and this many ready transactions, transactions are not the cause of a delay.
const MIN_RATE: f64 = 256.0;
const MIN_READY_COUNT: usize = 512;
/// The time of work that the backlog may hold.
const BACKLOG_TIME: Duration = Duration::from_secs(2);
/// A transaction also stays in the backlog while its block spreads, and then a block that references
/// that one. Each of the two counts for at most this long.
const MAX_SPREAD_TIME: Duration = Duration::from_secs(4);
/// The time of work that the outstanding requests for transactions may hold. It exceeds a round trip.
const REQUEST_TIME: Duration = Duration::from_millis(400);
/// Clients' calls wait in the RPC server while the engine verifies earlier ones, which hides an overload
/// from the queue delay. A longer wait than this shows it.
const MAX_CLIENT_DELAY: Duration = Duration::from_millis(250);
/// The backlog stays bounded by the present rate for this long after an overload. Refusals end the signs
/// of an overload at once, but not its cause.
const OVERLOAD_TIME: Duration = Duration::from_secs(10);
/// That bound. It exceeds the time that a transaction spends in the backlog, so the rate can grow.
const OVERLOAD_BACKLOG_TIME: Duration = Duration::from_secs(4);
const MIN_OVERLOAD_LIMIT: usize = 16_384;
/// No limit is lower than this many transactions.
const MIN_LIMIT: usize = 16;
/// About this many queues lie between an entry node and the last node.
const PROPAGATION_QUEUE_COUNT: u32 = 12;
/// From `MIN_AGED_RATE` transactions per second, a block takes none that is younger than
/// `GOSSIP_TIME`. Otherwise each hop requests and verifies a part of each body, and the block's
/// children wait for that (`journal/engine-cost.md`).
const MIN_AGED_RATE: f64 = 4000.0;
const GOSSIP_TIME: Duration = Duration::from_millis(600);

#[derive(Clone, Copy, Default)]
pub(crate) struct LoadSample {
    pub time: Duration,
    /// How long the oldest queued work has waited.
    pub delay: Duration,
    /// The transactions that have entered the mempool so far.
    pub insertion_count: u64,
    /// The transactions that have taken effect so far.
    pub execution_count: u64,
    /// The pending transactions that a block can take.
    pub ready_count: usize,
    pub block_rates: BlockRates,
}

pub(crate) struct LoadMonitor {
    last_sample: LoadSample,
    delay_s: f64,
    transaction_rate: f64,
    execution_rate: f64,
    overloaded_until: Duration,
}

impl LoadMonitor {
    pub fn new(time: Duration) -> Self {
        let last_sample = LoadSample { time, ..LoadSample::default() };
        Self {
            last_sample,
            delay_s: 0.0,
            transaction_rate: 0.0,
            execution_rate: 0.0,
            overloaded_until: Duration::ZERO,
        }
    }

    pub fn record_sample(&mut self, sample: LoadSample) {
        let previous = mem::replace(&mut self.last_sample, sample);
        let interval_s = (sample.time - previous.time).as_secs_f64();
        let update_average = |average: &mut f64, integral: f64, averaging_time: Duration| {
            *average +=
                (integral - *average * interval_s) / (interval_s + averaging_time.as_secs_f64());
        };
        // The delay has grown linearly to the sample, which follows a long step of the engine.
        let delay_s = sample.delay.min(MAX_DELAY_SAMPLE).as_secs_f64();
        let growth_s = delay_s.min(interval_s);
        let step_factor = (self.get_rate() / MAX_SHORT_STEP_RATE).max(1.0);
        let delay_integral = (delay_s - growth_s / 2.0) * growth_s / step_factor;
        update_average(&mut self.delay_s, delay_integral, DELAY_AVERAGING_TIME);
        let insertion_count = (sample.insertion_count - previous.insertion_count) as f64;
        update_average(&mut self.transaction_rate, insertion_count, RATE_AVERAGING_TIME);
        let execution_count = (sample.execution_count - previous.execution_count) as f64;
        update_average(&mut self.execution_rate, execution_count, RATE_AVERAGING_TIME);
    }

    /// Takes the time that clients' transactions have waited before they reached the engine.
    pub fn record_client_delay(&mut self, delay: Duration) {
        if delay > MAX_CLIENT_DELAY {
            self.record_overload();
        }
    }

    /// Notes that the present rate is the capacity, whatever this node's queue delay implies.
    pub fn record_overload(&mut self) {
        self.overloaded_until = self.last_sample.time + OVERLOAD_TIME;
    }

    pub fn is_saturated(&self) -> bool {
        self.delay_s > TARGET_DELAY.as_secs_f64()
    }

    /// Returns how many transactions may be requested from peers and not yet admitted.
    pub fn compute_request_limit(&self) -> usize {
        self.compute_limit(REQUEST_TIME.as_secs_f64())
    }

    /// While a backlog drains, few transactions enter and many take effect.
    fn get_rate(&self) -> f64 {
        self.transaction_rate.max(self.execution_rate)
    }

    /// Returns transactions per second, or `None` if they cause no delay.
    fn estimate_capacity(&self) -> Option<f64> {
        let is_busy =
            self.transaction_rate >= MIN_RATE || self.last_sample.ready_count >= MIN_READY_COUNT;
        let rate = self.get_rate().max(MIN_RATE);
        is_busy.then(|| rate * TARGET_DELAY.as_secs_f64() / self.delay_s)
    }

    /// Returns how many transactions this node processes in `time_s`.
    fn compute_limit(&self, time_s: f64) -> usize {
        self.estimate_capacity().map_or(usize::MAX, |it| ((it * time_s) as usize).max(MIN_LIMIT))
    }

    /// Returns the backlog from which clients are refused.
    pub fn compute_backlog_limit(&self) -> usize {
        let BlockRates { blocks_per_second, concurrent_block_count, .. } =
            self.last_sample.block_rates;
        let spread_time_s =
            (concurrent_block_count / blocks_per_second).min(MAX_SPREAD_TIME.as_secs_f64());
        let limit = self.compute_limit(BACKLOG_TIME.as_secs_f64() + 2.0 * spread_time_s);
        if self.last_sample.time >= self.overloaded_until {
            return limit;
        }
        let time_s = OVERLOAD_BACKLOG_TIME.as_secs_f64() + 2.0 * spread_time_s;
        limit.min(((self.get_rate() * time_s) as usize).max(MIN_OVERLOAD_LIMIT))
    }

    /// A block takes the work of one `block_interval`, or of the measured one if that is shorter. It
    /// takes no transaction that other nodes may still have to verify, and so waits in no queue.
    pub fn compute_selection_limits(&self, block_interval: Duration) -> SelectionLimits {
        let delay_s = self.estimate_capacity().map_or(0.0, |_| self.delay_s);
        let excess_delay = Duration::from_secs_f64(delay_s).saturating_sub(NORMAL_DELAY);
        let gossip_time = GOSSIP_TIME * u32::from(self.transaction_rate >= MIN_AGED_RATE);
        SelectionLimits {
            max_count: self.compute_limit(
                block_interval
                    .as_secs_f64()
                    .min(self.last_sample.block_rates.blocks_per_second.recip()),
            ),
            min_age: gossip_time.max(PROPAGATION_QUEUE_COUNT * excess_delay),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK_INTERVAL: Duration = Duration::from_millis(500);

    /// Returns a monitor after a minute of `transaction_rate`, 20 blocks/s and `delay`.
    fn create_monitor(transaction_rate: u64, delay: Duration) -> LoadMonitor {
        let mut monitor = LoadMonitor::new(Duration::ZERO);
        for step in 1..=600 {
            monitor.record_sample(LoadSample {
                time: Duration::from_millis(100 * step),
                delay,
                insertion_count: step * transaction_rate / 10,
                block_rates: BlockRates { blocks_per_second: 20.0, ..BlockRates::default() },
                execution_count: 0,
                ready_count: 0,
            });
        }
        monitor
    }

    #[test]
    fn limits_follow_the_rate_and_fall_with_the_delay() {
        let monitor = create_monitor(4010, Duration::from_millis(250));
        assert_eq!(monitor.compute_backlog_limit() / 100, 40);
        let limits = monitor.compute_selection_limits(BLOCK_INTERVAL);
        assert_eq!((limits.max_count, limits.min_age.as_secs()), (100, 2));
    }

    #[test]
    fn wait_of_clients_bounds_the_backlog_by_the_rate_for_ten_seconds() {
        let mut monitor = create_monitor(50_000, Duration::ZERO);
        monitor.record_client_delay(MAX_CLIENT_DELAY);
        assert_eq!(monitor.compute_backlog_limit(), usize::MAX);
        monitor.record_client_delay(2 * MAX_CLIENT_DELAY);
        assert_eq!(monitor.compute_backlog_limit().div_ceil(1000), 200);
        let time = monitor.last_sample.time + OVERLOAD_TIME;
        monitor.record_sample(LoadSample { time, ..monitor.last_sample });
        assert_eq!(monitor.compute_backlog_limit(), usize::MAX);
    }

    #[test]
    fn blocks_wait_for_gossip_at_a_high_rate_also_without_a_delay() {
        let limits = create_monitor(4100, Duration::ZERO).compute_selection_limits(BLOCK_INTERVAL);
        assert_eq!(limits, SelectionLimits { min_age: GOSSIP_TIME, ..SelectionLimits::NONE });
    }

    #[test]
    fn long_steps_of_a_high_rate_are_no_saturation() {
        let delay = Duration::from_millis(250);
        assert!(create_monitor(4000, delay).is_saturated());
        assert!(!create_monitor(32_000, delay).is_saturated());
    }

    #[test]
    fn backlog_drains_at_full_speed_although_nothing_enters() {
        let mut monitor = LoadMonitor::new(Duration::ZERO);
        for step in 1..=600 {
            monitor.record_sample(LoadSample {
                time: Duration::from_millis(100 * step),
                delay: TARGET_DELAY,
                execution_count: 400 * step,
                ready_count: 100_000,
                ..LoadSample::default()
            });
        }
        assert!(monitor.compute_selection_limits(BLOCK_INTERVAL).max_count >= 2000);
    }

    #[test]
    fn nothing_is_limited_without_a_delay_or_at_a_low_rate() {
        for monitor in [create_monitor(3900, Duration::ZERO), create_monitor(200, MAX_DELAY_SAMPLE)]
        {
            assert_eq!(monitor.compute_backlog_limit(), usize::MAX);
            assert_eq!(monitor.compute_selection_limits(BLOCK_INTERVAL), SelectionLimits::NONE);
        }
    }
}
