//! The observed time from a vote to its quorum. Rule A11.

use std::time::Duration;

use crate::round_durations::RoundDurations;

/// Assumed until votes have been measured.
const INITIAL_LATENCY: Duration = Duration::from_millis(150);
/// Above this latency, the saved network delay outweighs the cost of sending votes to all.
const SLOW_NETWORK_LATENCY: Duration = Duration::from_secs(1);
/// The estimate is at most this many round trips of a ping, or `MIN_LATENCY_LIMIT` if that is longer.
const MAX_ROUND_TRIPS_PER_QUORUM: u32 = 4;
const MIN_LATENCY_LIMIT: Duration = Duration::from_millis(600);
const MEDIAN_SAMPLE_COUNT: usize = 5;
/// The samples of three heights, and so of three collectors.
const SAMPLE_COUNT: usize = 9;
/// Prepare, Commit and Sign.
const STEPS_PER_ROUND: u32 = 3;
const MIN_TIMEOUT: Duration = Duration::from_millis(300);
/// The lower bound of [`LatencyEstimate::compute_timeout_limit`].
const MIN_TIMEOUT_LIMIT: Duration = Duration::from_millis(500);
const MAX_TIMEOUT: Duration = Duration::from_secs(30);
/// Covers a guard sync, execution and the isolation of invalid shares.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(200);
/// Covers the scheduling of the proposer's threads.
const STEP_MARGIN: Duration = Duration::from_millis(50);
/// The timer follows the second longest of this many steps, which are those of six heights.
const STEP_SAMPLE_COUNT: usize = 24;

/// The newest samples. Their median ignores one pause, and follows a lasting change within a height.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LatencyEstimate {
    /// Newest first.
    samples: [Duration; SAMPLE_COUNT],
    /// The third shortest sample, if it exceeds `SLOW_NETWORK_LATENCY`. One height without a delay ends it,
    /// and links that have become fast suspend it until the next sample.
    sustained_latency: Option<Duration>,
    /// The round trip of the newest answered ping, or a shorter sample since.
    ping_time: Duration,
    /// The round trip of the newest answered ping.
    round_trip: Duration,
    /// The longest `round_trip` since the newest sample.
    max_round_trip: Duration,
    /// The times from a start of the round timer to the proposer's next message, newest first.
    step_durations: [Duration; STEP_SAMPLE_COUNT],
    slow_step_duration: Duration,
    pub rounds: RoundDurations,
}

impl Default for LatencyEstimate {
    fn default() -> Self {
        Self {
            samples: [INITIAL_LATENCY; SAMPLE_COUNT],
            sustained_latency: None,
            ping_time: Duration::ZERO,
            round_trip: Duration::ZERO,
            max_round_trip: Duration::ZERO,
            step_durations: [MAX_TIMEOUT; STEP_SAMPLE_COUNT],
            slow_step_duration: MAX_TIMEOUT,
            rounds: RoundDurations::default(),
        }
    }
}

impl LatencyEstimate {
    pub fn add_sample(&mut self, latency: Duration) {
        self.samples.rotate_right(1);
        self.samples[0] = latency.min(MAX_TIMEOUT);
        self.ping_time = self.ping_time.min(latency);
        self.max_round_trip = self.round_trip;
        let short_sample =
            *self.samples.clone().select_nth_unstable(STEPS_PER_ROUND as usize - 1).1;
        self.sustained_latency = Some(short_sample).filter(|&it| it > SLOW_NETWORK_LATENCY);
    }

    pub fn add_step_duration(&mut self, duration: Duration) {
        self.step_durations.rotate_right(1);
        self.step_durations[0] = duration.min(MAX_TIMEOUT);
        self.slow_step_duration =
            *self.step_durations.clone().select_nth_unstable(STEP_SAMPLE_COUNT - 2).1;
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip
    }

    pub fn set_ping_time(&mut self, round_trip: Duration) {
        self.round_trip = round_trip.min(MAX_TIMEOUT);
        self.ping_time = self.round_trip;
        self.max_round_trip = self.max_round_trip.max(self.round_trip);
        // The samples describe links that no longer exist, and a failed round gives no new one.
        if self.max_round_trip
            > SLOW_NETWORK_LATENCY.max(MAX_ROUND_TRIPS_PER_QUORUM * self.round_trip)
        {
            self.sustained_latency = None;
        }
    }

    pub fn is_ping_time_outlier(&self) -> bool {
        self.ping_time > SLOW_NETWORK_LATENCY.max(2 * self.get_median())
    }

    /// Returns the median, or the ping time if that is longer: it shows a new delay before votes do.
    /// The median counts only as far as the links explain it, or it is sustained. The rest is due to
    /// faulty collectors or a past overload, and would lengthen the timeout of every faulty proposer.
    pub fn get_estimate(&self) -> Duration {
        let limit = MIN_LATENCY_LIMIT.max(MAX_ROUND_TRIPS_PER_QUORUM * self.round_trip);
        // While the links are as fast as in a typical round, a step needs no more time than it did.
        let typical_step = self.rounds.get_median().map(|duration| duration / STEPS_PER_ROUND);
        let limit =
            typical_step.filter(|&step| self.round_trip <= step).map_or(limit, |it| it.min(limit));
        // The first answer to a ping does not show that a quorum needs members with slower links.
        let limit = self.sustained_latency.map_or(limit, |it| it.max(limit));
        self.get_median().min(limit).max(self.ping_time)
    }

    /// Returns whether quorums were slow under three consecutive collectors, which are seldom all faulty.
    pub fn has_sustained_latency(&self) -> bool {
        self.sustained_latency.is_some()
    }

    pub fn has_slow_quorums(&self) -> bool {
        self.get_median().max(self.ping_time) > SLOW_NETWORK_LATENCY
    }

    /// Returns whether the links are slow. Slow quorums alone may be due to a busy collector or a few
    /// busy members, and votes to all members would add to their load.
    pub fn is_slow(&self) -> bool {
        self.has_slow_quorums() && self.round_trip > SLOW_NETWORK_LATENCY
    }

    /// Returns whether the last round was slow because of its proposer. On a slow network votes go to
    /// all members, and the links explain a long round. So does a sustained latency. Rule A19.
    pub fn is_last_round_slow(&self) -> bool {
        self.rounds.is_newest_slow() && !self.is_slow() && !self.has_sustained_latency()
    }

    pub fn get_median(&self) -> Duration {
        let mut samples: [_; MEDIAN_SAMPLE_COUNT] =
            std::array::from_fn(|index| self.samples[index]);
        samples.sort_unstable();
        samples[samples.len() / 2]
    }

    /// Returns the longest time that slow steps can obtain for one step, without backoff.
    pub fn compute_timeout_limit(&self) -> Duration {
        (3 * self.get_estimate() + TIMEOUT_MARGIN).max(MIN_TIMEOUT_LIMIT)
    }

    /// Returns the time allowed for one step, after `backoff_count` doublings.
    pub fn compute_timeout(&self, backoff_count: u32) -> Duration {
        let mut timeout = self.compute_timeout_limit();
        if backoff_count == 0 && !self.has_slow_quorums() {
            let step = self.get_estimate().max(self.slow_step_duration);
            timeout = (step * 3 / 2 + STEP_MARGIN).clamp(MIN_TIMEOUT, timeout);
        }
        (timeout * 2u32.pow(backoff_count.min(8))).min(MAX_TIMEOUT)
    }
}
