//! When a command ends without a result.

use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, timeout_at};

/// The default timeout exceeds the chain's confirmation delay by this much.
const DEFAULT_TIMEOUT_MARGIN: Duration = Duration::from_secs(600);
/// Without `--timeout`, the wait also ends once the nodes that it needs have not answered for this long.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(30);
/// Larger values of `--timeout` would overflow a clock reading.
const MAX_TIMEOUT: Duration = Duration::from_secs(100 * 365 * 86_400);

#[derive(clap::Args)]
pub struct TimeoutOptions {
    /// End without a result after this time, such as 90s. By default 10 minutes after the confirmation
    /// delay, or once the nodes that it needs have not answered for 30 s
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub(super) timeout: Option<Duration>,
}

#[derive(Clone, Copy)]
pub struct Deadline {
    time: Instant,
    is_default: bool,
}

impl TimeoutOptions {
    pub fn start_timer(&self) -> Deadline {
        let timeout = self.timeout.unwrap_or(DEFAULT_TIMEOUT_MARGIN).min(MAX_TIMEOUT);
        Deadline { time: Instant::now() + timeout, is_default: self.timeout.is_none() }
    }
}

impl Deadline {
    pub fn add_confirmation_delay(&mut self, delay_ms: u64) {
        if self.is_default {
            self.time += Duration::from_millis(delay_ms).min(MAX_TIMEOUT);
        }
    }

    pub fn get_remaining_time(self) -> Duration {
        self.time.saturating_duration_since(Instant::now())
    }

    /// Returns the end of a wait in which a node last answered at `contact_time`.
    pub fn compute_end_time(self, contact_time: Instant) -> Instant {
        if self.is_default { self.time.min(contact_time + CONTACT_TIMEOUT) } else { self.time }
    }

    pub async fn run_step<T>(self, step: impl Future<Output = Result<T>>) -> Result<T> {
        timeout_at(self.time, step).await.map_err(|_| anyhow::anyhow!("--timeout has passed"))?
    }
}
