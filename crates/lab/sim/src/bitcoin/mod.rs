//! Simulates pawl beside Bitcoin-family nodes: the production backend, with model nodes as its driver.
//!
//! A run uses the nodes, parameters, links, sync latency and deposit rate of a [`Config`]. Computation
//! takes no simulated time.

mod activation;
mod checker;
mod delivery;
mod driver;
mod gateway;
mod host;
mod miners;
mod payments;
mod scenario;
mod setup;
mod wallets;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub use crate::campaign::run_bitcoin_campaign;
use checker::Checker;
pub use delivery::Answer;
use driver::NodeProcess;
use pawl_bitcoin::{
    BitcoinBackend, BitcoinGenesis, BitcoinMessage, BlockTransaction, NodeCommand, NodeEvent,
    NodeRole,
};
use pawl_bitcoin_model::{MempoolPolicy, ModelNode};
use pawl_certificate::{Hash, PublicKey};
use pawl_finality::inclusion::InclusionSource;
use pawl_gadget::{ChainInput, Gadget, Input, Job, JobRunner};
use pawl_peers::NodeId;
use pawl_signer::SecretKey;
pub use payments::{create_child, create_conflict};
use rand_chacha::ChaCha8Rng;
pub use scenario::BitcoinScenario;
pub use setup::{BitcoinConfig, MachineConfig, MachineKind};

use crate::{Medium, Outcome, Partition, disk::Disk, network::Network, queue::Queue};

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

enum Task {
    Action(BitcoinAction),
    /// Work for the pawl process of `machine` in its `incarnation`.
    Process {
        machine: usize,
        incarnation: u32,
        step: ProcessStep,
    },
    RunCommand {
        machine: usize,
        command: NodeCommand,
    },
    ConnectNode {
        machine: usize,
        role: NodeRole,
    },
    CompleteDial {
        dialer: usize,
        incarnation: u32,
        acceptor: usize,
    },
    MineBlock {
        machine: usize,
        generation: u32,
    },
    SendDeposit,
    SendPayment,
    Announce {
        machine: usize,
        role: NodeRole,
    },
}

enum ProcessStep {
    Input(Input<BitcoinMessage>),
    Event(NodeEvent),
    /// The deadline with this time has passed.
    Timer(Duration),
    /// `write_position` is the number of batches that were written before the job.
    RunJob {
        job: Job,
        write_position: u64,
    },
}

struct Process {
    gadget: Gadget<BitcoinBackend>,
    job_runner: JobRunner,
    /// The time of the one timer task that is not obsolete.
    timer_at: Option<Duration>,
    /// Consecutive timer inputs at one simulated time.
    timer_count: (Duration, u32),
    /// When the newest request to the guard completes.
    guard_idle_at: Duration,
    paused_until: Duration,
}

struct Machine {
    node_id: NodeId,
    key: Option<Arc<dyn SecretKey>>,
    disk: Disk,
    process: Option<Process>,
    incarnation: u32,
    nodes: BTreeMap<NodeRole, NodeProcess>,
    block_rate: f64,
    /// Counts the changes of `block_rate`.
    mining_generation: u32,
}

pub struct BitcoinSimulation {
    config: BitcoinConfig,
    genesis: BitcoinGenesis,
    now: Duration,
    queue: Queue<Task>,
    network: Network,
    /// The machine and the newest arrival time of each open endpoint. Endpoints `2n` and `2n + 1` are one link.
    endpoints: BTreeMap<u64, (usize, Duration)>,
    link_count: u64,
    machines: Vec<Machine>,
    miners: miners::Miners,
    wallets: wallets::Wallets,
    payments: payments::Payments,
    checker: Checker,
    delivery: delivery::DeliveryChecker,
    outcome: Outcome,
    rng: ChaCha8Rng,
}

impl BitcoinSimulation {
    pub fn get_time(&self) -> Duration {
        self.now
    }

    pub fn get_gadget(&self, machine: usize) -> Option<&Gadget<BitcoinBackend>> {
        self.machines[machine].process.as_ref().map(|process| &process.gadget)
    }

    /// # Panics
    /// If `machine` has no node of `role`.
    pub fn get_node(&self, machine: usize, role: NodeRole) -> &ModelNode {
        &self.machines[machine].nodes[&role].model
    }

    pub fn get_public_key(&self, machine: usize) -> Option<PublicKey> {
        self.machines[machine].key.as_ref().map(|key| key.get_public_key())
    }

    /// # Panics
    /// If no miner has found the block `hash`.
    pub fn list_transactions(&self, hash: &Hash) -> Vec<BlockTransaction> {
        self.checker.list_transactions(hash)
    }

    /// Returns the size of the store of `machine`.
    pub fn count_stored_bytes(&self, machine: usize) -> usize {
        self.machines[machine].disk.lock_state().count_bytes()
    }

    /// Returns the longest time from the mining of a block to its first report as final.
    pub fn get_max_final_age(&self) -> Duration {
        self.checker.max_final_age
    }

    /// Returns the faults, counts and errors so far.
    pub fn get_outcome(&self) -> &Outcome {
        &self.outcome
    }

    pub fn schedule_action(&mut self, time: Duration, action: BitcoinAction) {
        self.queue.push(time, Task::Action(action));
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.outcome.errors.is_empty()
            && let Some((time, task)) = self.queue.pop_until(end)
        {
            self.now = self.now.max(time);
            match task {
                Task::Action(action) => self.apply_action(action),
                Task::Process { machine, incarnation, step } => {
                    self.run_process_step(machine, incarnation, step)
                }
                Task::RunCommand { machine, command } => self.run_command(machine, command),
                Task::ConnectNode { machine, role } => self.connect_node(machine, role),
                Task::CompleteDial { dialer, incarnation, acceptor } => {
                    self.complete_dial(dialer, incarnation, acceptor)
                }
                Task::MineBlock { machine, generation } => self.mine_block(machine, generation),
                Task::SendDeposit => self.send_deposit(),
                Task::SendPayment => self.send_payment(),
                Task::Announce { machine, role } => self.send_announcement(machine, role),
            }
        }
        self.now = end;
    }

    pub fn apply_action(&mut self, action: BitcoinAction) {
        let name = match action {
            BitcoinAction::Kill { machine, is_power_loss } => {
                self.stop_process(machine, is_power_loss);
                if is_power_loss { "power_loss" } else { "kill" }
            }
            BitcoinAction::Start { machine, disk } => {
                self.start_process(machine, disk);
                match disk {
                    Medium::Intact => "start",
                    Medium::Backup => "start_from_old_disk",
                    Medium::Empty => "start_from_empty_disk",
                }
            }
            BitcoinAction::TakeBackup { machine } => {
                self.machines[machine].disk.lock_state().take_backup();
                return;
            }
            BitcoinAction::Pause { machine, duration } => {
                let end = self.now + duration;
                self.machines[machine]
                    .process
                    .iter_mut()
                    .for_each(|it| it.paused_until = it.paused_until.max(end));
                "pause"
            }
            BitcoinAction::ReportSuspension { machine, duration } => {
                let process = self.machines[machine].process.iter_mut();
                process.for_each(|it| it.gadget.set_suspended_time(duration));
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
            BitcoinAction::SetPartition(partition) => {
                self.network.partition = partition;
                "partition_change"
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
                return self.call_gadget(machine, |gadget| {
                    gadget.get_backend_mut().request_validation(hash);
                    Ok(())
                });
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
        self.network.partition = None;
        self.network.conditions = Default::default();
        self.wallets.is_stopped = true;
        for machine in 0..self.machines.len() {
            if self.config.machines[machine].kind != MachineKind::Honest {
                self.set_block_rate(machine, 0.0);
            }
            for role in Vec::from_iter(self.machines[machine].nodes.keys().copied()) {
                self.start_node(machine, role, NodeDisk::Flushed);
            }
            self.call_node(machine, NodeRole::Enforcing, |it| {
                it.set_policy(MempoolPolicy::default())
            });
            self.start_process(machine, Medium::Intact);
        }
        self.expect_displaced_outcomes();
        let (min_height, step) =
            (self.checker.get_final_height() + 1, self.genesis.parameters.get_block_interval());
        while self.outcome.errors.is_empty()
            && (self.find_pending_deposit().is_some() || self.find_lag(min_height).is_some())
        {
            if self.now > started_at + self.config.base.heal_timeout {
                let lag = self.find_lag(min_height).or_else(|| self.describe_pending_deposit());
                self.report_error("Liveness", lag.unwrap_or_default());
            }
            self.run_for(step);
        }
        self.wait_for_outcomes(started_at);
        (self.outcome.duration, self.outcome.heal_duration) = (self.now, self.now - started_at);
        self.write_report();
        self.outcome
    }

    fn report_error(&mut self, checker: &str, message: impl std::fmt::Display) {
        self.outcome.errors.push(format!("{checker}: at {:?}, {message}", self.now));
    }
}
