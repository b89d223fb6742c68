//! Simulates pawl beside Bitcoin-family nodes: the production backend, with model nodes as its driver.
//!
//! A run uses the nodes, parameters, links, hardware and deposit rate of a [`crate::Config`]. A model node
//! uses none of its machine's CPU time.

mod activation;
mod checker;
mod delivery;
mod driver;
mod gateway;
mod hosting;
mod miners;
mod mweb;
mod payments;
mod scenario;
mod setup;
mod wallets;

use std::{collections::BTreeMap, time::Duration};

pub use crate::campaign::run_bitcoin_campaign;
use checker::Checker;
pub use delivery::Answer;
use driver::NodeProcess;
use pawl_bitcoin::{
    BitcoinBackend, BitcoinGenesis, BitcoinMessage, BlockTransaction, NodeCommand, NodeRole,
};
use pawl_bitcoin_model::{MempoolPolicy, ModelNode};
use pawl_certificate::Hash;
use pawl_finality::inclusion::InclusionSource;
use pawl_gadget::{ChainInput, Gadget};
pub use payments::{create_child, create_conflict};
pub use scenario::BitcoinScenario;
pub use setup::{BitcoinConfig, MachineConfig, MachineKind};

use crate::{Action, Medium, Outcome, Partition, Simulator};

/// The Unix time at simulated time zero.
pub const START_TIME: Duration = Duration::from_secs(1_800_000_000);

/// What a node finds on its disk when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeDisk {
    /// What it had at its last flush.
    Flushed,
    /// All its blocks, without their invalid marks.
    Reindexed,
    Empty,
}

#[derive(Clone, Debug)]
pub enum BitcoinAction {
    /// A fault of a machine or of the links. A guard stays intact. The actions on wall clocks, rates and
    /// stake are not supported.
    Host(Action),
    Kill {
        machine: usize,
        is_power_loss: bool,
    },
    Start {
        machine: usize,
        disk: Medium,
    },
    TakeBackup {
        machine: usize,
    },
    Pause {
        machine: usize,
        duration: Duration,
    },
    /// Tells the process that its monotonic clock has stood still for `duration` in all.
    ReportSuspension {
        machine: usize,
        duration: Duration,
    },
    KillNode {
        machine: usize,
        role: NodeRole,
    },
    StartNode {
        machine: usize,
        role: NodeRole,
        disk: NodeDisk,
    },
    PauseNode {
        machine: usize,
        role: NodeRole,
        duration: Duration,
    },
    SetPartition(Option<Partition>),
    SetBlockRate {
        machine: usize,
        block_rate: f64,
    },
    /// Gives every border node and every [`MachineKind::Nonenforcing`] machine a fork that starts `depth`
    /// blocks below the best honest tip, ends `lead` blocks above it, and double-spends what it displaces.
    ReleaseFork {
        depth: u64,
        lead: u64,
    },
    /// As [`Self::ReleaseFork`], but for the enforcing node of `machine` alone, and only if its process is down.
    FeedFork {
        machine: usize,
        depth: u64,
        lead: u64,
    },
    /// Lasts until the enforcing node of `machine` restarts, or the faults end.
    SetMempoolPolicy {
        machine: usize,
        policy: MempoolPolicy,
    },
    /// Has the peers of `machine` push it an invalid sibling of its tip that holds its mempool.
    PushInvalidSibling {
        machine: usize,
    },
    /// Has the first peer of `machine` send it `message`.
    SendMessage {
        machine: usize,
        message: BitcoinMessage,
    },
    /// The same for the peer with `peer_index`, in the order of their connections.
    SendPeerMessage {
        machine: usize,
        peer_index: usize,
        message: BitcoinMessage,
    },
    /// Has the voter of `machine` ask for the block `hash`, as when a proposal names it.
    RequestBlock {
        machine: usize,
        hash: Hash,
    },
    /// Has `machine` probe the block `hash`, as when a proposal in defense would require it.
    ProbeBlock {
        machine: usize,
        hash: Hash,
    },
    /// Mines a block with an extension block of `byte_count` on the node of `machine`.
    MineLargeBlock {
        machine: usize,
        byte_count: usize,
    },
    /// Locks `amount` for the key of `machine` until the simulated time `end`.
    LockStake {
        machine: usize,
        amount: u64,
        end: Duration,
    },
    /// Tells `machine` that the key of `offender` has signed two checkpoints of one height.
    ReportDoubleSigner {
        machine: usize,
        offender: usize,
    },
}

pub enum Task {
    Action(BitcoinAction),
    RunCommand { machine: usize, command: NodeCommand },
    ConnectNode { machine: usize, role: NodeRole },
    MineBlock { machine: usize, generation: u32 },
    SendDeposit,
    SendPayment,
    Announce { machine: usize, role: NodeRole },
}

/// What a machine has besides its pawl process.
struct Machine {
    config: MachineConfig,
    nodes: BTreeMap<NodeRole, NodeProcess>,
    block_rate: f64,
    /// Counts the changes of `block_rate`.
    mining_generation: u32,
}

/// A running network beside Bitcoin-family nodes.
pub type BitcoinSimulation = Simulator<BitcoinChain>;

/// The model nodes, the miners, the wallets and the checkers of a [`BitcoinSimulation`].
pub struct BitcoinChain {
    genesis: BitcoinGenesis,
    /// The simulated time for which the genesis schedules the activation.
    genesis_time: Duration,
    payments_per_second: f64,
    machines: Vec<Machine>,
    miners: miners::Miners,
    wallets: wallets::Wallets,
    payments: payments::Payments,
    mweb: mweb::MwebPayments,
    checker: Checker,
    delivery: delivery::DeliveryChecker,
}

impl BitcoinSimulation {
    pub fn get_gadget(&self, machine: usize) -> Option<&Gadget<BitcoinBackend>> {
        self.nodes[machine].process.as_ref()
    }

    /// # Panics
    /// If `machine` has no node of `role`.
    pub fn get_node(&self, machine: usize, role: NodeRole) -> &ModelNode {
        &self.chain.machines[machine].nodes[&role].model
    }

    /// # Panics
    /// If no miner has found the block `hash`.
    pub fn list_transactions(&self, hash: &Hash) -> Vec<BlockTransaction> {
        self.chain.checker.list_transactions(hash)
    }

    /// Returns the longest time from the mining of a block to its first report as final.
    pub fn get_max_final_age(&self) -> Duration {
        self.chain.checker.max_final_age
    }

    pub fn schedule_action(&mut self, time: Duration, action: BitcoinAction) {
        self.schedule_task(time, Task::Action(action));
    }

    pub fn apply_action(&mut self, action: BitcoinAction) {
        let name = match action {
            BitcoinAction::Host(action) => return self.apply_host_action(action),
            BitcoinAction::Kill { machine: node, is_power_loss: true } => {
                return self.apply_host_action(Action::CutPower { node });
            }
            BitcoinAction::Kill { machine: node, .. } => {
                return self.apply_host_action(Action::Kill { node });
            }
            BitcoinAction::Start { machine, disk } => return self.start_machine(machine, disk),
            BitcoinAction::TakeBackup { machine: node } => {
                return self.apply_host_action(Action::TakeBackup { node });
            }
            BitcoinAction::Pause { machine: node, duration } => {
                return self.apply_host_action(Action::Pause { node, duration });
            }
            BitcoinAction::SetPartition(partition) => {
                return self.apply_host_action(Action::SetPartition(partition));
            }
            BitcoinAction::ReportSuspension { machine, duration } => {
                let process = self.nodes[machine].process.iter_mut();
                process.for_each(|it| it.set_suspended_time(duration));
                "suspension"
            }
            BitcoinAction::KillNode { machine, role } => {
                self.stop_node(machine, role);
                "node_kill"
            }
            BitcoinAction::StartNode { machine, role, disk } => {
                self.start_node(machine, role, disk);
                match disk {
                    NodeDisk::Flushed => "node_start",
                    NodeDisk::Reindexed => "node_start_with_reindex",
                    NodeDisk::Empty => "node_start_from_empty_disk",
                }
            }
            BitcoinAction::PauseNode { machine, role, duration } => {
                self.pause_node(machine, role, duration);
                "node_pause"
            }
            BitcoinAction::SetBlockRate { machine, block_rate } => {
                return self.set_block_rate(machine, block_rate);
            }
            BitcoinAction::ReleaseFork { depth, lead } => {
                self.release_fork(depth, lead);
                "private_fork"
            }
            BitcoinAction::FeedFork { machine, depth, lead } => {
                self.feed_fork(machine, depth, lead);
                "fed_fork"
            }
            BitcoinAction::SetMempoolPolicy { machine, policy } => {
                self.call_node(machine, NodeRole::Enforcing, |node| node.set_policy(policy));
                "mempool_policy"
            }
            BitcoinAction::PushInvalidSibling { machine } => {
                self.push_invalid_sibling(machine);
                "invalid_sibling"
            }
            BitcoinAction::SendMessage { machine, message } => {
                self.inject_message(machine, message);
                "injected_message"
            }
            BitcoinAction::SendPeerMessage { machine, peer_index, message } => {
                self.inject_peer_message(machine, peer_index, message);
                "injected_message"
            }
            BitcoinAction::RequestBlock { machine, hash } => {
                return self
                    .call_backend(machine, ChainInput::FetchBlock { hash, connection: None });
            }
            BitcoinAction::ProbeBlock { machine, hash } => {
                self.call_process(machine, |gadget, _| {
                    gadget.get_backend_mut().request_validation(hash);
                    Ok(())
                });
                return;
            }
            BitcoinAction::MineLargeBlock { machine, byte_count } => {
                self.mine_large_block(machine, byte_count);
                "large_block"
            }
            BitcoinAction::LockStake { machine, amount, end } => {
                self.lock_stake(machine, amount, end);
                "stake_lock"
            }
            BitcoinAction::ReportDoubleSigner { machine, offender } => {
                self.report_double_signer(machine, offender);
                "double_signer"
            }
        };
        self.outcome.faults.increment(name);
    }

    /// Ends all faults and attacks, waits until every deposit is final everywhere, and checks the nodes.
    pub fn finish(mut self) -> Outcome {
        let started_at = self.now;
        self.chain.wallets.is_stopped = true;
        for machine in 0..self.chain.machines.len() {
            if self.chain.machines[machine].config.kind != MachineKind::Honest {
                self.set_block_rate(machine, 0.0);
            }
            for role in Vec::from_iter(self.chain.machines[machine].nodes.keys().copied()) {
                self.start_node(machine, role, NodeDisk::Flushed);
            }
            self.call_node(machine, NodeRole::Enforcing, |it| {
                it.set_policy(MempoolPolicy::default())
            });
        }
        self.apply_host_action(Action::Heal);
        self.network.conditions = Default::default();
        self.expect_displaced_outcomes();
        let (min_height, step) = (
            self.chain.checker.get_final_height() + 1,
            self.chain.genesis.parameters.get_block_interval(),
        );
        while self.outcome.errors.is_empty()
            && (self.find_pending_deposit().is_some() || self.find_lag(min_height).is_some())
        {
            if self.now > started_at + self.config.heal_timeout {
                let lag = self.find_lag(min_height).or_else(|| self.describe_pending_deposit());
                self.report_violation("Liveness", lag.unwrap_or_default());
            }
            self.run_for(step);
        }
        self.wait_for_outcomes(started_at);
        (self.outcome.duration, self.outcome.heal_duration) = (self.now, self.now - started_at);
        self.write_report();
        self.outcome
    }

    fn report_violation(&mut self, checker: &str, message: impl std::fmt::Display) {
        self.outcome.errors.push(format!("{checker}: at {:?}, {message}", self.now));
    }
}
