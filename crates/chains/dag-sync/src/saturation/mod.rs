//! Refuses clients' transactions while this node or the network is saturated (rule S11).

mod limiter;
mod monitor;

use std::time::Duration;

pub(crate) use limiter::RateLimiter;
pub(crate) use monitor::DelayMonitor;

/// The queue delay at which the admitted rate is constant. It keeps a saturated node busy, and is
/// below the delay after which block sync asks a second peer.
const TARGET_DELAY: Duration = Duration::from_millis(250);
/// The queue delay of an unsaturated node stays below this.
const NORMAL_DELAY: Duration = Duration::from_millis(25);
/// About this many queues lie between an entry node and the last node.
const PROPAGATION_QUEUE_COUNT: u32 = 12;
const MAX_EXTRA_BATCH_DELAY: Duration = Duration::from_millis(150);

/// Returns how much longer gossip waits to fill a batch at a queue `delay`.
pub(crate) fn compute_extra_batch_delay(delay: Duration) -> Duration {
    (2 * delay.saturating_sub(NORMAL_DELAY)).min(MAX_EXTRA_BATCH_DELAY)
}

/// Returns how long a queue `delay` holds back a transaction on its way to all nodes. A block
/// without younger transactions passes those queues, because no node has to verify anything for it.
pub(crate) fn estimate_propagation_time(delay: Duration) -> Duration {
    PROPAGATION_QUEUE_COUNT * delay.saturating_sub(NORMAL_DELAY)
}
