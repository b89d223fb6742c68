//! A lower bound on a peer's clock.

use std::time::Duration;

/// Two clocks' rates differ by less than one part in this many.
const DRIFT_DIVISOR: u32 = 20;

/// A reading of the peer's clock, and a local time at which that reading was in the past.
///
/// Any delay of a frame lowers the bound, so it can only make a lease older.
#[derive(Clone, Copy, Debug)]
pub(super) struct PeerClock {
    pub reading: Duration,
    pub received_at: Duration,
}

impl PeerClock {
    /// Returns a lower bound on the peer's clock at `local_time`, or `None` if it is negative.
    pub fn convert_time(&self, local_time: Duration) -> Option<Duration> {
        let interval = local_time.abs_diff(self.received_at);
        (self.reading + local_time).checked_sub(self.received_at + interval / DRIFT_DIVISOR)
    }
}
