//! Applies actions.

use pawl_adversary::Participant;
use pawl_engine::Protocol;
use pawl_history::Event;

use super::Simulation;
use crate::{Action, Medium, Role};

impl Simulation {
    pub fn apply_action(&mut self, action: Action) {
        let description = format!("{action:?}");
        if self.trace.is_some() {
            println!("{:.6} {description}", self.now.as_secs_f64());
        }
        self.chain.recorder.record_event(self.now, Event::Fault { description, nodes: Vec::new() });
        if let Some(name) = self.perform_action(action) {
            self.outcome.faults.increment(name);
        }
    }

    /// Returns the name under which the action counts as a fault, if it does.
    fn perform_action(&mut self, action: Action) -> Option<&'static str> {
        match action {
            Action::Start { node, disk, guard } => self.start_node(node, disk, guard),
            Action::RestartGuard { node, guard } => {
                self.restart_remote_guard(node);
                if guard != Medium::Intact {
                    self.lose_guard(self.config.get_key_owner(node), guard == Medium::Backup);
                }
                return Some("guard_restart");
            }
            Action::SetWallClock { node, origin } => {
                self.nodes[node].get_engine()?.set_unix_time_origin(origin);
                self.nodes[node].max_time_origin = origin.max(self.nodes[node].max_time_origin);
                self.nodes[node].min_time_origin = origin.min(self.nodes[node].min_time_origin);
                return Some("wall_clock_step");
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
                    miner.add_private_transactions(vec![
                        self.chain.clients.get_transaction(request),
                    ]);
                    return Some("stake_lock_on_fork");
                }
            }
            Action::UnlockStake { node } => {
                let request = self.create_unlock_request(node);
                self.submit_request(request);
                return Some("stake_unlock");
            }
            Action::Heal => {
                self.heal_faults(|it, node| it.start_node(node, Medium::Intact, Medium::Intact))
            }
            fault => return self.inject_fault(fault),
        }
        None
    }

    pub(super) fn start_node(&mut self, node: usize, disk: Medium, guard: Medium) {
        let is_twin = matches!(self.config.nodes[node].role, Role::Twin { .. });
        let is_retired =
            is_twin && !self.chain.budget.may_misbehave(self.config.get_key_owner(node));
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
            self.chain.recorder.record_event(self.now, Event::DiskReplaced { node: node as u32 });
            self.resubmit_requests_of(node);
        }
        if guard != Medium::Intact {
            self.lose_guard(node, guard == Medium::Backup);
        }
        if self.start_process(node) {
            self.reset_pruning_check(node);
            self.settle_node(node);
            self.query_status(node);
            self.record_quorum_change();
        }
    }
}
