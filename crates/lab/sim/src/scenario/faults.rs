//! Draws the schedule of faults. Each seed enables a random subset of the kinds, so that one kind
//! does not always mask another.

use std::time::Duration;

use rand::RngExt;

use super::Generator;
use crate::{
    Action, Conditions, DiskFault, DiskFaultKind, Medium, Partition, Role, Trigger, VoteLoss,
    VoteStep, simulation::changes::START_TIME,
};

/// Each adds one episode of faults that starts at the given time.
pub(super) const EPISODES: &[fn(&mut Generator, Duration)] = &[
    Generator::add_bad_links,
    Generator::add_node_lag,
    Generator::add_partitions,
    Generator::add_connection_resets,
    Generator::add_pause,
    Generator::add_wall_clock_step,
    Generator::add_restart,
    Generator::add_replaced_media,
    Generator::add_disk_faults,
    Generator::add_outage,
    Generator::add_vote_loss,
    Generator::add_outage_at_step,
    Generator::add_corruption,
];

/// The episodes that a run beside Bitcoin-family nodes adds to its own restarts, pauses and lost disks.
pub(super) const HOST_EPISODES: &[fn(&mut Generator, Duration)] = &[
    Generator::add_bad_links,
    Generator::add_node_lag,
    Generator::add_partitions,
    Generator::add_connection_resets,
    Generator::add_disk_faults,
    Generator::add_vote_loss,
    Generator::add_outage_at_step,
];

/// The episodes that a run with standbys adds to the faults of its remote guards.
pub(super) const STANDBY_EPISODES: &[fn(&mut Generator, Duration)] = &[
    Generator::add_bad_links,
    Generator::add_partitions,
    Generator::add_connection_resets,
    Generator::add_pause,
    Generator::add_restart,
];

impl Generator {
    pub(super) fn add_faults(&mut self, episodes: &[fn(&mut Generator, Duration)]) {
        let enabled_probability = self.draw_item(&[0.2, 0.5, 0.5, 1.0]);
        for add_episode in episodes {
            if self.draw_bool(enabled_probability) {
                for _ in 0..self.draw_magnitude(1.0..8.0) as u32 {
                    let start = self.draw_time();
                    add_episode(self, start);
                }
            }
        }
    }

    /// Draws a node other than a malicious miner, whose attack a restart would discard.
    pub(super) fn draw_fault_target(&mut self) -> usize {
        let node = self.draw_node();
        if matches!(self.config.nodes[node].role, Role::MaliciousMiner(_)) { 0 } else { node }
    }

    fn add_bad_links(&mut self, start: Duration) {
        let conditions = Conditions {
            loss_probability: self.draw_item(&[0.0, 0.02, 0.1, 0.3, 0.5]),
            duplication_probability: self.draw_item(&[0.0, 0.05, 0.3]),
            jitter: self.draw_duration(0.01..6.0),
            reorders: self.draw_bool(0.6),
            ..Conditions::default()
        };
        self.add_conditions(start, conditions);
    }

    fn add_vote_loss(&mut self, start: Duration) {
        let steps = [
            VoteStep::Propose,
            VoteStep::Prepare,
            VoteStep::Commit,
            VoteStep::Timeout,
            VoteStep::Sign,
        ];
        let probabilities =
            steps.map(|step| (step, self.draw_item(&[0.0, 0.0, 0.0, 0.3, 0.7]))).to_vec();
        let vote_loss =
            Some(VoteLoss { probabilities, round_limit: self.draw_item(&[1, 2, 4, 16]) });
        self.add_conditions(start, Conditions { vote_loss, ..self.config.conditions.clone() });
    }

    fn add_corruption(&mut self, start: Duration) {
        let corruption_probability = self.draw_item(&[0.01, 0.1, 0.5]);
        self.add_conditions(
            start,
            Conditions { corruption_probability, ..self.config.conditions.clone() },
        );
    }

    fn add_conditions(&mut self, start: Duration, conditions: Conditions) {
        self.add_action(start, Action::SetConditions(conditions));
        let end = start + self.draw_duration(2.0..120.0);
        self.add_action(end, Action::SetConditions(self.config.conditions.clone()));
    }

    fn add_node_lag(&mut self, start: Duration) {
        let (node, lag) = (self.draw_node(), self.draw_duration(0.1..8.0));
        self.add_action(start, Action::SetNodeLag { node, lag });
        let end = start + self.draw_duration(2.0..120.0);
        self.add_action(end, Action::SetNodeLag { node, lag: Duration::ZERO });
    }

    /// Adds one long partition, or many short ones in a row. Twins are usually on different sides.
    fn add_partitions(&mut self, mut time: Duration) {
        let (count, seconds) = self.draw_item(&[(1, 1.0..90.0), (5, 0.5..10.0), (40, 0.05..2.0)]);
        for _ in 0..count {
            let side_count = self.draw_item(&[2, 2, 2, 3]);
            let mut sides: Vec<u8> = Vec::new();
            for node in &self.config.nodes {
                sides.push(match node.role {
                    Role::Twin { original } if self.rng.random_bool(0.9) => {
                        (sides[original] + 1) % side_count
                    }
                    _ => self.rng.random_range(0..side_count),
                });
            }
            let partition = Partition {
                sides,
                is_one_way: self.draw_bool(0.3),
                holds_frames: self.draw_bool(0.4),
            };
            self.add_action(time, Action::SetPartition(Some(partition)));
            time += self.draw_duration(seconds.clone());
        }
        self.add_action(time, Action::SetPartition(None));
    }

    fn add_connection_resets(&mut self, start: Duration) {
        let probability = self.draw_item(&[0.1, 0.5, 1.0]);
        self.add_action(start, Action::ResetConnections { probability });
    }

    fn add_pause(&mut self, start: Duration) {
        let (node, duration) = (self.draw_fault_target(), self.draw_duration(0.1..60.0));
        self.add_action(start, Action::Pause { node, duration });
    }

    fn add_wall_clock_step(&mut self, start: Duration) {
        let (node, origin) = (self.draw_node(), self.draw_duration(1.0..4e9));
        // Otherwise nearly every step would exceed the trusting period.
        let origin = match origin.as_millis() % 3 {
            0 if origin < START_TIME => START_TIME - origin,
            1 if origin < START_TIME => START_TIME + origin,
            _ => origin,
        };
        self.add_action(start, Action::SetWallClock { node, origin });
    }

    fn add_stop(&mut self, time: Duration, node: usize) {
        let action = self.draw_item(&[Action::Kill { node }, Action::CutPower { node }]);
        self.add_action(time, action);
    }

    fn add_restart(&mut self, start: Duration) {
        let (node, downtime) = (self.draw_fault_target(), self.draw_duration(0.01..90.0));
        self.add_stop(start, node);
        self.add_action(start + downtime, Action::start_intact(node));
    }

    fn add_replaced_media(&mut self, start: Duration) {
        let (node, downtime) = (self.draw_fault_target(), self.draw_duration(0.01..30.0));
        let backup_time = start.saturating_sub(self.draw_duration(0.1..300.0));
        self.add_action(backup_time, Action::TakeBackup { node });
        self.add_stop(start, node);
        let media = [Medium::Intact, Medium::Backup, Medium::Empty];
        let (disk, guard) = (self.draw_item(&media), self.draw_item(&media));
        self.add_action(start + downtime, Action::Start { node, disk, guard });
    }

    /// Adds a series of crashes of one node, each at a random operation.
    fn add_disk_faults(&mut self, mut time: Duration) {
        let node = self.draw_fault_target();
        for _ in 0..self.draw_item(&[1, 3, 10]) {
            use {DiskFaultKind::*, Trigger::*};
            let (kind, trigger) = self.draw_item(&[
                (PowerLoss, Write),
                (PowerLoss, Write),
                (PowerLoss, Sync),
                (PowerLoss, GuardSave),
                (PowerLoss, Signature),
                (PowerLoss, Signature),
                (PowerLoss, FinalityReport),
                (Error, Read),
                (Error, Write),
                (Error, Sync),
                (Error, GuardSave),
            ]);
            let skip_count = self.draw_magnitude(1.0..20.0) as u32 - 1;
            let fault = DiskFault {
                kind,
                trigger,
                skip_count,
                downtime: self.draw_duration(0.01..5.0),
                is_widespread: false,
                guard: Medium::Intact,
            };
            self.add_action(time, Action::ArmDiskFault { node, fault });
            time += self.draw_duration(0.5..15.0);
        }
    }

    /// Cuts the power in the middle of agreement, which random times rarely hit. If all signers
    /// lose it, none remembers the votes of one that also loses its guard.
    fn add_outage_at_step(&mut self, start: Duration) {
        let fault = DiskFault {
            kind: DiskFaultKind::PowerLoss,
            trigger: self.draw_item(&[
                Trigger::Signature,
                Trigger::Signature,
                Trigger::GuardSave,
                Trigger::FinalityReport,
            ]),
            skip_count: self.rng.random_range(0..8),
            downtime: self.draw_duration(0.01..5.0),
            is_widespread: self.draw_bool(0.8),
            guard: self.draw_item(&[
                Medium::Intact,
                Medium::Intact,
                Medium::Empty,
                Medium::Empty,
                Medium::Backup,
            ]),
        };
        let node = self.draw_fault_target();
        self.add_action(start, Action::ArmDiskFault { node, fault });
    }

    /// Deletes the guard of a proposer whose proposal no member has received. Only that signer's
    /// refusal to vote then prevents a second proposal in the round.
    pub(super) fn add_proposer_guard_losses(&mut self) {
        for _ in 0..self.draw_item(&[0, 0, 0, 4]) {
            let fault = DiskFault {
                kind: DiskFaultKind::PowerLoss,
                trigger: Trigger::Proposal,
                skip_count: 0,
                downtime: self.draw_duration(0.01..5.0),
                is_widespread: true,
                guard: Medium::Empty,
            };
            let (time, node) = (self.draw_time(), self.draw_fault_target());
            self.add_action(time, Action::ArmDiskFault { node, fault });
        }
    }

    /// Stops all nodes, or half of them, at one instant.
    fn add_outage(&mut self, start: Duration) {
        let (probability, downtime) = (self.draw_item(&[0.5, 1.0]), self.draw_duration(0.01..60.0));
        for node in 0..self.config.nodes.len() {
            if !matches!(self.config.nodes[node].role, Role::MaliciousMiner(_))
                && self.draw_bool(probability)
            {
                self.add_stop(start, node);
                let end = start + downtime + self.draw_duration(0.001..3.0);
                self.add_action(end, Action::start_intact(node));
            }
        }
    }
}
