//! The model nodes' processes, and the driver between each of them and its pawl process.

use std::time::Duration;

use pawl_bitcoin::{NodeCommand, NodeEvent, NodeReport, NodeRequest, NodeRole, RawBlock};
use pawl_bitcoin_model::ModelNode;
use pawl_certificate::Hash;
use rand::RngExt;

use super::{BitcoinSimulation, NodeDisk, Task};
use crate::input_queue::Turn;

/// The range of the time that a request takes.
const MIN_REQUEST_TIME: Duration = Duration::from_micros(200);
const MAX_REQUEST_TIME: Duration = Duration::from_millis(4);
/// A node that is paused for longer loses its session.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The sleep of a node's message thread beside a silent peer.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(100);
/// The driver replaces its connection to an enforcing node this often (rule B19).
const CONNECTION_PERIOD_S: u64 = 9;
const RECONNECT_DELAY: Duration = Duration::from_millis(500);

pub(super) struct NodeProcess {
    pub model: ModelNode,
    pub is_running: bool,
    pub paused_until: Duration,
    /// Counts the starts, each of which has an empty mempool.
    pub start_count: u32,
    /// The number of sessions so far. The newest is open if `is_connected`.
    session: u64,
    is_connected: bool,
    /// The height of the newest executed pivot block when the newest `InvalidateBlock` was sent.
    executed_height_at_invalidation: Option<u64>,
    /// The time that `InvalidateBlock` takes beyond that of any request.
    invalidation_delay: Duration,
    /// The hash in the `InvalidateBlock` of this session that the node has yet to execute.
    pending_invalidation: Option<Hash>,
    /// The earliest time of the next announcement of transactions, and whether that is scheduled.
    announce_at: Duration,
    is_announcing: bool,
}

impl NodeProcess {
    pub fn new(blocks: &[RawBlock]) -> Self {
        let mut model = ModelNode::default();
        model.execute_request(NodeRequest::SubmitBlocks(blocks.to_vec()));
        model.execute_request(NodeRequest::Flush);
        let model = model.restart_after_crash();
        Self {
            model,
            is_running: true,
            paused_until: Duration::ZERO,
            start_count: 0,
            session: 0,
            is_connected: false,
            executed_height_at_invalidation: None,
            invalidation_delay: Duration::ZERO,
            pending_invalidation: None,
            announce_at: Duration::ZERO,
            is_announcing: false,
        }
    }

    pub fn end_session(&mut self) {
        self.is_connected = false;
    }

    pub fn is_responsive(&self, now: Duration) -> bool {
        self.is_running && now >= self.paused_until
    }
}

impl BitcoinSimulation {
    fn send_report(&mut self, machine: usize, role: NodeRole, report: NodeReport) {
        self.schedule_delivery(self.now, machine, Turn::Driver(NodeEvent { role, report }));
    }

    pub(super) fn connect_node(&mut self, machine: usize, role: NodeRole) {
        let has_process = self.nodes[machine].process.is_some();
        let Some(node) = self.chain.machines[machine].nodes.get_mut(&role) else { return };
        if has_process && node.is_running && self.now < node.paused_until {
            let time = node.paused_until;
            self.schedule_task(time, Task::ConnectNode { machine, role });
        } else if has_process && node.is_running && !node.is_connected {
            (node.is_connected, node.session) = (true, node.session + 1);
            node.pending_invalidation = None;
            let session = node.session;
            self.send_report(machine, role, NodeReport::Connected { session });
        }
    }

    fn disconnect_node(&mut self, machine: usize, role: NodeRole) {
        let node = self.chain.machines[machine].nodes.get_mut(&role);
        if node.is_some_and(|node| std::mem::take(&mut node.is_connected)) {
            self.send_report(machine, role, NodeReport::Disconnected);
        }
    }

    pub(super) fn stop_node(&mut self, machine: usize, role: NodeRole) {
        self.disconnect_node(machine, role);
        self.chain.machines[machine].nodes.entry(role).and_modify(|node| node.is_running = false);
    }

    /// Does nothing if the node is running.
    pub(super) fn start_node(&mut self, machine: usize, role: NodeRole, disk: NodeDisk) {
        let Some(node) =
            self.chain.machines[machine].nodes.get_mut(&role).filter(|it| !it.is_running)
        else {
            return;
        };
        node.model = match disk {
            NodeDisk::Flushed => node.model.restart_after_crash(),
            NodeDisk::Reindexed => node.model.restart_with_reindex(),
            NodeDisk::Empty => ModelNode::default(),
        };
        (node.is_running, node.paused_until) = (true, Duration::ZERO);
        node.start_count += 1;
        if role == NodeRole::Enforcing {
            self.chain.checker.record_node_start(machine);
        }
        self.schedule_task(self.now + RECONNECT_DELAY, Task::ConnectNode { machine, role });
    }

    pub(super) fn pause_node(&mut self, machine: usize, role: NodeRole, duration: Duration) {
        let end = self.now + duration;
        self.chain.machines[machine]
            .nodes
            .entry(role)
            .and_modify(|it| it.paused_until = it.paused_until.max(end));
        if duration > REQUEST_TIMEOUT {
            self.disconnect_node(machine, role);
            self.schedule_task(end, Task::ConnectNode { machine, role });
        }
    }

    fn get_executed_height(&self, machine: usize) -> Option<u64> {
        self.get_gadget(machine).map(|it| it.get_checkpoints().get_executed().pivot_height)
    }

    /// Makes each `InvalidateBlock` of the enforcing node of `machine` take `delay` longer.
    pub fn set_invalidation_delay(&mut self, machine: usize, delay: Duration) {
        let node = self.chain.machines[machine].nodes.entry(NodeRole::Enforcing);
        node.and_modify(|it| it.invalidation_delay = delay);
    }

    /// Returns the hash in the `InvalidateBlock` that the enforcing node of `machine` has yet to execute.
    pub fn get_pending_invalidation(&self, machine: usize) -> Option<Hash> {
        self.chain.machines[machine].nodes[&NodeRole::Enforcing].pending_invalidation
    }

    pub(super) fn send_command(&mut self, machine: usize, command: NodeCommand) {
        let turn_end = self.nodes[machine].cpu.busy_until.max(self.now);
        let mut time = turn_end + self.rng.random_range(MIN_REQUEST_TIME..MAX_REQUEST_TIME);
        let executed_height = self.get_executed_height(machine);
        if let NodeRequest::InvalidateBlock(hash) = command.request
            && let Some(node) = self.chain.machines[machine].nodes.get_mut(&command.role)
        {
            node.executed_height_at_invalidation = executed_height;
            node.pending_invalidation = Some(hash);
            time += node.invalidation_delay;
        }
        self.schedule_task(time, Task::RunCommand { machine, command });
    }

    pub(super) fn run_command(&mut self, machine: usize, command: NodeCommand) {
        let node = &self.chain.machines[machine].nodes[&command.role];
        if !node.is_connected || node.session != command.session {
            return;
        }
        if self.now < node.paused_until {
            return self.schedule_task(node.paused_until, Task::RunCommand { machine, command });
        }
        let NodeCommand { role, lane, request, .. } = command;
        self.outcome.messages.increment("node_requests");
        match request {
            NodeRequest::InvalidateBlock(_) => {
                // Rule B6. The node may now switch to any branch that forks above the earlier height.
                if role == NodeRole::Enforcing
                    && node.executed_height_at_invalidation != self.get_executed_height(machine)
                {
                    let message =
                        format!("machine {machine} executed a checkpoint during an invalidation");
                    self.report_violation("Enforcement", message);
                }
                let node = self.chain.machines[machine].nodes.entry(role);
                node.and_modify(|it| it.pending_invalidation = None);
                self.outcome.coverage.increment("blocks_invalidated")
            }
            NodeRequest::ReconsiderBlock(_) => {
                self.outcome.coverage.increment("blocks_reconsidered")
            }
            _ => {}
        }
        let response = self.call_node(machine, role, |model| model.execute_request(request));
        self.send_report(machine, role, NodeReport::Response { lane, response });
    }

    pub(super) fn send_announcement(&mut self, machine: usize, role: NodeRole) {
        let node =
            self.chain.machines[machine].nodes.get_mut(&role).expect("the machine has that node");
        let hashes = node.model.take_announcement();
        node.announce_at = self.now + ANNOUNCEMENT_INTERVAL;
        let [period, next_period] =
            [self.now, node.announce_at].map(|it| it.as_secs() / CONNECTION_PERIOD_S);
        if !node.is_connected || role == NodeRole::Enforcing && period != next_period {
            node.model.discard_announcements();
        }
        node.is_announcing = node.model.has_announcements();
        let NodeProcess { is_announcing, announce_at, is_connected, .. } = *node;
        if is_announcing {
            self.schedule_task(announce_at, Task::Announce { machine, role });
        }
        if is_connected && !hashes.is_empty() {
            self.send_report(machine, role, NodeReport::TransactionsAnnounced(hashes));
        }
    }

    /// Calls a node, checks what that has done to its chain, and forwards its announcements.
    pub fn call_node<T>(
        &mut self,
        machine: usize,
        role: NodeRole,
        call: impl FnOnce(&mut ModelNode) -> T,
    ) -> T {
        let node =
            self.chain.machines[machine].nodes.get_mut(&role).expect("the machine has that node");
        let value = call(&mut node.model);
        let (changes, reports, is_connected) =
            (node.model.take_tip_changes(), node.model.take_reports(), node.is_connected);
        if node.model.has_announcements() && !std::mem::replace(&mut node.is_announcing, true) {
            let time = node.announce_at;
            self.schedule_task(time, Task::Announce { machine, role });
        }
        let _inspection = self.nodes[machine].disk.start_inspection();
        self.check_tip_changes(machine, role, &changes);
        for report in reports.into_iter().filter(|_| is_connected) {
            self.send_report(machine, role, report);
        }
        value
    }
}
