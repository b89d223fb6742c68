//! Applies actions.

use std::time::Duration;

use pawl_adversary::Participant;
use pawl_history::Event;

use super::{Simulation, Task};
use crate::{Action, Conditions, Medium, Role};

impl Simulation {
    pub fn apply_action(&mut self, action: Action) {
        let description = format!("{action:?}");
        if self.trace.is_some() {
            println!("{:.6} {description}", self.now.as_secs_f64());
        }
        self.recorder.record_event(self.now, Event::Fault { description, nodes: Vec::new() });
        if let Some(name) = self.perform_action(action) {
            self.outcome.faults.increment(name);
        }
    }

    /// Returns the name under which the action counts as a fault, if it does.
    fn perform_action(&mut self, action: Action) -> Option<&'static str> {
        match action {
            Action::Kill { node } | Action::CutPower { node } => {
                self.nodes[node].process.as_ref()?;
                let is_power_loss = matches!(action, Action::CutPower { .. });
                self.stop_process(node, is_power_loss);
                return Some(if is_power_loss { "power_loss" } else { "kill" });
            }
            Action::Start { node, disk, guard } => self.start_node(node, disk, guard),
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
            Action::SetHardware { node, hardware } => {
                self.nodes[node].hardware = hardware;
                let (normal, faults) = (self.config.get_hardware(node), &mut self.outcome.faults);
                faults.add_count("slow_cpu", (hardware.cpu_share < normal.cpu_share).into());
                faults.add_count("slow_jobs", (hardware.job_jitter > normal.job_jitter).into());
                faults.add_count("slow_disk", (hardware.sync_latency > normal.sync_latency).into());
            }
            Action::SetWallClock { node, origin } => {
                self.nodes[node].get_engine()?.set_unix_time_origin(origin);
                self.nodes[node].max_time_origin = origin.max(self.nodes[node].max_time_origin);
                self.nodes[node].min_time_origin = origin.min(self.nodes[node].min_time_origin);
                return Some("wall_clock_step");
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
            Action::SetBlockRate { node, block_rate } => {
                self.config.nodes[node].block_rate = block_rate;
                let hash_rate = block_rate * self.config.parameters.difficulty as f64;
                self.call_process(node, |process, reading| {
                    process.get_engine().set_hash_rate(reading, hash_rate);
                    Ok(())
                });
            }
            Action::SetDepositRate { deposits_per_second } => {
                self.set_deposit_rate(deposits_per_second)
            }
            Action::LockStake { node, stake, private_miner } => {
                let request = self.create_lock_request(node, stake);
                let Some(miner) = private_miner else {
                    self.submit_request(request);
                    return Some("stake_lock");
                };
                if let Participant::Miner(miner) = self.nodes[miner].process.as_mut()? {
                    miner.add_private_transactions(vec![self.clients.get_transaction(request)]);
                    return Some("stake_lock_on_fork");
                }
            }
            Action::UnlockStake { node } => {
                let request = self.create_unlock_request(node);
                self.submit_request(request);
                return Some("stake_unlock");
            }
            Action::Heal => self.heal_faults(),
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

    pub(super) fn start_node(&mut self, node: usize, disk: Medium, guard: Medium) {
        let is_twin = matches!(self.config.nodes[node].role, Role::Twin { .. });
        let is_retired = is_twin && !self.budget.may_misbehave(self.config.get_key_owner(node));
        if self.nodes[node].process.is_some() || is_retired {
            return;
        }
        if disk != Medium::Intact && self.secure_other_copy(node) {
            self.outcome.faults.increment(if disk == Medium::Backup {
                "old_disk"
            } else {
                "empty_disk"
            });
            self.nodes[node].disk.lock_state().replace_tables(disk == Medium::Backup);
            self.nodes[node].final_height = 0;
            self.recorder.record_event(self.now, Event::DiskReplaced { node: node as u32 });
            self.resubmit_requests_of(node);
        }
        if guard != Medium::Intact {
            self.lose_guard(node, guard == Medium::Backup);
        }
        self.start_process(node);
    }

    fn heal_faults(&mut self) {
        self.network.conditions = self.config.conditions.clone();
        self.network.node_lags.fill(Duration::ZERO);
        self.network.filter = None;
        self.set_partition(None);
        for node in 0..self.nodes.len() {
            self.nodes[node].disk.lock_state().armed_fault = None;
            self.stop_failing_node(node);
            self.nodes[node].hardware = self.config.get_hardware(node);
            self.nodes[node].paused_until = None;
            self.schedule_turn(node);
            self.start_node(node, Medium::Intact, Medium::Intact);
        }
    }
}
