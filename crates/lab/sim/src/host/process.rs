//! The host of each node: starts and stops its process, calls it and performs its outputs.

use std::{mem, sync::Arc, time::Duration};

use pawl_agreement::VoteKind;
use pawl_engine::{EngineConfig, Resources};
use pawl_gadget::{EngineError, Event, JobRunner, Output, Protocol};
use pawl_signer::Signer;
use rand::RngExt;

use super::{SimulatedChain, Simulator};
use crate::{
    Action, DiskFault, DiskFaultKind, Medium, Trigger, cost::MeteredScheme, disk::is_injected,
    node::compute_address,
};

const BOOTSTRAP_ADDRESS_COUNT: usize = 3;
/// Bounds the reading of a monotonic clock at simulated time zero, which each start draws again.
pub(crate) const MAX_CLOCK_ORIGIN: Duration = Duration::from_secs(1000);

impl<C: SimulatedChain> Simulator<C> {
    /// Returns whether the process has opened. The caller then calls [`Self::settle_node`].
    pub(crate) fn start_process(&mut self, node: usize) -> bool {
        let machine = &mut self.nodes[node];
        machine.clock.origin =
            Duration::from_millis(self.rng.random_range(0..MAX_CLOCK_ORIGIN.as_millis() as u64));
        machine.has_power = true;
        match self.create_process(node) {
            Ok(process) => self.nodes[node].process = Some(process),
            Err(error) => {
                self.handle_fatal_error(node, &error);
                return false;
            }
        }
        if self.config.has_remote_guard(node) {
            self.add_guard_client(node);
        }
        true
    }

    fn create_process(&mut self, node: usize) -> Result<C::Process, EngineError> {
        let (machine, settings) = (&self.nodes[node], &self.config.nodes[node]);
        let mut config =
            EngineConfig::new(machine.node_id, compute_address(node), self.rng.random());
        let honest_nodes = (0..self.nodes.len()).filter(|&index| self.nodes[index].is_honest);
        config.bootstrap_addresses =
            honest_nodes.take(BOOTSTRAP_ADDRESS_COUNT).map(compute_address).collect();
        config.outbound_peer_count = settings.outbound_peer_count;
        config.max_inbound_peer_count =
            self.config.max_inbound_peer_count.unwrap_or(config.max_inbound_peer_count);
        config.max_link_count = self.config.max_link_count.unwrap_or(config.max_link_count);
        config.voter = self.config.voter.clone();
        config.retention = settings.retention;
        config.unix_time_origin = C::START_TIME - machine.clock.origin;
        config.approved_changes = self.config.list_approved_changes(node);
        let open_signer = |key| Signer::open(key, Box::new(machine.disk.clone()), self.chain_id);
        config.remote_signer =
            self.get_public_key(node).filter(|_| self.config.has_remote_guard(node));
        let local_key = machine.key.clone().filter(|_| config.remote_signer.is_none());
        let signer = local_key.map(open_signer).transpose()?;
        let store = Arc::new(machine.disk.clone());
        let scheme =
            Arc::new(MeteredScheme { scheme: self.scheme.clone(), meter: machine.meter.clone() });
        let (resources, reading) =
            (Resources { store, scheme, signer }, machine.read_clock(self.now));
        let process = C::open_process(self, node, config, &resources, reading)?;
        self.nodes[node].job_runner = Some(JobRunner::new(resources.store, resources.signer));
        Ok(process)
    }

    /// Ends the process. Its remaining outputs are lost.
    pub(crate) fn stop_process(&mut self, node: usize, is_power_loss: bool) {
        C::observe_process(self, node);
        if let Some(mut process) = self.nodes[node].process.take() {
            while let Some(output) = process.poll_output() {
                if let Output::Event(event) = output
                    && self.may_be_durable(node, &event)
                {
                    self.handle_event(node, event, self.nodes[node].cpu.busy_until);
                }
            }
        }
        self.remove_guard_client(node, is_power_loss);
        let machine = &mut self.nodes[node];
        machine.incarnation += 1;
        (machine.paused_until, machine.timer_at, machine.has_power) = (None, None, !is_power_loss);
        let mut disk = machine.disk.lock_state();
        let active_fault = disk.active_fault.take();
        if is_power_loss || active_fault.is_some_and(|it| it.kind == DiskFaultKind::PowerLoss) {
            self.outcome.coverage.add_count("unsynced_batches_lost", disk.cut_power() as u64);
        }
        drop(disk);
        let queued_requests = mem::take(&mut machine.inputs).take_submissions();
        self.close_connections_of(node);
        C::observe_stop(self, node, queued_requests);
    }

    /// Counts the triggers of disk faults in `event`, and passes it to the chain's checkers.
    fn handle_event(&mut self, node: usize, event: Event, turn_end: Duration) {
        let machine = &mut self.nodes[node];
        match &event {
            Event::Finalized { certificate, .. } => {
                machine.final_height = certificate.checkpoint.height;
                machine.disk.lock_state().count_trigger(Trigger::FinalityReport);
            }
            Event::Signed { kind, .. } => {
                let mut disk = machine.disk.lock_state();
                disk.count_trigger(Trigger::Signature);
                if *kind == VoteKind::Propose {
                    disk.count_trigger(Trigger::Proposal);
                }
            }
            _ => {}
        }
        C::observe_event(self, node, event, turn_end);
    }

    /// Returns whether an event that a crash cut off can still have an effect, through a block or
    /// a certificate on the disk.
    fn may_be_durable(&self, node: usize, event: &Event) -> bool {
        match *event {
            Event::BlockMined { .. } | Event::BlockReceived { .. } => true,
            Event::Signed { round: None, height, .. } => self.nodes[node]
                .read_guard()
                .is_some_and(|it| it.get_last_signed_height() >= height),
            _ => false,
        }
    }

    fn handle_fatal_error(&mut self, node: usize, error: &EngineError) {
        let active_fault = self.nodes[node].disk.lock_state().active_fault;
        match active_fault {
            Some(fault) if is_injected(&error.to_string()) => self.crash_node(node, fault),
            _ => self.report_error("FatalError", node, error),
        }
    }

    pub(crate) fn stop_failing_nodes(&mut self) {
        (0..self.nodes.len()).for_each(|node| self.stop_failing_node(node));
    }

    /// Stops a process that has survived a failure of its disk, as its operator would.
    pub(super) fn stop_failing_node(&mut self, node: usize) {
        let active_fault = self.nodes[node].disk.lock_state().active_fault;
        if let Some(fault) = active_fault {
            self.crash_node(node, fault);
        }
    }

    /// Stops the process if an operation of its disk has met a power loss, and returns whether so.
    pub(super) fn stop_after_power_loss(&mut self, node: usize) -> bool {
        let active_fault = self.nodes[node].disk.lock_state().active_fault;
        let power_loss = active_fault.filter(|fault| fault.kind == DiskFaultKind::PowerLoss);
        power_loss.inspect(|&fault| self.crash_node(node, fault)).is_some()
    }

    fn crash_node(&mut self, node: usize, fault: DiskFault) {
        self.print_trace(node, &fault);
        self.outcome.faults.increment(match (fault.kind, fault.trigger) {
            (_, Trigger::Signature | Trigger::Proposal) => "crash_after_signature",
            (_, Trigger::Acceptance) => "crash_after_acceptance",
            (_, Trigger::FinalityReport) => "crash_after_finality_report",
            (DiskFaultKind::PowerLoss, Trigger::GuardSave) => "crash_at_guard_save",
            (DiskFaultKind::PowerLoss, Trigger::Sync) => "crash_at_sync",
            (DiskFaultKind::PowerLoss, _) => "crash_at_write",
            (DiskFaultKind::Error, Trigger::GuardSave) => "guard_error",
            (DiskFaultKind::Error, Trigger::Write) => "disk_full",
            (DiskFaultKind::Error, _) => "disk_error",
        });
        let is_power_loss = fault.kind == DiskFaultKind::PowerLoss || self.rng.random();
        self.nodes[node].disk.lock_state().is_loss_total = fault.is_widespread;
        self.stop_process(node, is_power_loss);
        let start = Action::Start { node, disk: Medium::Intact, guard: fault.guard };
        self.schedule_host_action(self.now + fault.downtime, start);
        if fault.is_widespread {
            self.outcome.faults.increment("all_signers_crash_at_once");
            for node in 0..self.nodes.len() {
                if !self.config.is_malicious_miner(node) && self.nodes[node].process.is_some() {
                    self.nodes[node].disk.lock_state().is_loss_total = true;
                    self.schedule_host_action(self.now, Action::CutPower { node });
                    self.schedule_host_action(
                        self.now + fault.downtime,
                        Action::start_intact(node),
                    );
                }
            }
        }
    }

    /// Calls the process with its clock's reading and performs the outputs. `None` if the process is
    /// stopped, or did not survive the call.
    pub(crate) fn call_process<T>(
        &mut self,
        node: usize,
        call: impl FnOnce(&mut C::Process, Duration) -> Result<T, EngineError>,
    ) -> Option<T> {
        let machine = &mut self.nodes[node];
        let reading = machine.read_clock(self.now);
        let process = machine.process.as_mut()?;
        let result = self.remote_guard.deliver_events(node, process, reading);
        match result.and_then(|()| call(process, reading)) {
            Ok(value) => self.settle_node(node).then_some(value),
            Err(error) => {
                self.handle_fatal_error(node, &error);
                None
            }
        }
    }

    /// Performs the outputs and sets the timer. Returns whether the process is still running.
    pub(crate) fn settle_node(&mut self, node: usize) -> bool {
        if self.stop_after_power_loss(node) {
            return false;
        }
        let machine = &mut self.nodes[node];
        machine.charge_inclusion_work();
        let send_time = machine.finish_turn(self.now);
        let final_height = machine.final_height;
        C::observe_process(self, node);
        while let Some(output) =
            self.nodes[node].process.as_mut().and_then(|process| process.poll_output())
        {
            self.print_trace(node, &output);
            let Some(output) = self.intercept_sybil_output(node, output) else { continue };
            match output {
                Output::Send { connection, mut messages } => {
                    if let Some(rewriter) = &mut self.network.rewriter
                        && !self.nodes[node].is_honest
                    {
                        messages.iter_mut().for_each(rewriter);
                    }
                    self.nodes[node].meter.add_frame(&messages);
                    self.send_frame(send_time, connection, messages)
                }
                Output::Dial { address } => self.start_dial(node, address),
                Output::Disconnect { connection, reason } => {
                    self.observe_disconnect(node, connection, &reason);
                    self.close_connection(connection);
                }
                Output::Job(job) => self.schedule_job(node, job),
                Output::Event(event) => self.handle_event(node, event, send_time),
            }
        }
        C::collect_results(self, node);
        let active_fault = self.nodes[node].disk.lock_state().active_fault;
        if let Some(fault) = active_fault
            && matches!(
                fault.trigger,
                Trigger::Signature
                    | Trigger::Proposal
                    | Trigger::FinalityReport
                    | Trigger::Acceptance
            )
        {
            self.crash_node(node, DiskFault { kind: DiskFaultKind::PowerLoss, ..fault });
            return false;
        }
        self.nodes[node].finish_turn(self.now);
        self.set_timer(node);
        C::observe_turn_end(self, node, self.nodes[node].final_height > final_height);
        self.nodes[node].process.is_some()
    }
}
