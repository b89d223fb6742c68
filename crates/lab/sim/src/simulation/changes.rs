//! Wall clocks and approvals, and the checks that no time or change is certified without a quorum.

use std::{sync::Arc, time::Duration};

use pawl_certificate::{Announcement, Checkpoint, Committee, Seats};

use super::Simulation;
use crate::host::MAX_CLOCK_ORIGIN;

/// The Unix time at simulated time zero. Random steps of the wall clock land on both sides of it.
/// It exceeds the trusting period.
pub(crate) const START_TIME: Duration = Duration::from_secs(1_000_000);
const MAX_TIME_LEAD: Duration = Duration::from_secs(600);
const MAX_TIME_LAG: Duration = Duration::from_secs(86_400);

impl Simulation {
    /// A handoff needs a quorum whose clocks are within a day (rule U2).
    pub(super) fn correct_wall_clocks(&mut self) {
        for node in &mut self.nodes {
            let origin = START_TIME - node.clock.origin;
            if let Some(engine) = node.get_engine() {
                engine.set_unix_time_origin(origin);
            }
        }
    }

    /// Checks `checkpoint` against its parent if `reporter` is the first node to report it final.
    pub(super) fn check_signer_policies(
        &mut self,
        reporter: usize,
        checkpoint: &Checkpoint,
        committee: &Arc<Committee>,
    ) {
        let Checkpoint { height, time_ms, .. } = *checkpoint;
        if self
            .chain
            .final_checkpoint
            .as_ref()
            .is_some_and(|(checked_height, ..)| height <= *checked_height)
        {
            return;
        }
        let parent = self.chain.final_checkpoint.replace((height, time_ms, committee.clone()));
        let Some((parent_height, parent_time_ms, previous)) = parent else { return };
        // Crashes can omit events, so `parent` may be an earlier ancestor. Each quorum check applies
        // only if the committee that decided is known.
        let (record, old) = (committee.get_record(), previous.get_record());
        let has_advanced_time =
            time_ms > parent_time_ms && parent_height + 1 >= record.first_height;
        let accepts_time = |index: usize| {
            let node = &self.nodes[index];
            node.max_time_origin + node.read_clock(self.now) + MAX_TIME_LEAD + MAX_CLOCK_ORIGIN
                >= Duration::from_millis(time_ms)
                && node.min_time_origin <= Duration::from_millis(time_ms + 1) + MAX_TIME_LAG
        };
        if time_ms < parent_time_ms
            || has_advanced_time && !self.is_supported_by_quorum(committee, accepts_time)
        {
            let description =
                format!("checkpoint {height} has time_ms {time_ms} after {parent_time_ms}");
            self.report_error("CertifiedTime", reporter, description);
        }
        if record.term <= old.term + 1
            && let Some(parameters) = record.parameters.filter(|it| Some(*it) != old.parameters)
        {
            let is_change = |change: &Announcement| {
                (change.version, change.get_effective_parameters()) == (record.version, parameters)
            };
            if !self.is_supported_by_quorum(&previous, |node| {
                self.config.list_approved_changes(node).iter().any(is_change)
            }) {
                self.report_error(
                    "Approval",
                    reporter,
                    format!("no quorum approved the change at height {height}"),
                );
            }
            self.outcome.coverage.increment(if old.version < record.version {
                "upgrades"
            } else {
                "parameter_changes"
            });
        }
    }

    /// Returns whether a quorum of `committee` is malicious or on a node for which `is_supporter` holds.
    fn is_supported_by_quorum(
        &self,
        committee: &Committee,
        is_supporter: impl Fn(usize) -> bool,
    ) -> bool {
        let nodes =
            (0..self.nodes.len()).filter(|&node| !self.nodes[node].is_honest || is_supporter(node));
        let keys = Vec::from_iter(nodes.filter_map(|node| self.get_public_key(node)));
        let members =
            committee.get_record().members.iter().filter(|it| keys.contains(&it.public_key));
        members.map(|member| member.seats).sum::<Seats>() >= committee.get_quorum()
    }
}
