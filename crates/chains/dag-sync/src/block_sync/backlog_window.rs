//! Decides how many bytes of a download's backlog one link may owe (rule S7).
//!
//! The window grows while the link's latency limits the download, and shrinks once responses queue up.
//! So a slow link gets no request beside that of its download.

use std::time::Duration;

use pawl_gadget::{REQUEST_TIMEOUT, RESPONSE_TARGET_BYTES};

use crate::MAX_BODIES;

/// The expected size of one response. Few such responses exceed `RESPONSE_TARGET_BYTES` and end early.
const REQUEST_BYTES: usize = RESPONSE_TARGET_BYTES / 2;
/// Less than half of the peer's send queue, because the sizes are estimates.
const MAX_WINDOW_BYTES: usize = 6 << 20;
/// A response that takes this much longer than two of the link's fastest shows congestion.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct BacklogWindow {
    window_bytes: usize,
    /// From this time, `window_bytes` is out of date and starts again at `REQUEST_BYTES`.
    expires_at: Duration,
    /// The mean size of the bodies that the link's download has stored last.
    pub stored_body_bytes: usize,
    /// The mean size of the bodies in the last response to a request of this window.
    pub received_body_bytes: usize,
}

impl BacklogWindow {
    /// Updates the size of the window. Only a response that `is_prefetched` grows it beyond one request.
    pub fn record_response_time(
        &mut self,
        now: Duration,
        (response_time, min_response_time): (Duration, Duration),
        is_prefetched: bool,
    ) {
        if response_time > 2 * min_response_time + MAX_QUEUE_DELAY {
            self.window_bytes /= 2;
        } else if is_prefetched {
            self.window_bytes = MAX_WINDOW_BYTES.min(2 * self.window_bytes);
            self.expires_at = now + REQUEST_TIMEOUT;
        } else if now >= self.expires_at || self.window_bytes < REQUEST_BYTES {
            self.window_bytes = REQUEST_BYTES;
        }
    }

    /// Returns the expected size of `body_count` bodies.
    pub fn estimate_bytes(&self, body_count: usize) -> usize {
        body_count * self.stored_body_bytes.max(self.received_body_bytes)
    }

    /// Returns the requests that fit the window beside `owed_bytes`, and `free_bytes`. The last may exceed both.
    pub fn plan_requests(&self, owed_bytes: usize, free_bytes: usize) -> Option<RequestPlan> {
        let body_bytes = self.estimate_bytes(1);
        let body_count = REQUEST_BYTES.checked_div(body_bytes)?.clamp(1, MAX_BODIES);
        let free_bytes = free_bytes.min(self.window_bytes.saturating_sub(owed_bytes));
        (self.window_bytes >= REQUEST_BYTES).then(|| RequestPlan {
            skipped_count: (RESPONSE_TARGET_BYTES / body_bytes + 1).min(MAX_BODIES),
            request_count: free_bytes
                .div_ceil(self.estimate_bytes(body_count).max(REQUEST_BYTES / 2)),
            body_count,
        })
    }
}

pub(super) struct RequestPlan {
    /// The leading missing bodies that the download's own request is expected to bring.
    pub skipped_count: usize,
    pub request_count: usize,
    /// Per request.
    pub body_count: usize,
}
