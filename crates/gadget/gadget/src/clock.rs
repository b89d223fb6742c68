//! The readings of the wall clock, which can step in both directions (rules U1 and U6).
//!
//! A node cannot tell a correction from a false step. So each use takes the reading whose error is
//! harmless for it.

use std::time::Duration;

use pawl_finality::signer_policy::MAX_TIME_LAG;

/// Each origin is the Unix time at which the monotonic clock, or that of leases, read zero.
pub(crate) struct Clock {
    /// At start-up.
    initial_origin: Duration,
    /// After the newest step.
    wall_origin: Duration,
    /// The least with which no certified time was in the future when it was read.
    certified_origin: Duration,
}

/// The Unix times at one reading of the monotonic clock.
pub(crate) struct UnixTimes {
    pub wall_time: Duration,
    /// The later of the wall clock and the clock at start-up. Trust expires if either says so: a false
    /// step then stops the node only until it is undone, and a correction takes effect at once.
    pub trust_time: Duration,
    /// Follows a forward step only as far as a certified time confirms it, so that a false one deletes
    /// no history.
    pub confirmed_time: Duration,
}

impl Clock {
    pub fn new(origin: Duration) -> Self {
        Self { initial_origin: origin, wall_origin: origin, certified_origin: Duration::ZERO }
    }

    pub fn set_wall_origin(&mut self, origin: Duration) {
        self.wall_origin = origin;
    }

    /// Returns the origin of the signer's clock, or `None` if the wall clock has stepped back so far
    /// that the signer would certify a time which its own node treats as expired.
    pub fn get_signer_origin(&self, trusting_period: Duration) -> Option<Duration> {
        let max_step = trusting_period - (trusting_period / 2).min(MAX_TIME_LAG);
        (self.initial_origin.saturating_sub(self.wall_origin) <= max_step)
            .then_some(self.wall_origin)
    }

    /// `lease_time` is `now` on the clock of leases, and `certified_time` that of the newest executed
    /// checkpoint.
    pub fn read_times(
        &mut self,
        now: Duration,
        lease_time: Duration,
        certified_time: Duration,
    ) -> UnixTimes {
        self.certified_origin =
            self.certified_origin.max(certified_time.saturating_sub(lease_time));
        let (wall_time, initial_time) = (self.wall_origin + now, self.initial_origin + lease_time);
        UnixTimes {
            wall_time,
            trust_time: wall_time.max(initial_time),
            confirmed_time: wall_time.min(self.certified_origin + lease_time).max(initial_time),
        }
    }
}
