//! Measures the time that the monotonic clock omits.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Returns for how long the machine has been suspended since it booted.
pub(crate) fn read_suspended_time() -> Duration {
    let difference = clock_gettime(ClockId::Boottime) - clock_gettime(ClockId::Monotonic);
    // Without a suspension, the time between the two readings makes the difference negative.
    difference.try_into().unwrap_or_default()
}
