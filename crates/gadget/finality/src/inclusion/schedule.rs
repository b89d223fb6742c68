//! When the monitor's next update is due. Rule I1.

use std::time::Duration;

/// An update of less work is short on any host, and its duration is not worth a wakeup to measure.
const MIN_MEASURED_WORK_COUNT: usize = 512;
/// The time between two updates is at least this multiple of the first one's duration.
const IDLE_FACTOR: u32 = 3;
/// Upper bound on that time. A longer reading means that the process was suspended.
const MAX_IDLE_TIME: Duration = Duration::from_secs(10);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
pub(super) struct UpdateSchedule {
    due_time: Duration,
    /// The start of an update whose end the next later clock reading shows.
    unmeasured_start: Option<Duration>,
    /// The interval after the last attempt, if that failed.
    retry_interval: Duration,
}

impl UpdateSchedule {
    /// Records an update that started at `now` and visited `work_count` transactions and blocks.
    pub fn record_update(&mut self, now: Duration, interval: Duration, work_count: usize) {
        (self.due_time, self.retry_interval) = (now + interval, Duration::ZERO);
        if work_count >= MIN_MEASURED_WORK_COUNT {
            self.unmeasured_start = Some(now);
        }
    }

    /// Records that the chain had no view at `now`. The interval doubles up to `max_interval`.
    pub fn record_failure(&mut self, now: Duration, max_interval: Duration) {
        self.retry_interval = (2 * self.retry_interval).clamp(MIN_RETRY_INTERVAL, max_interval);
        self.due_time = now + self.retry_interval;
    }

    /// Returns whether an update is due at `now`.
    pub fn poll_update(&mut self, now: Duration) -> bool {
        if let Some(start) = self.unmeasured_start.take_if(|start| now > *start) {
            let idle_time = ((now - start) * IDLE_FACTOR).min(MAX_IDLE_TIME);
            self.due_time = self.due_time.max(now + idle_time);
        }
        now >= self.due_time
    }

    /// Returns when to call [`Self::poll_update`].
    pub fn get_deadline(&self) -> Duration {
        self.unmeasured_start.unwrap_or(self.due_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_update_is_followed_by_three_times_its_duration() {
        let (mut schedule, second) = (UpdateSchedule::default(), Duration::from_secs(1));
        schedule.record_update(second, second, MIN_MEASURED_WORK_COUNT);
        assert!(!schedule.poll_update(second) && schedule.get_deadline() == second);
        assert!(!schedule.poll_update(3 * second));
        assert_eq!(schedule.get_deadline(), 9 * second);
        assert!(schedule.poll_update(9 * second));

        schedule.record_update(9 * second, second, MIN_MEASURED_WORK_COUNT - 1);
        assert_eq!(schedule.get_deadline(), 10 * second);
    }
}
