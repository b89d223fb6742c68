//! Draws the nodes' CPU share, and episodes of slow CPUs, disks and jobs.

use std::{ops::Range, time::Duration};

use rand::RngExt;

use super::Generator;
use crate::{Action, DiskFault, DiskFaultKind, Hardware, Medium, Trigger};

impl Generator {
    pub(super) fn add_slow_hardware(&mut self) {
        self.config.hardware.cpu_share = self.draw_item(&[f64::INFINITY, 1.0, 1.0, 0.1]);
        self.config.hardware.job_jitter = Duration::from_millis(self.draw_item(&[0, 1, 20]));
        let normal = self.config.hardware;
        for _ in 0..self.draw_item(&[0, 0, 1, 4]) {
            let (cpu_share, sync_latency) =
                (self.draw_magnitude(0.002..0.1), self.draw_duration(0.02..4.0));
            let job_jitter = self.draw_duration(0.02..3.0);
            let hardware = self.draw_item(&[
                Hardware { cpu_share, ..normal },
                Hardware { sync_latency, ..normal },
                Hardware { job_jitter, ..normal },
                Hardware { cpu_share, sync_latency, job_jitter },
            ]);
            let start = self.draw_time();
            let end = start + self.draw_duration(5.0..200.0);
            for index in 0..self.draw_item(&[1, 2, 2 * self.config.nodes.len()]) {
                let node = self.draw_fault_target();
                self.add_action(start, Action::SetHardware { node, hardware });
                self.add_action(end, Action::SetHardware { node, hardware: normal });
                if index == 0 {
                    self.add_crashes_with_outstanding_jobs(node, start..end);
                }
            }
        }
    }

    /// Cuts the power just after the slow `node` has made a promise that needs a completed sync.
    fn add_crashes_with_outstanding_jobs(&mut self, node: usize, interval: Range<Duration>) {
        for _ in 0..self.draw_item(&[0, 1, 3]) {
            let time = self.rng.random_range(interval.clone());
            let downtime = self.draw_duration(0.01..5.0);
            let triggers = [Trigger::Acceptance, Trigger::FinalityReport, Trigger::Signature];
            let fault = DiskFault {
                kind: DiskFaultKind::PowerLoss,
                trigger: self.draw_item(&triggers),
                skip_count: 0,
                downtime,
                is_widespread: self.draw_bool(0.5),
                guard: Medium::Intact,
            };
            if self.draw_bool(0.75) {
                self.add_action(time, Action::ArmDiskFault { node, fault });
            } else {
                // The status after a restart is such a promise too.
                for action in
                    [Action::Kill { node }, Action::start_intact(node), Action::CutPower { node }]
                {
                    self.add_action(time, action);
                }
                self.add_action(time + downtime, Action::start_intact(node));
            }
        }
    }
}
