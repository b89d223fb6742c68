//! Draws nodes that prune, and that start from a snapshot after they lose their disk.

use super::Generator;
use crate::{Action, DiskFault, DiskFaultKind, Medium, Trigger};

impl Generator {
    /// The seed selects the runs without a draw, and this is the last step, so the others are unchanged.
    pub(super) fn add_pruned_nodes(&mut self) {
        if self.config.seed % 4 != 1 {
            return;
        }
        if self.config.genesis_version >= 3 {
            // A short window lets nodes delete headers, and makes blocks stale, within a run.
            let reference_depth = self.draw_item(&[16, 64, 256]);
            let changes = self.config.changes.iter_mut().map(|(change, _)| &mut change.parameters);
            for parameters in changes.chain([&mut self.config.parameters]) {
                parameters.reference_depth = reference_depth;
            }
        }
        // Node 0 keeps the history that the consumers need.
        for node in 1..self.config.nodes.len() {
            if !self.config.is_honest(node) || self.draw_bool(0.4) {
                continue;
            }
            self.config.nodes[node].retention = Some(self.draw_duration(1.0..100.0));
            let (time, downtime) = (self.draw_time(), self.draw_duration(0.01..10.0));
            self.add_action(time, Action::Kill { node });
            let start = Action::Start { node, disk: Medium::Empty, guard: Medium::Intact };
            self.add_action(time + downtime, start);
            if self.draw_bool(0.5) {
                // The next writes are those of the download and the installation.
                let fault = DiskFault {
                    kind: DiskFaultKind::PowerLoss,
                    trigger: Trigger::Write,
                    skip_count: self.draw_magnitude(1.0..40.0) as u32,
                    downtime,
                    guard: Medium::Intact,
                    is_widespread: false,
                };
                self.add_action(time + downtime, Action::ArmDiskFault { node, fault });
            }
        }
    }
}
