//! Delays the removal of addresses until the database has the checkpoints that were final at its request.

use std::collections::HashSet;

use pawl_certificate::Address;

/// How far the local clock may be behind the certified time.
const MAX_CLOCK_LAG_MS: u64 = 600_000;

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
        height >= self.last_height || time_ms > self.time_ms + MAX_CLOCK_LAG_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clock_lag_does_not_make_a_pruning_due() {
        let pruning = PendingPruning { addresses: HashSet::new(), last_height: 9, time_ms: 0 };
        assert!(!pruning.is_due(8, 60_000) && pruning.is_due(9, 60_000));
    }
}
