//! Connects the Bitcoin backend to the host.

use std::time::Duration;

use pawl_bitcoin::{BitcoinBackend, BitcoinMessage, NodeRole, Request, Response};
use pawl_engine::{EngineConfig, Resources};
use pawl_gadget::{ChainBackend, ChainInput, EngineError, Event, Gadget, Message};

use super::{BitcoinChain, BitcoinSimulation, MachineKind, START_TIME, Task};
use crate::{Action, Medium, host::SimulatedChain};

impl SimulatedChain for BitcoinChain {
    type Process = Gadget<BitcoinBackend>;
    type Task = Task;

    const START_TIME: Duration = START_TIME;

    fn open_process(
        simulation: &mut BitcoinSimulation,
        index: usize,
        config: EngineConfig,
        resources: &Resources,
        now: Duration,
    ) -> Result<Self::Process, EngineError> {
        let machine = &simulation.chain.machines[index];
        let roles = machine.nodes.keys().copied();
        let settings = pawl_bitcoin::BitcoinConfig {
            optional_roles: roles.filter(|it| *it != NodeRole::Enforcing).collect(),
            may_probe: simulation.nodes[index].key.is_some() && !machine.config.serves_miners,
            has_miners: machine.block_rate > 0.0,
            is_activation_approved: machine.config.is_activation_approved,
            min_signal_percent: machine.config.min_signal_percent,
            ..Default::default()
        };
        let config = config.into_gadget_config(simulation.chain_id, resources);
        BitcoinBackend::open_gadget(config, &simulation.chain.genesis, settings, now)
    }

    fn run_task(simulation: &mut BitcoinSimulation, task: Task) {
        match task {
            Task::Action(action) => simulation.apply_action(action),
            Task::RunCommand { machine, command } => simulation.run_command(machine, command),
            Task::ConnectNode { machine, role } => simulation.connect_node(machine, role),
            Task::MineBlock { machine, generation } => simulation.mine_block(machine, generation),
            Task::SendDeposit => simulation.send_deposit(),
            Task::SendPayment => simulation.send_payment(),
            Task::Announce { machine, role } => simulation.send_announcement(machine, role),
        }
    }

    fn apply_action(simulation: &mut BitcoinSimulation, action: Action) {
        simulation.apply_host_action(action);
    }

    fn run_probe(simulation: &mut BitcoinSimulation) {
        simulation.stop_failing_nodes();
    }

    fn get_message_name(message: &BitcoinMessage) -> &'static str {
        match message {
            BitcoinMessage::Block { .. } | BitcoinMessage::Announce { .. } => "announce",
            BitcoinMessage::CompactBlock(_) => "compact_block",
            BitcoinMessage::Request { .. } | BitcoinMessage::GetBlockParts { .. } => "request",
            BitcoinMessage::Response { .. } => "response",
            _ => "transactions",
        }
    }

    fn create_refusal(message: &BitcoinMessage) -> Option<BitcoinMessage> {
        let BitcoinMessage::Request { id, request } = message else { return None };
        let response = match request {
            Request::Headers { .. } => Response::Headers(Vec::new()),
            Request::Blocks { .. } => Response::Blocks(Vec::new()),
        };
        Some(BitcoinMessage::Response { id: *id, response })
    }

    fn alter_frame(
        simulation: &mut BitcoinSimulation,
        _sender: usize,
        receiver: usize,
        messages: &mut Vec<Message<BitcoinMessage>>,
    ) {
        if simulation.chain.machines[receiver].config.kind == MachineKind::Nonenforcing {
            messages
                .retain(|it| !matches!(it, Message::Certificate(_) | Message::Certificates { .. }));
        }
    }

    fn deliver_requests(simulation: &mut BitcoinSimulation, machine: usize, requests: &[usize]) {
        requests.iter().for_each(|&id| simulation.deliver_submission(machine, id));
    }

    fn observe_event(
        simulation: &mut BitcoinSimulation,
        machine: usize,
        event: Event,
        _: Duration,
    ) {
        let _inspection = simulation.nodes[machine].disk.start_inspection();
        simulation.observe_event(machine, event);
    }

    fn collect_results(simulation: &mut BitcoinSimulation, machine: usize) {
        while let Some(command) =
            simulation.nodes[machine].get_gadget().and_then(Gadget::poll_command)
        {
            simulation.check_command_before_activation(machine, &command);
            simulation.send_command(machine, command);
        }
        simulation.collect_mined_block_results(machine);
        simulation.collect_submission_results(machine);
    }

    /// The clients of `_queued_requests` get no answer.
    fn observe_stop(
        simulation: &mut BitcoinSimulation,
        machine: usize,
        _queued_requests: Vec<usize>,
    ) {
        simulation.chain.machines[machine].nodes.values_mut().for_each(|it| it.end_session());
    }
}

impl BitcoinSimulation {
    pub(super) fn apply_host_action(&mut self, action: Action) {
        match action {
            Action::Start { node, disk, .. } => self.start_machine(node, disk),
            Action::Heal => self.heal_faults(|it, node| it.start_machine(node, Medium::Intact)),
            fault => {
                if let Some(name) = self.inject_fault(fault) {
                    self.outcome.faults.increment(name);
                }
            }
        }
    }

    /// Starts the pawl process of `machine`, unless it is running.
    pub(super) fn start_machine(&mut self, machine: usize, medium: Medium) {
        if self.nodes[machine].process.is_some() {
            return;
        }
        if medium != Medium::Intact {
            let is_backup = medium == Medium::Backup;
            self.outcome.faults.increment(if is_backup { "old_disk" } else { "empty_disk" });
            self.nodes[machine].disk.lock_state().replace_tables(is_backup);
            self.chain.checker.forget_reports(machine);
            self.chain.delivery.forget_machine(machine);
            self.chain.mweb.forget_machine(machine);
        }
        if self.start_process(machine) {
            for role in Vec::from_iter(self.chain.machines[machine].nodes.keys().copied()) {
                self.schedule_task(self.now, Task::ConnectNode { machine, role });
            }
            self.settle_node(machine);
        }
    }

    pub(super) fn call_backend(&mut self, machine: usize, input: ChainInput<BitcoinMessage>) {
        self.call_process(machine, |gadget, now| {
            gadget.call_backend(now, |it, context| it.handle_input(context, input))
        });
    }
}
