//! One signer's part in agreement.
//!
//! [`Voter`] owns the state and routes messages by height. The rules of one height are methods of
//! `Step`, in `receive`, `collect`, `propose`, `cast` and `pacemaker`.

mod cast;
mod collect;
mod future;
mod instance;
mod interface;
mod latency;
mod message;
mod pacemaker;
mod participation;
mod peers;
mod ping;
mod propose;
mod receive;
mod schedule;
mod shares;
mod startup;
mod step;
#[cfg(test)]
mod tests;
mod validate;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use future::FutureMessages;
use instance::{Instance, Term};
pub use interface::{Environment, VoteKind, VoterConfig, VoterOutput, VoterState, VoterStatus};
use latency::LatencyEstimate;
pub use message::{Answer, Proposal, SignVote, VoterMessage};
use pawl_certificate::{PublicKey, SignatureScheme};
use pawl_signer::Signer;
pub use pawl_signer::{Evidence, Phase, Quorum, Statement, Vote};
use pawl_store::StoreResult;
use peers::Peers;
pub use schedule::ProposerSchedule;
use startup::Startup;
use step::Step;

/// All that a voter loses in a crash.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    startup: Startup,
    peers: Peers,
    future: FutureMessages,
    latency: LatencyEstimate,
    /// `None` until the first call with an environment.
    current: Option<(Term, Instance)>,
    deadline: Option<Duration>,
}

/// Runs on every node with a signing key, seated or not.
///
/// After each call of `handle_message` or `advance` the caller drains [`Self::poll_output`].
pub struct Voter {
    config: VoterConfig,
    signer: Signer,
    scheme: Arc<dyn SignatureScheme>,
    state: State,
    outputs: VecDeque<VoterOutput>,
}

impl Voter {
    pub fn new(
        config: VoterConfig,
        signer: Signer,
        scheme: Arc<dyn SignatureScheme>,
        now: Duration,
    ) -> Self {
        let state = State {
            startup: Startup::new(now),
            peers: Peers::default(),
            future: FutureMessages::default(),
            latency: LatencyEstimate::default(),
            current: None,
            deadline: Some(now + step::TIMER_RESOLUTION),
        };
        Self { config, signer, scheme, state, outputs: VecDeque::new() }
    }

    /// Moves the start of rule G6 to `now`, for a voter that has not run yet.
    pub fn set_start_time(&mut self, now: Duration) {
        self.state.startup = Startup::new(now);
    }

    /// Handles a message from a link that is authenticated as `sender`, who need not be a member.
    pub fn handle_message(
        &mut self,
        environment: &mut Environment<'_>,
        sender: PublicKey,
        message: VoterMessage,
    ) -> StoreResult<()> {
        // Another process with this key is not a second voter.
        let is_foreign = sender != self.signer.get_public_key();
        self.run_step(environment, is_foreign.then_some((sender, message)))
    }

    /// Acts on time and on changes to the environment. Called at the deadline, and after every
    /// new block, certificate or change of reachability.
    pub fn advance(&mut self, environment: &mut Environment<'_>) -> StoreResult<()> {
        self.run_step(environment, None)
    }

    /// Records whether the node has an authenticated link to `member`. Initially it has none.
    pub fn set_reachable(&mut self, member: PublicKey, is_reachable: bool) {
        if member != self.signer.get_public_key() {
            self.state.peers.set_reachable(member, is_reachable);
        }
    }

    /// Returns when to call [`Self::advance`] next: always later than the last call's `now`.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.state.deadline
    }

    pub fn poll_output(&mut self) -> Option<VoterOutput> {
        self.outputs.pop_front()
    }

    pub fn get_status(&self) -> VoterStatus {
        let instance = self.state.current.as_ref().map(|(_, instance)| instance);
        let height = instance.map_or(1, |instance| instance.height);
        let state = self.state.startup.get_state(&self.signer, height);
        VoterStatus {
            state,
            reason: self.state.startup.explain_state(state, &self.signer),
            round: instance.map_or(0, |instance| instance.round),
            last_signed_height: self
                .signer
                .get_record()
                .map_or(0, |record| record.get_last_signed_height()),
        }
    }

    pub fn get_signer(&self) -> &Signer {
        &self.signer
    }

    fn run_step(
        &mut self,
        environment: &mut Environment<'_>,
        input: Option<(PublicKey, VoterMessage)>,
    ) -> StoreResult<()> {
        let mut inbox = self.enter_height(environment)?;
        inbox.extend(input);
        let (term, instance) = self.state.current.as_mut().expect("enter_height sets current");
        let mut step = Step {
            now: environment.now,
            chain: &mut *environment.chain,
            context: environment.context,
            committee: &environment.context.committee,
            certificates: environment.certificates,
            signer: &mut self.signer,
            scheme: &*self.scheme,
            startup: &mut self.state.startup,
            peers: &mut self.state.peers,
            future: &mut self.state.future,
            latency: &mut self.state.latency,
            term,
            instance,
            inbox,
            outputs: &mut self.outputs,
            deadline: None,
        };
        self.state.deadline = step.run_to_completion()?;
        Ok(())
    }

    /// Moves to the child of `context.parent`, if that is new, and returns the messages kept for it.
    fn enter_height(
        &mut self,
        environment: &Environment<'_>,
    ) -> StoreResult<VecDeque<(PublicKey, VoterMessage)>> {
        let (state, context) = (&mut self.state, environment.context);
        let height = context.parent.height + 1;
        if state.current.as_ref().is_some_and(|(_, instance)| instance.height == height) {
            return Ok(VecDeque::new());
        }
        let parent_certificate = environment.certificates.get_certificate(height - 1)?;
        let mut instance = Instance::new(height, parent_certificate, environment.now);
        let (previous_term, previous_instance) = state.current.take().unzip();
        if let Some(previous) = previous_instance.filter(|previous| previous.height + 1 == height) {
            if let Some(sent_at) = previous.vote_sent_at.filter(|_| previous.own_sign.is_some()) {
                state.latency.add_sample(environment.now.saturating_sub(sent_at));
            }
            instance.failed_round_time =
                environment.chain.limit_failed_time(previous.failed_round_time)?;
            instance.inherit_timing(previous, self.config.checkpoint_interval);
        }
        let term = previous_term
            .filter(|term| term.committee_hash == context.committee.get_hash())
            .unwrap_or_else(|| {
                state.peers.enter_term(&context.committee);
                Term::new(&context.committee, &self.signer.get_public_key())
            });
        if let Some(record) = self.signer.get_record().filter(|record| record.height == height) {
            instance.restore_votes(record, &*self.scheme, context);
        }
        state.current = Some((term, instance));
        Ok(state.future.take_messages(height, &context.committee))
    }
}
