//! What the host needs of a work chain: its processes, its clients and its checkers.

use std::time::Duration;

use pawl_engine::{EngineConfig, Resources};
use pawl_gadget::{ChainBackend, EngineError, Event, Protocol};

use super::Simulator;
use crate::Action;

pub(crate) type ChainMessage<C> = pawl_gadget::ChainMessage<<C as SimulatedChain>::Process>;
pub(crate) type Message<C> = pawl_gadget::Message<ChainMessage<C>>;
pub(crate) type Input<C> = pawl_gadget::Input<ChainMessage<C>>;
pub(crate) type Output<C> = pawl_gadget::Output<ChainMessage<C>>;
pub(crate) type DriverEvent<C> =
    <<<C as SimulatedChain>::Process as Protocol>::Backend as ChainBackend>::DriverEvent;

/// The part of a simulation that depends on the work chain. The host calls these functions.
pub trait SimulatedChain: Sized {
    type Process: Protocol;
    /// What the chain puts into the event queue.
    type Task;

    /// The Unix time at simulated time zero.
    const START_TIME: Duration;

    /// Opens a process. `config` has the settings that every chain has, and `now` is the node's clock.
    fn open_process(
        simulator: &mut Simulator<Self>,
        node: usize,
        config: EngineConfig,
        resources: &Resources,
        now: Duration,
    ) -> Result<Self::Process, EngineError>;

    fn run_task(simulator: &mut Simulator<Self>, task: Self::Task);

    /// Applies the actions that depend on the chain, and passes the others to `Simulator::inject_fault`.
    fn apply_action(simulator: &mut Simulator<Self>, action: Action);

    /// Runs once a second. It calls `Simulator::stop_failing_nodes`.
    fn run_probe(simulator: &mut Simulator<Self>);

    /// Returns the name under which `Outcome::messages` counts `message`.
    fn get_message_name(message: &ChainMessage<Self>) -> &'static str;

    /// If `message` is a request, returns the answer of a peer that lacks the data.
    fn create_refusal(message: &ChainMessage<Self>) -> Option<ChainMessage<Self>>;

    /// Changes a frame as its sender or receiver would, before the faults of the link.
    fn alter_frame(
        simulator: &mut Simulator<Self>,
        sender: usize,
        receiver: usize,
        messages: &mut Vec<Message<Self>>,
    );

    /// Passes the clients' `requests` to the process, in one turn.
    fn deliver_requests(simulator: &mut Simulator<Self>, node: usize, requests: &[usize]);

    /// Precedes the delivery of `input`, and charges the chain's own work on it.
    fn observe_input(_simulator: &mut Simulator<Self>, _node: usize, _input: &Input<Self>) {}

    /// Precedes the outputs of each call, and the end of the process.
    fn observe_process(_simulator: &mut Simulator<Self>, _node: usize) {}

    /// `turn_end` is when the turn that emitted `event` ends, and its frames leave.
    fn observe_event(
        simulator: &mut Simulator<Self>,
        node: usize,
        event: Event,
        turn_end: Duration,
    );

    /// Follows the outputs of each call. Takes what the process has for its driver and its clients.
    fn collect_results(simulator: &mut Simulator<Self>, node: usize);

    /// Follows each call that the process survives.
    fn observe_turn_end(_simulator: &mut Simulator<Self>, _node: usize, _has_finalized: bool) {}

    /// Follows the end of a process, which never received the clients' `queued_requests`.
    fn observe_stop(simulator: &mut Simulator<Self>, node: usize, queued_requests: Vec<usize>);
}
