//! Draws the nodes' CPU share, and episodes of slow CPUs, disks and jobs.

use std::time::Duration;

use super::Generator;
use crate::{Action, Hardware};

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
            for _ in 0..self.draw_item(&[1, 2, 2 * self.config.nodes.len()]) {
                let node = self.draw_fault_target();
                self.add_action(start, Action::SetHardware { node, hardware });
                self.add_action(end, Action::SetHardware { node, hardware: normal });
            }
        }
    }
}
