//! The host of every simulated process, on any chain: machines, links, turns, jobs and faults.
//! [`SimulatedChain`] supplies the rest.

mod chain;
mod faults;
mod jobs;
mod process;
mod remote_guard;
mod sybil_peers;
mod transport;
mod turns;

use std::{ops::Range, sync::Arc, time::Duration};

pub use chain::SimulatedChain;
pub(crate) use chain::{ChainMessage, DriverEvent, Input, Message, Output};
use pawl_adversary::FakeScheme;
use pawl_certificate::{Hash, PublicKey, SignatureScheme};
pub(crate) use process::MAX_CLOCK_ORIGIN;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
pub(crate) use sybil_peers::create_false_echo;

use crate::{
    Action, Config, FrameFilter, MessageRewriter, Outcome, Signatures, input_queue::Turn,
    network::Network, node::Node, queue::Queue, shared_bls::SharedBls,
};

/// Time between the rounds of the Sybil peers, and between the calls of [`SimulatedChain::run_probe`].
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Selects the inputs and outputs that are printed to standard output.
#[derive(Clone, Debug)]
pub struct Trace {
    pub interval: Range<Duration>,
    /// All nodes if empty.
    pub nodes: Vec<usize>,
}

enum Task<C: SimulatedChain> {
    /// Work for the process of `node` in its `incarnation`.
    Deliver {
        node: usize,
        incarnation: u32,
        turn: Turn<C>,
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
    Probe,
    Guard(remote_guard::GuardTask),
    Chain(C::Task),
}

/// A running network. Equal configurations and equal calls give equal runs.
pub struct Simulator<C: SimulatedChain> {
    pub(crate) config: Config,
    pub(crate) chain_id: Hash,
    pub(crate) scheme: Arc<dyn SignatureScheme>,
    pub(crate) now: Duration,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) nodes: Vec<Node<C>>,
    pub(crate) network: Network<ChainMessage<C>>,
    pub(crate) transport: transport::Transport<ChainMessage<C>>,
    pub(crate) outcome: Outcome,
    pub(crate) trace: Option<Trace>,
    pub(crate) chain: C,
    queue: Queue<Task<C>>,
    sybil_peers: sybil_peers::SybilPeers,
    remote_guard: remote_guard::RemoteGuard,
}

impl<C: SimulatedChain> Simulator<C> {
    /// Creates stopped machines at time zero. `create_chain` returns the chain and its id.
    pub(crate) fn create_host(
        config: Config,
        create_chain: impl FnOnce(
            &Config,
            &[Node<C>],
            &Arc<dyn SignatureScheme>,
            &mut ChaCha8Rng,
        ) -> (C, Hash),
    ) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        let indexes = 0..config.nodes.len();
        let nodes = Vec::from_iter(indexes.map(|index| Node::new(&config, index, &mut rng)));
        let scheme: Arc<dyn SignatureScheme> = match config.signatures {
            Signatures::Fake => Arc::new(FakeScheme),
            Signatures::Bls => Arc::new(SharedBls::default()),
        };
        let network = Network::new(&config, ChaCha8Rng::from_rng(&mut rng));
        let (chain, chain_id) = create_chain(&config, &nodes, &scheme, &mut rng);
        Self {
            now: Duration::ZERO,
            queue: Queue::new(),
            transport: transport::Transport::new(),
            outcome: Outcome::default(),
            trace: None,
            remote_guard: Default::default(),
            sybil_peers: sybil_peers::SybilPeers::new(config.seed),
            config,
            chain_id,
            scheme,
            rng,
            nodes,
            network,
            chain,
        }
    }

    /// Schedules the first probe, after the tasks that are due now.
    pub(crate) fn start_probes(&mut self) {
        self.queue.push(self.now, Task::Probe);
    }

    pub(crate) fn schedule_task(&mut self, time: Duration, task: C::Task) {
        self.queue.push(time.max(self.now), Task::Chain(task));
    }

    pub(crate) fn schedule_host_action(&mut self, time: Duration, action: Action) {
        self.queue.push(time.max(self.now), Task::Act(Box::new(action)));
    }

    pub fn set_trace(&mut self, trace: Option<Trace>) {
        self.trace = trace;
    }

    /// Replaces the filter. `Action::Heal` removes it.
    pub fn set_frame_filter(&mut self, filter: Option<FrameFilter<ChainMessage<C>>>) {
        self.network.filter = filter;
    }

    pub fn set_message_rewriter(&mut self, rewriter: Option<MessageRewriter<ChainMessage<C>>>) {
        self.network.rewriter = rewriter;
    }

    pub fn set_heal_timeout(&mut self, heal_timeout: Duration) {
        self.config.heal_timeout = heal_timeout;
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

    fn run_task(&mut self, task: Task<C>) {
        match task {
            Task::Deliver { node, incarnation, turn } => {
                if self.nodes[node].incarnation == incarnation {
                    self.request_turn(node, turn);
                } else if let Turn::Input(Input::<C>::Completed(_)) = turn {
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
            Task::Act(action) => C::apply_action(self, *action),
            Task::Chain(task) => C::run_task(self, task),
            Task::Probe => {
                self.run_sybil_peers();
                C::run_probe(self);
                self.queue.push(self.now + PROBE_INTERVAL, Task::Probe);
            }
        }
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// Returns the counters and adversary reports so far. Its `report` is empty until the end.
    pub fn get_outcome(&self) -> &Outcome {
        &self.outcome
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

    pub(crate) fn report_error(
        &mut self,
        checker: &str,
        node: usize,
        error: impl std::fmt::Display,
    ) {
        self.outcome.errors.push(format!("{checker}: node {node} at {:.3?}: {error}", self.now));
    }

    pub(crate) fn print_trace(&self, node: usize, item: &dyn std::fmt::Debug) {
        if let Some(Trace { interval, nodes }) = &self.trace
            && interval.contains(&self.now)
            && (nodes.is_empty() || nodes.contains(&node))
        {
            println!("{:.6} node {node}: {item:?}", self.now.as_secs_f64());
        }
    }
}
