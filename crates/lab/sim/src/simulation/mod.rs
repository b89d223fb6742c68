//! The event loop. Each submodule adds one concern to [`Simulation`].

mod budget;
pub(crate) mod changes;
mod clients;
mod consumers;
mod corruption;
mod faults;
mod freshness;
mod healing;
mod jobs;
mod observation;
mod process;
mod pruning_checks;
mod remote_guard;
mod setup;
mod stake_checks;
mod sybil_peers;
mod transport;
mod turns;

use std::{io::Write, ops::Range, sync::Arc, time::Duration};

use pawl_certificate::{Hash, PublicKey, SignatureScheme};
use pawl_chain::Genesis;
use pawl_engine::{Engine, Input};
use rand_chacha::ChaCha8Rng;

use crate::{
    Action, Config, FrameFilter, MessageRewriter, Outcome, input_queue::Turn, network::Network,
    node::Node, queue::Queue, recorder::Recorder,
};

/// Time between the observer's status queries, and the consumers' checks of their nodes.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Selects the inputs and outputs that are printed to standard output.
#[derive(Clone, Debug)]
pub struct Trace {
    pub interval: Range<Duration>,
    /// All nodes if empty.
    pub nodes: Vec<usize>,
}

enum Task {
    Deliver {
        node: usize,
        incarnation: u32,
        input: Input,
    },
    Timer {
        node: usize,
    },
    /// The node may be idle, and has a queued input.
    Turn {
        node: usize,
    },
    RunJob(Box<jobs::ScheduledJob>),
    Resume {
        node: usize,
    },
    /// The handshake of a dial ends.
    Connect {
        dialer: usize,
        incarnation: u32,
        acceptor: usize,
    },
    Act(Box<Action>),
    /// `generation` counts changes of the deposit rate.
    CreateDeposit {
        generation: u32,
    },
    Submit {
        request: usize,
    },
    Probe,
    Guard(remote_guard::GuardTask),
}

/// A running network. Equal configurations and equal calls give equal runs.
pub struct Simulation {
    config: Config,
    genesis: Genesis,
    chain_id: Hash,
    scheme: Arc<dyn SignatureScheme>,
    now: Duration,
    queue: Queue<Task>,
    rng: ChaCha8Rng,
    nodes: Vec<Node>,
    network: Network,
    transport: transport::Transport,
    clients: clients::Clients,
    consumers: Vec<consumers::Consumer>,
    budget: budget::Budget,
    recorder: Recorder,
    outcome: Outcome,
    trace: Option<Trace>,
    /// The greatest height that any node has finalized.
    final_height: u64,
    freshness: freshness::FreshnessChecker,
    sybil_peers: sybil_peers::SybilPeers,
    remote_guard: remote_guard::RemoteGuard,
    /// The greatest height that any node has executed, which may not be durable yet.
    executed_height: u64,
    /// The height, `time_ms` and committee of the newest checkpoint in a `Finalized` event.
    /// `final_height` can be greater, since a node's status also raises it.
    final_checkpoint: Option<(u64, u64, Arc<pawl_certificate::Committee>)>,
    stake_checker: stake_checks::StakeChecker,
    pruning_checker: pruning_checks::PruningChecker,
}

impl Simulation {
    /// Writes the history to `output`. Call it before the simulation runs.
    pub fn set_history_output(&mut self, output: Box<dyn Write>) {
        self.recorder.set_output(output);
    }

    pub fn set_trace(&mut self, trace: Option<Trace>) {
        self.trace = trace;
    }

    /// Replaces the filter. `Action::Heal` removes it.
    pub fn set_frame_filter(&mut self, filter: Option<FrameFilter>) {
        self.network.filter = filter;
    }

    pub fn set_message_rewriter(&mut self, rewriter: Option<MessageRewriter>) {
        self.network.rewriter = rewriter;
    }

    pub fn set_heal_timeout(&mut self, heal_timeout: Duration) {
        self.config.heal_timeout = heal_timeout;
    }

    pub fn schedule_action(&mut self, time: Duration, action: Action) {
        self.queue.push(time.max(self.now), Task::Act(Box::new(action)));
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(self.now + duration);
    }

    /// Runs to the simulated time `end`. After an error, only the time advances.
    pub fn run_until(&mut self, end: Duration) {
        while self.outcome.errors.is_empty()
            && let Some((time, task)) = self.queue.pop_until(end)
        {
            self.now = time;
            self.run_task(task);
        }
        self.now = self.now.max(end);
    }

    /// Runs until `is_done` holds, which is tested every 100 ms. Returns false after `timeout`.
    pub fn wait_until(
        &mut self,
        timeout: Duration,
        mut is_done: impl FnMut(&mut Self) -> bool,
    ) -> bool {
        let deadline = self.now + timeout;
        while !is_done(self) {
            if self.now >= deadline || !self.outcome.errors.is_empty() {
                return false;
            }
            self.run_for(Duration::from_millis(100));
        }
        true
    }

    fn run_task(&mut self, task: Task) {
        match task {
            Task::Deliver { node, incarnation, input } => {
                if self.nodes[node].incarnation == incarnation {
                    self.request_turn(node, Turn::Input(input));
                } else if let Input::Completed(_) = input {
                    self.outcome.faults.increment("crash_before_job_completion");
                }
            }
            Task::Timer { node } => self.fire_timer(node),
            Task::Turn { node } => self.run_queued_turn(node),
            Task::RunJob(job) => self.run_job(*job),
            Task::Resume { node } => self.resume_node(node),
            Task::Connect { dialer, incarnation, acceptor } => {
                self.complete_dial(dialer, incarnation, acceptor)
            }
            Task::Guard(task) => self.run_guard_task(task),
            Task::Act(action) => self.apply_action(*action),
            Task::CreateDeposit { generation } => self.continue_traffic(generation),
            Task::Submit { request } => self.submit_request(request),
            Task::Probe => {
                self.run_sybil_peers();
                self.sample_freshness();
                self.probe_nodes();
                self.check_consumers();
                self.queue.push(self.now + PROBE_INTERVAL, Task::Probe);
            }
        }
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// Returns the greatest height that any node has finalized.
    pub fn get_final_height(&self) -> u64 {
        self.final_height
    }

    /// Returns the counters and adversary reports so far. Its `report` is empty until the end.
    pub fn get_outcome(&self) -> &Outcome {
        &self.outcome
    }

    /// `None` while the node is stopped.
    pub fn get_engine(&mut self, node: usize) -> Option<&Engine> {
        self.nodes[node].get_engine().map(|engine| &*engine)
    }

    pub fn get_public_key(&self, node: usize) -> Option<PublicKey> {
        self.nodes[node].key.as_ref().map(|key| key.get_public_key())
    }

    /// Returns the bytes of the keys and values in the node's store.
    pub fn count_disk_bytes(&self, node: usize) -> usize {
        self.nodes[node].disk.lock_state().count_bytes()
    }

    /// Returns the reads, scanned entries and writes of the node's store so far.
    pub fn count_disk_operations(&self, node: usize) -> u64 {
        self.nodes[node].disk.lock_state().operation_count
    }

    /// Returns the CPU time that the node has used so far.
    pub fn get_cpu_time(&self, node: usize) -> Duration {
        self.nodes[node].cpu.total_time
    }

    fn report_error(&mut self, checker: &str, node: usize, error: impl std::fmt::Display) {
        self.outcome.errors.push(format!("{checker}: node {node} at {:.3?}: {error}", self.now));
    }

    fn print_trace(&self, node: usize, item: &dyn std::fmt::Debug) {
        if let Some(Trace { interval, nodes }) = &self.trace
            && interval.contains(&self.now)
            && (nodes.is_empty() || nodes.contains(&node))
        {
            println!("{:.6} node {node}: {item:?}", self.now.as_secs_f64());
        }
    }
}
