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
/// Prepare, Commit and Sign.
const STEPS_PER_ROUND: u32 = 3;
const MIN_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_TIMEOUT: Duration = Duration::from_secs(30);
/// Covers a guard sync, execution and the isolation of invalid shares.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(200);
/// Rounds of one height that start without a longer timeout: faulty proposers explain that many.
const ROUNDS_WITHOUT_BACKOFF: u32 = 2;

/// The newest samples. Their median ignores one pause, and follows a lasting change within a height.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LatencyEstimate {
    samples: [Duration; 5],
    /// The round trip of the newest answered ping, or a shorter sample since.
    ping_time: Duration,
    /// The round trip of the newest answered ping.
    round_trip: Duration,
    pub rounds: RoundDurations,
}

impl Default for LatencyEstimate {
    fn default() -> Self {
        Self {
            samples: [INITIAL_LATENCY; 5],
            ping_time: Duration::ZERO,
            round_trip: Duration::ZERO,
            rounds: RoundDurations::default(),
        }
    }
}

impl LatencyEstimate {
    pub fn add_sample(&mut self, latency: Duration) {
        self.samples.rotate_right(1);
        self.samples[0] = latency.min(MAX_TIMEOUT);
        self.ping_time = self.ping_time.min(latency);
    }

    pub fn set_ping_time(&mut self, round_trip: Duration) {
        self.round_trip = round_trip.min(MAX_TIMEOUT);
        self.ping_time = self.round_trip;
    }

    pub fn is_ping_time_outlier(&self) -> bool {
        self.ping_time > SLOW_NETWORK_LATENCY.max(2 * self.get_median())
    }

    /// Returns the median, or the ping time if that is longer: it shows a new delay before votes do.
    /// The median counts only as far as the links explain it. The rest is due to faulty collectors or
    /// a past overload, and would lengthen the timeout of every faulty proposer.
    pub fn get_estimate(&self) -> Duration {
        let limit = MIN_LATENCY_LIMIT.max(MAX_ROUND_TRIPS_PER_QUORUM * self.round_trip);
        // While the links are as fast as in a typical round, a step needs no more time than it did.
        let typical_step = self.rounds.get_median().map(|duration| duration / STEPS_PER_ROUND);
        let limit =
            typical_step.filter(|&step| self.round_trip <= step).map_or(limit, |it| it.min(limit));
        self.get_median().min(limit).max(self.ping_time)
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
    /// all members, and the links explain a long round. Rule A19.
    pub fn is_last_round_slow(&self) -> bool {
        self.rounds.is_newest_slow() && !self.is_slow()
    }

    pub fn get_median(&self) -> Duration {
        let mut samples = self.samples;
        samples.sort_unstable();
        samples[samples.len() / 2]
    }

    /// Returns the time allowed for one step, after `round_change_count` round changes at a height.
    pub fn compute_timeout(&self, round_change_count: u32) -> Duration {
        let exponent = round_change_count.saturating_sub(ROUNDS_WITHOUT_BACKOFF).min(8);
        let base = (3 * self.get_estimate() + TIMEOUT_MARGIN).max(MIN_TIMEOUT);
        (base * 2u32.pow(exponent)).min(MAX_TIMEOUT)
    }
}
