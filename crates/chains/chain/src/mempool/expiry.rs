//! Decides whether a transaction has waited long enough to be dropped. Rule L15.

use std::{mem, time::Duration};

use super::client_queue::WaitingTransaction;

/// Pivot blocks after which a transaction that cannot take effect may be dropped: one hour.
const EXPIRY_BLOCKS: u64 = 7200;
/// Pivot heights between two searches for expired transactions.
const EXPIRY_INTERVAL: u64 = 64;
/// The least wait on this node's clock. A node that catches up passes [`EXPIRY_BLOCKS`] in seconds.
const MIN_EXPIRY_DURATION: Duration = Duration::from_secs(30 * 60);
/// The `arrival_height` of a client's transaction, which never expires.
pub(super) const CLIENT_ARRIVAL_HEIGHT: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct ExpiryClock {
    tip_height: u64,
    /// A time and the tip's height at it. Replaced once it is [`MIN_EXPIRY_DURATION`] old.
    sample: Option<(Duration, u64)>,
    /// The height of the previous sample. What arrived below it has waited [`MIN_EXPIRY_DURATION`].
    previous_sample_height: u64,
}

impl ExpiryClock {
    pub fn get_tip_height(&self) -> u64 {
        self.tip_height
    }

    /// Returns whether a search for expired transactions is due.
    pub fn set_tip_height(&mut self, now: Duration, tip_height: u64) -> bool {
        let sample = self.sample.get_or_insert((now, tip_height));
        if now >= sample.0 + MIN_EXPIRY_DURATION {
            self.previous_sample_height = mem::replace(sample, (now, tip_height)).1;
        }
        mem::replace(&mut self.tip_height, tip_height) / EXPIRY_INTERVAL
            != tip_height / EXPIRY_INTERVAL
    }

    pub fn is_expired(&self, waiting: &WaitingTransaction) -> bool {
        waiting.arrival_height < self.previous_sample_height
            && waiting.arrival_height + EXPIRY_BLOCKS < self.tip_height
    }
}
