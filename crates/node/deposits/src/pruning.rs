//! Delays the removal of addresses until the database has the checkpoints that were final at its request.

use std::collections::HashSet;

use pawl_certificate::Address;

pub(crate) struct PendingPruning {
    pub addresses: HashSet<Address>,
    /// The greatest height that a node reported at the request, or `--until-height` if that is less.
    pub last_height: u64,
    /// The Unix time of the request. It bounds the delay that a false `last_height` causes.
    pub time_ms: u64,
}

impl PendingPruning {
    /// Returns whether it applies after the checkpoint with `height` and the certified `time_ms`.
    pub fn is_due(&self, height: u64, time_ms: u64) -> bool {
        height >= self.last_height || time_ms > self.time_ms
    }
}
