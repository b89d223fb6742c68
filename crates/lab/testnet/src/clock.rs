//! Wall-clock time, which the processes of a run share.

use std::time::{Duration, SystemTime};

pub fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Returns at once if `unix_time` has passed.
pub async fn sleep_until(unix_time: Duration) {
    let remaining = unix_time.saturating_sub(get_unix_time());
    if !remaining.is_zero() {
        tokio::time::sleep(remaining).await;
    }
}
