//! Measures the time that the monotonic clock omits.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Counts the time for which the machine has been suspended since the clock's creation. The wall
/// clock at that moment already includes earlier suspensions.
pub(crate) struct SuspensionClock {
    initial_reading: Duration,
}

impl SuspensionClock {
    pub fn start() -> Self {
        Self { initial_reading: read_total_suspension() }
    }

    pub fn read_suspended_time(&self) -> Duration {
        read_total_suspension().saturating_sub(self.initial_reading)
    }
}

fn read_total_suspension() -> Duration {
    let difference = clock_gettime(ClockId::Boottime) - clock_gettime(ClockId::Monotonic);
    // Without a suspension, the time between the two readings makes the difference negative.
    difference.try_into().unwrap_or_default()
}
