//! Hosts the pawl processes: their inputs, timers, jobs and links.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use pawl_adversary::FakeScheme;
use pawl_bitcoin::{BitcoinBackend, BitcoinMessage};
use pawl_certificate::{BlockId, Hash};
use pawl_engine::{EngineConfig, Resources};
use pawl_gadget::{
    ChainBackend, ChainInput, Completion, EngineError, Gadget, Input, Job, JobRunner, Message,
    Output,
};
use pawl_peers::{
    ConnectionId, Hello, LinkMessage, MAX_FRAME_BYTES, NodeId, PeerStatus, WIRE_VERSION,
    decode_frame, encode_frame,
};
use pawl_signer::Signer;
use rand::RngExt;

use super::{BitcoinSimulation, MachineKind, Process, ProcessStep, START_TIME, Task};
use crate::{
    Medium,
    node::{compute_address, resolve_address},
};

const BOOTSTRAP_ADDRESS_COUNT: usize = 3;
/// More timer inputs than this at one instant are a busy loop.
const MAX_TIMER_COUNT: u32 = 100_000;
const DIAL_TIME: Duration = Duration::from_millis(200);

fn get_message_name(message: &Message<BitcoinMessage>) -> &'static str {
    match message {
        Message::Chain(BitcoinMessage::Block { .. } | BitcoinMessage::Announce { .. }) => {
            "announce"
        }
        Message::Chain(BitcoinMessage::Request { .. }) | Message::GetCertificates { .. } => {
            "request"
        }
        Message::Chain(BitcoinMessage::Response { .. }) | Message::Certificates { .. } => {
            "response"
        }
        Message::Chain(_) => "transactions",
        Message::Certificate(_) => "certificate",
        Message::Voter(_) => "voter",
        Message::Link(LinkMessage::Status(_)) => "status",
        Message::Snapshot(_) | Message::History(_) => "snapshot",
        Message::Heartbeat(_) => "heartbeat",
        Message::LeaseProof(_) => "lease_proof",
        Message::Link(_) => "link_management",
    }
}

impl BitcoinSimulation {
    /// Does nothing if the process is running.
    pub(super) fn start_process(&mut self, index: usize, medium: Medium) {
        if self.machines[index].process.is_some() {
            return;
        }
        if medium != Medium::Intact {
            self.machines[index].disk.lock_state().replace_tables(medium == Medium::Backup);
            self.checker.forget_reports(index);
            self.delivery.forget_machine(index);
        }
        match self.create_process(index) {
            Ok(process) => self.machines[index].process = Some(process),
            Err(error) => {
                return self.report_error("FatalError", format!("machine {index}: {error}"));
            }
        }
        for role in Vec::from_iter(self.machines[index].nodes.keys().copied()) {
            self.queue.push(self.now, Task::ConnectNode { machine: index, role });
        }
        self.perform_outputs(index);
    }

    fn create_process(&mut self, index: usize) -> Result<Process, EngineError> {
        let (machine, chain_id) = (&self.machines[index], self.genesis.compute_chain_id());
        let mut config =
            EngineConfig::new(machine.node_id, compute_address(index), self.rng.random());
        config.bootstrap_addresses =
            (0..self.machines.len()).take(BOOTSTRAP_ADDRESS_COUNT).map(compute_address).collect();
        config.outbound_peer_count = self.config.base.nodes[index].outbound_peer_count;
        config.max_inbound_peer_count =
            self.config.base.max_inbound_peer_count.unwrap_or(config.max_inbound_peer_count);
        (config.voter, config.unix_time_origin) = (self.config.base.voter.clone(), START_TIME);
        let open_signer = |key| Signer::open(key, Box::new(machine.disk.clone()), chain_id);
        let signer = machine.key.clone().map(open_signer).transpose()?;
        let resources = Resources {
            store: Arc::new(machine.disk.clone()),
            scheme: Arc::new(FakeScheme),
            signer,
        };
        let settings = pawl_bitcoin::BitcoinConfig {
            optional_roles: machine
                .nodes
                .keys()
                .copied()
                .filter(|it| *it != pawl_bitcoin::NodeRole::Enforcing)
                .collect(),
            may_probe: machine.key.is_some() && !self.config.machines[index].serves_miners,
            has_miners: machine.block_rate > 0.0,
            is_activation_approved: self.config.machines[index].is_activation_approved,
            min_signal_percent: self.config.machines[index].min_signal_percent,
            ..Default::default()
        };
        let config = config.into_gadget_config(chain_id, &resources);
        Ok(Process {
            gadget: BitcoinBackend::open_gadget(config, &self.genesis, settings, self.now)?,
            job_runner: JobRunner::new(resources.store, resources.signer),
            timer_at: None,
            timer_count: Default::default(),
            guard_idle_at: Duration::ZERO,
            paused_until: Duration::ZERO,
        })
    }

    pub(super) fn stop_process(&mut self, index: usize, is_power_loss: bool) {
        let machine = &mut self.machines[index];
        (machine.process, machine.incarnation) = (None, machine.incarnation + 1);
        machine.nodes.values_mut().for_each(|node| node.end_session());
        if is_power_loss {
            self.outcome
                .coverage
                .add_count("unsynced_batches_lost", machine.disk.lock_state().cut_power() as u64);
        }
        for connection in self.list_connections(index) {
            self.close_connection(connection);
        }
    }

    /// Returns the open connections of `machine` to other machines.
    pub fn list_connections(&self, machine: usize) -> Vec<ConnectionId> {
        let endpoints = self.endpoints.iter().filter(|(_, (owner, _))| *owner == machine);
        endpoints.map(|(id, _)| ConnectionId(*id)).collect()
    }

    pub(super) fn schedule_step(&mut self, time: Duration, machine: usize, step: ProcessStep) {
        let incarnation = self.machines[machine].incarnation;
        self.queue.push(time, Task::Process { machine, incarnation, step });
    }

    pub(super) fn run_process_step(&mut self, index: usize, incarnation: u32, step: ProcessStep) {
        let (machine, now) = (&mut self.machines[index], self.now);
        let Some(process) = machine.process.as_mut().filter(|_| machine.incarnation == incarnation)
        else {
            return;
        };
        if now < process.paused_until {
            let time = process.paused_until;
            return self.schedule_step(time, index, step);
        }
        let input = match step {
            ProcessStep::Event(event) => {
                return self.call_gadget(index, |gadget| gadget.handle_event(now, event));
            }
            ProcessStep::Input(input) => input,
            ProcessStep::Timer(time) if process.timer_at.take_if(|it| *it == time).is_none() => {
                return;
            }
            ProcessStep::Timer(_) => {
                let (time, count) = process.timer_count;
                process.timer_count = (now, if time == now { count + 1 } else { 0 });
                if count > MAX_TIMER_COUNT {
                    return self.report_error(
                        "BusyLoop",
                        format!("machine {index} has a deadline in the past"),
                    );
                }
                Input::Timer
            }
            ProcessStep::RunJob { job: Job::Persist, write_position } => Input::Completed(
                Completion::Persisted(machine.disk.lock_state().sync_to(write_position)),
            ),
            ProcessStep::RunJob { job, .. } => Input::Completed(process.job_runner.run_job(job)),
        };
        self.call_gadget(index, |gadget| gadget.handle_input(now, input));
    }

    /// Calls a running process, and performs its outputs.
    pub(super) fn call_gadget(
        &mut self,
        index: usize,
        call: impl FnOnce(&mut Gadget<BitcoinBackend>) -> Result<(), EngineError>,
    ) {
        match self.machines[index].process.as_mut().map(|process| call(&mut process.gadget)) {
            Some(Ok(())) => self.perform_outputs(index),
            Some(Err(error)) => {
                self.report_error("FatalError", format!("machine {index}: {error}"))
            }
            None => {}
        }
    }

    pub(super) fn call_backend(&mut self, index: usize, input: ChainInput<BitcoinMessage>) {
        let now = self.now;
        self.call_gadget(index, |gadget| {
            gadget.call_backend(now, |it, context| it.handle_input(context, input))
        });
    }

    fn get_process(&mut self, index: usize) -> &mut Process {
        self.machines[index].process.as_mut().expect("the process is running")
    }

    fn perform_outputs(&mut self, index: usize) {
        while let Some(output) = self.get_process(index).gadget.poll_output() {
            match output {
                Output::Send { connection, messages } => {
                    self.send_frame(index, connection, messages)
                }
                Output::Dial { address } => self.start_dial(index, address),
                Output::Disconnect { connection, .. } => self.close_connection(connection),
                Output::Job(job) => self.schedule_job(index, job),
                Output::Event(event) => self.observe_event(index, event),
            }
        }
        while let Some(command) = self.get_process(index).gadget.poll_command() {
            self.check_command_before_activation(index, &command);
            self.send_command(index, command);
        }
        self.collect_mined_block_results(index);
        self.collect_submission_results(index);
        let (now, process) = (self.now, self.get_process(index));
        let deadline = process.gadget.get_deadline().max(now);
        if process.timer_at.is_none_or(|time| deadline < time) {
            process.timer_at = Some(deadline);
            self.schedule_step(deadline, index, ProcessStep::Timer(deadline));
        }
    }

    fn schedule_job(&mut self, index: usize, job: Job) {
        let hardware = self.config.base.hardware;
        let start = self.now + self.rng.random_range(Duration::ZERO..=hardware.job_jitter);
        let guard_idle_at = &mut self.get_process(index).guard_idle_at;
        let time = match job {
            Job::Verify(_) => start,
            Job::Persist => start + hardware.sync_latency,
            Job::Sign(_) => {
                *guard_idle_at = start.max(*guard_idle_at) + hardware.sync_latency;
                *guard_idle_at
            }
        };
        let write_position = self.machines[index].disk.lock_state().write_position;
        self.schedule_step(time, index, ProcessStep::RunJob { job, write_position });
    }

    fn start_dial(&mut self, dialer: usize, address: SocketAddr) {
        let acceptor = resolve_address(address).expect("every address is a machine's");
        let incarnation = self.machines[dialer].incarnation;
        self.queue.push(self.now + DIAL_TIME, Task::CompleteDial { dialer, incarnation, acceptor });
    }

    pub(super) fn complete_dial(&mut self, dialer: usize, incarnation: u32, acceptor: usize) {
        if self.machines[dialer].incarnation != incarnation {
            return;
        }
        let is_running =
            self.machines[acceptor].process.as_ref().is_some_and(|it| it.paused_until <= self.now);
        if !is_running
            || self.network.is_blocked(dialer, acceptor)
            || self.network.is_blocked(acceptor, dialer)
        {
            let input = Input::DialFailed { address: compute_address(acceptor) };
            return self.schedule_step(self.now, dialer, ProcessStep::Input(input));
        }
        self.link_count += 1;
        for (offset, (machine, remote)) in (0..).zip([(dialer, acceptor), (acceptor, dialer)]) {
            let connection = ConnectionId(2 * self.link_count + offset);
            self.endpoints.insert(connection.0, (machine, self.now));
            let (node_id, address) = (self.machines[remote].node_id, compute_address(remote));
            let input = Input::Connected { connection, node_id, address, is_outbound: offset == 0 };
            self.schedule_step(self.now, machine, ProcessStep::Input(input));
        }
    }

    /// Opens a link to `machine` from an unstaked peer with a random address, which sends only its `Hello`.
    pub fn open_sybil_link(&mut self, machine: usize) {
        self.link_count += 1;
        let (connection, node_id) = (ConnectionId(2 * self.link_count), NodeId(self.rng.random()));
        let address = SocketAddr::from(([10, 255, self.rng.random(), self.rng.random()], 0));
        let hello = Hello {
            wire_version: WIRE_VERSION,
            chain_id: self.genesis.compute_chain_id(),
            // Only the addresses of machines can be dialed.
            advertised_address: compute_address(machine),
            dialed_address: None,
            is_relay: false,
            address_record: None,
            approved_changes: Vec::new(),
            instance_id: self.rng.random(),
            status: PeerStatus {
                checkpoint_height: 0,
                checkpoint_hash: Hash::ZERO,
                tip: BlockId { height: 0, hash: Hash::ZERO },
                address_digest: 0,
            },
        };
        let messages = vec![LinkMessage::Hello(Box::new(hello)).into()];
        for input in [
            Input::Connected { connection, node_id, address, is_outbound: false },
            Input::Received { connection, messages },
        ] {
            self.schedule_step(self.now, machine, ProcessStep::Input(input));
        }
    }

    fn close_connection(&mut self, connection: ConnectionId) {
        self.endpoints.remove(&connection.0);
        let remote = ConnectionId(connection.0 ^ 1);
        if let Some((machine, arrival_time)) = self.endpoints.remove(&remote.0) {
            let input = Input::Disconnected { connection: remote };
            self.schedule_step(arrival_time.max(self.now), machine, ProcessStep::Input(input));
        }
    }

    fn send_frame(
        &mut self,
        sender: usize,
        connection: ConnectionId,
        mut messages: Vec<Message<BitcoinMessage>>,
    ) {
        let remote = ConnectionId(connection.0 ^ 1);
        let Some(&(receiver, mut arrival_time)) = self.endpoints.get(&remote.0) else { return };
        self.outcome.messages.increment("frames");
        messages
            .iter()
            .for_each(|message| self.outcome.messages.increment(get_message_name(message)));
        if self.config.base.encodes_frames {
            let bytes = encode_frame(&messages);
            self.outcome.messages.add_count("frame_bytes", bytes.len() as u64);
            match decode_frame(&bytes) {
                Ok(decoded) if bytes.len() <= MAX_FRAME_BYTES => messages = decoded,
                result => {
                    return self.report_error(
                        "InvalidFrame",
                        format!("{} bytes: {:?}", bytes.len(), result.err()),
                    );
                }
            }
        }
        if self.config.machines[receiver].kind == MachineKind::Nonenforcing {
            messages
                .retain(|it| !matches!(it, Message::Certificate(_) | Message::Certificates { .. }));
        }
        if self.network.is_blocked(sender, receiver) {
            return;
        }
        for _ in 0..self.network.draw_copy_count() {
            let time = self.now + self.network.draw_delay(sender, receiver);
            arrival_time =
                if self.network.conditions.reorders { time } else { time.max(arrival_time) };
            let input = Input::Received { connection: remote, messages: messages.clone() };
            self.schedule_step(arrival_time, receiver, ProcessStep::Input(input));
        }
        self.endpoints.insert(remote.0, (receiver, arrival_time));
    }
}
