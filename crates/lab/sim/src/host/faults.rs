//! Injects the faults of machines and links.

use std::time::Duration;

use super::{SimulatedChain, Simulator, Task};
use crate::{Action, Conditions};

impl<C: SimulatedChain> Simulator<C> {
    /// Returns the name under which `action` counts as a fault, if it does.
    ///
    /// # Panics
    /// If `action` depends on the chain.
    pub(crate) fn inject_fault(&mut self, action: Action) -> Option<&'static str> {
        match action {
            Action::Kill { node } | Action::CutPower { node } => {
                self.nodes[node].process.as_ref()?;
                let is_power_loss = matches!(action, Action::CutPower { .. });
                self.stop_process(node, is_power_loss);
                return Some(if is_power_loss { "power_loss" } else { "kill" });
            }
            Action::TakeBackup { node } => self.nodes[node].disk.lock_state().take_backup(),
            Action::ArmDiskFault { node, fault } => {
                let mut disk = self.nodes[node].disk.lock_state();
                disk.armed_fault = Some(fault).filter(|_| disk.active_fault.is_none());
            }
            Action::Pause { node, duration } if self.nodes[node].is_responsive() => {
                self.nodes[node].paused_until = Some(self.now + duration);
                self.queue.push(self.now + duration, Task::Resume { node });
                return Some("pause");
            }
            Action::Pause { .. } => {}
            Action::PauseGuard { node, duration } => {
                self.pause_remote_guard(node, duration);
                return Some("guard_pause");
            }
            Action::SetGuardLinkCut { node, is_cut } => {
                self.set_guard_link_cut(node, is_cut);
                return is_cut.then_some("guard_link_cut");
            }
            Action::SetGuardLinkLag { node, lag } => {
                self.remote_guard.reply_lags.insert(node, lag);
                return (!lag.is_zero()).then_some("guard_link_lag");
            }
            Action::SetHardware { node, hardware } => {
                self.nodes[node].hardware = hardware;
                let (normal, faults) = (self.config.get_hardware(node), &mut self.outcome.faults);
                faults.add_count("slow_cpu", (hardware.cpu_share < normal.cpu_share).into());
                faults.add_count("slow_jobs", (hardware.job_jitter > normal.job_jitter).into());
                faults.add_count("slow_disk", (hardware.sync_latency > normal.sync_latency).into());
            }
            Action::SetPartition(partition) => {
                let is_one_way = partition.as_ref().map(|partition| partition.is_one_way);
                self.set_partition(partition);
                return Some(if is_one_way? { "one_way_partition" } else { "partition" });
            }
            Action::SetConditions(conditions) => self.set_conditions(conditions),
            Action::SetNodeLag { node, lag } => {
                self.network.node_lags[node] = lag;
                return (!lag.is_zero()).then_some("node_lag");
            }
            Action::ResetConnections { probability } => {
                self.reset_connections(probability);
                return Some("connection_resets");
            }
            action => panic!("this chain does not support {action:?}"),
        }
        None
    }

    /// Gives the stopped `node` the guard of its backup, which must be current: it counts as no fault.
    pub fn restore_backup_guard(&mut self, node: usize) {
        let mut disk = self.nodes[node].disk.lock_state();
        disk.guard = disk.backup_guard.clone();
    }

    fn set_conditions(&mut self, conditions: Conditions) {
        let faults = [
            ("loss", conditions.loss_probability > 0.0),
            ("duplication", conditions.duplication_probability > 0.0),
            ("reordering", conditions.reorders),
            ("vote_loss", conditions.vote_loss.is_some()),
            ("seconds_of_jitter", conditions.jitter >= Duration::from_secs(1)),
        ];
        for (name, _) in faults.into_iter().filter(|(_, is_present)| *is_present) {
            self.outcome.faults.increment(name);
        }
        self.network.conditions = conditions;
    }

    /// Ends all faults, and calls `start_node` for each node.
    pub(crate) fn heal_faults(&mut self, start_node: impl Fn(&mut Self, usize)) {
        self.network.conditions = self.config.conditions.clone();
        self.network.node_lags.fill(Duration::ZERO);
        self.network.filter = None;
        self.remote_guard.end_faults();
        self.set_partition(None);
        for node in 0..self.nodes.len() {
            self.nodes[node].disk.lock_state().armed_fault = None;
            self.stop_failing_node(node);
            self.nodes[node].hardware = self.config.get_hardware(node);
            self.nodes[node].paused_until = None;
            self.schedule_turn(node);
            start_node(self, node);
        }
    }
}
