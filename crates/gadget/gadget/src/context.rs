//! What every component of a node reads, and where it puts its effects.

use std::{collections::VecDeque, time::Duration};

use pawl_peers::Peers;

use crate::{
    CheckpointChain, Event, Job, Message, Output, Persistence, RefusedForks, Verification,
};

/// `M` is the message type of the chain.
pub struct Context<M> {
    /// The newest clock reading.
    pub now: Duration,
    /// `now` on the clock of leases, which also runs while the machine is suspended.
    pub lease_time: Duration,
    pub(crate) unix_time: Duration,
    /// Only certificate sync and the finalizer change it.
    pub checkpoints: CheckpointChain,
    /// Whether a snapshot sync is in progress, so that certificates and blocks are of no use (rule N4).
    pub is_restoring: bool,
    pub peers: Peers<Message<M>>,
    pub persistence: Persistence,
    pub refused_forks: RefusedForks,
    /// Events and jobs. They precede the frames of the same call.
    pub(crate) outputs: VecDeque<Output<M>>,
}

impl<M> Context<M> {
    /// For display and local history (N7). It follows no step of the wall clock that no checkpoint has
    /// confirmed. No consensus rule may depend on it.
    pub fn get_unix_time(&self) -> Duration {
        self.unix_time
    }

    /// Returns the first monotonic time from `start` on at which the wall clock is `phase` modulo `period`.
    /// Nodes use it to send at the same time, which saves wakeups. No result may depend on it.
    pub(crate) fn find_next_phase(
        &self,
        start: Duration,
        period: Duration,
        phase: Duration,
    ) -> Duration {
        let wall_time = self.checkpoints.wall_time + (start - self.now);
        let elapsed_ns = wall_time.as_nanos() % period.as_nanos();
        let wait_ns = ((period + phase).as_nanos() - elapsed_ns) % period.as_nanos();
        start + Duration::from_nanos(wait_ns as u64)
    }

    pub fn emit_event(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    /// Has the host run `verification`. The caller bounds the number that it has outstanding.
    pub fn start_verification(&mut self, verification: Verification) {
        self.outputs.push_back(Output::Job(Job::Verify(verification)));
    }
}
