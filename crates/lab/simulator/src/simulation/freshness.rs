//! Checks rule R5 against the time at which each checkpoint first became final on any node.

use std::time::Duration;

use pawl_api::Status;

use super::Simulation;

/// The bound in docs/rpc.md.
const MAX_STALENESS: Duration = Duration::from_secs(5);

/// For each checkpoint from height 1, the time of the first report.
#[derive(Default)]
pub(super) struct FinalityTimes(Vec<Duration>);

impl FinalityTimes {
    pub fn record_height(&mut self, now: Duration, height: u64) {
        self.0.resize(self.0.len().max(height as usize), now);
    }
}

impl Simulation {
    /// Checks a status from which the honest `node` answers clients.
    pub(super) fn check_freshness(&mut self, node: usize, status: &Status) {
        // Rule R5 relies on true attestations.
        let has_faulty_key = self.nodes.iter().any(|it| it.key.is_some() && !it.is_honest)
            || self.outcome.faults.get_count("old_guard") > 0;
        let height = status.checkpoint_height;
        let superseded_at = self.finality_times.0.get(height as usize).filter(|_| !has_faulty_key);
        let Some(&superseded_at) = superseded_at else { return };
        let clock_rate = 1.0 + self.config.nodes[node].clock_drift_ppm as f64 / 1e6;
        let staleness = (self.now - superseded_at).mul_f64(clock_rate);
        if !status.is_current() {
            self.outcome
                .coverage
                .add_count("stale_answers_withheld", (staleness > MAX_STALENESS).into());
            return;
        }
        // `staleness_ms` is rounded down.
        let reported = Duration::from_millis(status.staleness_ms.map_or(0, |value| value + 1));
        if staleness > reported.min(MAX_STALENESS) {
            let description = format!(
                "current at checkpoint {height} with a staleness of {staleness:?}; it reports \
                 {reported:?}, and the bound is {MAX_STALENESS:?}"
            );
            self.report_error("Freshness", node, description);
        }
    }
}
