//! How many bytes one link may owe (rule S20).
//!
//! The window is what the link has delivered within its *horizon*: one round trip plus the permitted queue
//! delay. It grows while responses take less than the horizon. On a full link the windows add up to the
//! capacity times the horizon, however many links share that capacity, so the queue has the permitted delay.

use std::time::Duration;

use pawl_gadget::{HEDGE_DELAY, MAX_DEFERRAL};

/// Any link may owe this much.
pub(super) const MIN_WINDOW_BYTES: usize = 16 << 10;
/// With the shared allowance, less than half of the peer's send queue, because the sizes are estimates.
const MAX_WINDOW_BYTES: usize = 6 << 20;
/// The permitted queue delay of gossip, unless half a round trip is longer.
const GOSSIP_QUEUE_DELAY: Duration = Duration::from_millis(200);
/// That of blocks, unless a round trip is longer.
const BLOCK_QUEUE_DELAY: Duration = Duration::from_millis(500);
/// The round trip is the shortest response time of this period and the previous one.
const PERIOD: Duration = Duration::from_secs(10);
/// Upper bound on the time for which a link lets its queue drain at the start of a period.
const MAX_DRAIN_TIME: Duration = Duration::from_secs(2);
/// Gossip waits this much longer than a block, so that a saturated peer causes no duplicates.
const GOSSIP_HEDGE_EXTENSION: Duration = Duration::from_millis(1100);
const MAX_GOSSIP_HEDGE_DELAY: Duration = Duration::from_secs(6);
/// Upper bound on [`LinkWindow::get_slow_deferral`].
const MAX_SLOW_DEFERRAL: Duration = Duration::from_secs(30);

/// The traffic that has a permitted queue delay of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    Blocks,
    Gossip,
}

#[derive(Default)]
pub(super) struct LinkWindow {
    /// By [`Lane`]. Each decays with its horizon as the time constant.
    delivered_bytes: [f64; 2],
    updated_at: Duration,
    /// In the period of the last sample, and in the one before.
    min_response_times: [Option<Duration>; 2],
    sampled_at: Duration,
    response_time: Option<Duration>,
    /// `response_time`, or the time of a later probe for slowness if that is shorter.
    confirmed_response_time: Duration,
    /// The age of the last request that was abandoned since the last response.
    abandoned_age: Duration,
    /// That of the last small request to the idle link. It follows a rise of the latency at once, but
    /// includes the queue that other links cause, so gossip does not use it.
    idle_response_time: Duration,
    drains_until: Duration,
}

fn get_period_index(time: Duration) -> u64 {
    time.as_secs() / PERIOD.as_secs()
}

impl LinkWindow {
    fn get_round_trip(&self, lane: Lane) -> Duration {
        let minimum = self.min_response_times.into_iter().flatten().min().unwrap_or_default();
        match lane {
            Lane::Blocks => minimum.max(self.idle_response_time),
            Lane::Gossip => minimum,
        }
    }

    fn get_horizon(&self, lane: Lane) -> Duration {
        let round_trip = self.get_round_trip(lane);
        match lane {
            Lane::Blocks => round_trip + BLOCK_QUEUE_DELAY.max(round_trip),
            Lane::Gossip => round_trip + GOSSIP_QUEUE_DELAY.max(round_trip / 2),
        }
    }

    /// Returns the time that the last response took, or zero before the first.
    pub fn get_response_time(&self) -> Duration {
        self.response_time.unwrap_or_default()
    }

    fn get_queue_delay(&self, lane: Lane) -> Duration {
        self.get_response_time().saturating_sub(self.get_round_trip(lane))
    }

    /// Returns whether the last response has queued for over half of the delay that gossip permits.
    pub fn has_queue(&self) -> bool {
        2 * self.get_queue_delay(Lane::Gossip)
            > self.get_horizon(Lane::Gossip) - self.get_round_trip(Lane::Gossip)
    }

    /// Must precede the use of the window at `now`.
    pub fn advance_time(&mut self, now: Duration) {
        // A queue that lasted for two periods would count as latency. All links start their periods at one
        // time, so a queue that they share drains too.
        let period_index = get_period_index(now);
        if period_index > get_period_index(self.updated_at) && self.has_queue() {
            let queue_delay = self.get_queue_delay(Lane::Gossip);
            self.drains_until = PERIOD * period_index as u32 + MAX_DRAIN_TIME.min(2 * queue_delay);
        }
        let elapsed_time = now.saturating_sub(self.updated_at.max(self.drains_until));
        for lane in [Lane::Blocks, Lane::Gossip] {
            self.delivered_bytes[lane as usize] *=
                (-elapsed_time.div_duration_f64(self.get_horizon(lane))).exp();
        }
        self.updated_at = now;
    }

    /// Returns until when the link gets no request for gossip, and one for blocks only if it owes none.
    pub fn get_drain_deadline(&self) -> Duration {
        self.drains_until
    }

    /// `was_idle` is whether the link owed nothing else at `requested_at`. A probe has no `byte_count`.
    pub fn record_response(
        &mut self,
        (requested_at, now): (Duration, Duration),
        (byte_count, lane): (Option<usize>, Lane),
        was_idle: bool,
    ) {
        self.advance_time(now);
        let response_time = now - requested_at;
        // A large body may take many periods to arrive, which is no latency.
        let is_small = byte_count <= Some(MIN_WINDOW_BYTES);
        if is_small || lane == Lane::Gossip || response_time < self.get_round_trip(Lane::Gossip) {
            let [current, previous] = self.min_response_times;
            self.min_response_times = match get_period_index(now)
                - get_period_index(self.sampled_at)
            {
                0 => [Some(current.map_or(response_time, |it| it.min(response_time))), previous],
                1 => [Some(response_time), current],
                _ => [Some(response_time), None],
            };
            self.sampled_at = now;
        }
        if was_idle && is_small || response_time < self.idle_response_time {
            self.idle_response_time = response_time;
        }
        let Some(byte_count) = byte_count else { return };
        (self.response_time, self.abandoned_age) = (Some(response_time), Duration::ZERO);
        self.confirmed_response_time = response_time;
        for lane in [Lane::Blocks, Lane::Gossip].into_iter().filter(|_| now >= self.drains_until) {
            // A late response counts with the part that would have been on time.
            let lateness = response_time.div_duration_f64(self.get_horizon(lane));
            self.delivered_bytes[lane as usize] += byte_count as f64 / lateness.max(1.0);
        }
    }

    /// Records that a probe for slowness was answered after `response_time`.
    pub fn record_slowness_probe(&mut self, response_time: Duration) {
        self.confirmed_response_time = self.confirmed_response_time.min(response_time);
    }

    /// Records that a request was abandoned after `age`. Its response, if any, measures nothing.
    pub fn record_timeout(&mut self, age: Duration) {
        self.abandoned_age = age;
    }

    /// Returns what this link adds to a timeout of `lane`. A request for gossip is abandoned at its
    /// timeout, so that one grows until a response arrives in time.
    pub fn get_timeout_extension(&self, lane: Lane) -> Duration {
        let min_time = if lane == Lane::Gossip { self.abandoned_age } else { Duration::ZERO };
        2 * self.get_response_time().max(min_time)
    }

    pub fn get_window_bytes(&self, lane: Lane) -> usize {
        MAX_WINDOW_BYTES.min(MIN_WINDOW_BYTES + self.delivered_bytes[lane as usize] as usize)
    }

    /// Returns whether the last response took longer than `lane` permits.
    pub fn is_congested(&self, lane: Lane) -> bool {
        self.get_response_time() > self.get_horizon(lane)
    }

    /// Returns how long this link waits for the response of another, or for the shared allowance.
    pub fn get_hedge_delay(&self, lane: Lane) -> Duration {
        let delay = HEDGE_DELAY + self.get_response_time() + self.get_queue_delay(Lane::Blocks);
        match (self.response_time, lane) {
            (None, _) => MAX_DEFERRAL,
            (Some(_), Lane::Blocks) => delay.min(MAX_DEFERRAL),
            (Some(_), Lane::Gossip) => (delay + GOSSIP_HEDGE_EXTENSION).min(MAX_GOSSIP_HEDGE_DELAY),
        }
    }

    /// Returns how long this link waits for a slow one, if it is slow itself. It would otherwise request
    /// copies of what an equally slow link is about to deliver, and those copies slow down every response.
    pub fn get_slow_deferral(&self) -> Option<Duration> {
        Some(MAX_SLOW_DEFERRAL.min(2 * self.confirmed_response_time))
            .filter(|it| *it > MAX_DEFERRAL)
    }

    /// Returns by how much one full response of other links postpones this one: twice its own transfer time.
    pub fn get_postponement(&self) -> Duration {
        self.get_hedge_delay(Lane::Blocks).max(2 * self.get_queue_delay(Lane::Blocks))
    }
}
