//! The round trip of a link, from the echoes of this node's clock.

use std::time::Duration;

const WINDOW_DURATION: Duration = Duration::from_secs(10);

/// The least sample of the current and the previous window. A window ends only with a sample, so frames
/// that have waited in a socket do not raise it, however long they waited.
#[derive(Default)]
pub(super) struct RoundTrip {
    minimums: [Option<Duration>; 2],
    window_end: Duration,
}

impl RoundTrip {
    pub fn add_sample(&mut self, now: Duration, sample: Duration) {
        if now >= self.window_end {
            (self.minimums, self.window_end) = ([None, self.minimums[0]], now + WINDOW_DURATION);
        }
        self.minimums[0] = Some(self.minimums[0].map_or(sample, |minimum| minimum.min(sample)));
    }

    pub fn get_minimum(&self) -> Option<Duration> {
        self.minimums.into_iter().flatten().min()
    }
}
