//! Decides whether the syncs of the store are too slow for a signer to vote (rules A20 and G10).

use std::time::Duration;

/// A sync of the store or a request to the guard is overdue after this long. A standby then still takes
/// over within 3 s.
pub(crate) const SYNC_TIMEOUT: Duration = Duration::from_millis(1500);
/// A disk counts as slow for this long after an overdue sync, so that two nodes with slow disks do not
/// alternate.
const SLOW_DISK_DURATION: Duration = Duration::from_secs(10);
/// Only a sync shows that a disk hangs, so an idle signer starts one after this long without any.
/// It has written its pivot clock since (rule T3).
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct SyncMonitor {
    /// When the outstanding sync started.
    started_at: Option<Duration>,
    slow_until: Duration,
    probe_at: Duration,
}

impl SyncMonitor {
    pub fn start_sync(&mut self, now: Duration) {
        (self.started_at, self.probe_at) = (Some(now), now + PROBE_INTERVAL);
    }

    pub fn is_probe_due(&self, now: Duration) -> bool {
        self.started_at.is_none() && now >= self.probe_at
    }

    pub fn complete_sync(&mut self, now: Duration) {
        if self.is_overdue(now) {
            self.slow_until = now + SLOW_DISK_DURATION;
        }
        self.started_at = None;
    }

    pub fn is_disk_slow(&self, now: Duration) -> bool {
        self.is_overdue(now) || now < self.slow_until
    }

    fn is_overdue(&self, now: Duration) -> bool {
        self.started_at.is_some_and(|started_at| now > started_at + SYNC_TIMEOUT)
    }
}
