//! The additions of addresses whose original height a restore may have lost.
//!
//! An address counts from the cursor. A restore moves the cursor back and loses the time of each later
//! addition, and a restored database cannot be told from one whose service was down.

use serde::{Deserialize, Serialize};

/// Additions that apply to checkpoints which were final before the address was known to be listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BackdatedAdditions {
    /// Their first row in the log.
    pub first_change_id: i64,
    /// No checkpoint with a later certified time was scanned without these addresses.
    pub last_time_ms: u64,
    /// Replaces `last_time_ms` in protocol version 1: the nodes' height at the start of the service.
    pub last_height: Option<u64>,
}

impl BackdatedAdditions {
    /// Returns whether the checkpoint may have been scanned without these addresses. `time_ms` is zero
    /// in protocol version 1.
    pub fn covers_checkpoint(&self, height: u64, time_ms: u64) -> bool {
        match time_ms {
            0 => self.last_height.is_none_or(|last_height| height <= last_height),
            _ => time_ms <= self.last_time_ms,
        }
    }
}
