//! Routes inputs to the components, by height and by request.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use pawl_certificate::{PublicKey, Signature, SignatureScheme};
use pawl_finality::{
    inclusion::{InclusionMonitor, SignerCondition},
    signer_policy::SignerPolicy,
};
use pawl_signer::{GuardError, GuardRecord, GuardState, SignResponse};
use pawl_store::{StoreError, StoreResult};
use tracing::{debug, warn};

use crate::{
    Environment, Misbehavior, RequestId, VerifyResponse, VoteKind, VoterCompletion, VoterConfig,
    VoterMessage, VoterOutput, VoterState, VoterStatus, VoterTiming,
    attestation::AttestationCollector,
    future::FutureMessages,
    hints::{HINT_INTERVAL, Hint, HintLimiter},
    instance::Instance,
    outbox::{Observation, Outbox},
    participation::ParticipationTracker,
    ping::Pinger,
    requests::Purpose,
    startup::Startup,
    verification::Verified,
    view::{Term, ViewSource},
    vote_log::VoteLog,
};

/// The least distance of a deadline from the current time.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// Exceeds each message of an honest signer. A checkpoint's `stake_updates` decode without a bound.
const MAX_MESSAGE_BYTES: usize = 8 << 10;

type Inbox = VecDeque<(PublicKey, VoterMessage)>;

/// Runs on every node with a signing key, seated or not.
///
/// After each call with an [`Environment`], the host drains [`Self::poll_output`]. It may complete a
/// request after any delay, or not at all, but it must run `Sign` requests and deliver their
/// completions in order.
pub struct Voter {
    config: VoterConfig,
    pub(crate) source: ViewSource,
    pub(crate) startup: Startup,
    pub(crate) vote_log: VoteLog,
    hints: HintLimiter,
    pub(crate) future: FutureMessages,
    pinger: Pinger,
    inclusion: InclusionMonitor,
    attestations: AttestationCollector,
    participation: ParticipationTracker,
    /// Has height 0 until the first call with an environment.
    pub(crate) instance: Instance,
    pub(crate) outbox: Outbox,
    deadline: Option<Duration>,
    /// Why the guard has found a request invalid, until it signs again.
    guard_error: Option<GuardError>,
}

impl Voter {
    pub fn new(
        config: VoterConfig,
        guard: GuardState,
        scheme: Arc<dyn SignatureScheme>,
        now: Duration,
    ) -> Self {
        Self {
            config,
            source: ViewSource::new(scheme),
            startup: Startup::new(guard, now),
            vote_log: VoteLog::default(),
            hints: HintLimiter::default(),
            future: FutureMessages::default(),
            pinger: Pinger::default(),
            inclusion: InclusionMonitor::default(),
            attestations: AttestationCollector::default(),
            participation: ParticipationTracker::default(),
            instance: Instance::new(0, now),
            outbox: Outbox::default(),
            deadline: Some(now + TIMER_RESOLUTION),
            guard_error: None,
        }
    }

    /// Returns the wall clock and the approved changes, which the host sets.
    pub fn get_policy(&self) -> &SignerPolicy {
        &self.source.policy
    }

    pub fn get_policy_mut(&mut self) -> &mut SignerPolicy {
        &mut self.source.policy
    }

    /// Moves the start of rule G6 to `now`, unless the voter has run.
    pub fn set_start_time(&mut self, now: Duration) {
        if self.instance.height == 0 {
            self.startup.restart_at(now);
        }
    }

    /// Handles a message from a link that is authenticated as `sender`, who need not be a member.
    pub fn handle_message(
        &mut self,
        environment: &mut Environment<'_>,
        sender: PublicKey,
        message: VoterMessage,
    ) -> StoreResult<()> {
        let mut inbox = self.enter_height(environment)?;
        // Another process with this key is not a second voter.
        if sender != self.get_public_key()
            && borsh::object_length(&message).is_ok_and(|length| length <= MAX_MESSAGE_BYTES)
        {
            inbox.push_back((sender, message));
        }
        self.apply_rules(environment, inbox)
    }

    /// Handles the result of request `id`. Panics if `completion` is for another kind of request.
    pub fn handle_completion(
        &mut self,
        environment: &mut Environment<'_>,
        id: RequestId,
        completion: VoterCompletion,
    ) -> StoreResult<()> {
        if let VoterCompletion::Signed(response) = &completion {
            self.update_guard(environment.now, response.state.clone());
        }
        let inbox = self.enter_height(environment)?;
        match (self.outbox.requests.complete_request(id), completion) {
            (purpose, VoterCompletion::Signed(SignResponse { result, .. })) => {
                match (purpose, result) {
                    (Some(purpose), Ok(Some(signature))) => {
                        self.guard_error = None;
                        self.route_signature(environment, purpose, signature);
                    }
                    // The guard's state is the whole result of these.
                    (None | Some(Purpose::MarkStale | Purpose::Recover), _) => {}
                    // The request's guard lease has ended. A later one may have begun already.
                    (Some(_), Err(GuardError::Standby)) => {}
                    (Some(purpose), Ok(None)) => panic!("{purpose:?} yielded no signature"),
                    (Some(purpose), Err(error)) => {
                        debug!(?purpose, %error, "the guard refused a request");
                        self.outbox.requests.add_refusal(environment.now, purpose);
                        if matches!(error, GuardError::WrongQuorum | GuardError::WrongParent)
                            && self.guard_error.replace(error.clone()).is_none()
                        {
                            warn!(%error, "the guard refuses this node's votes");
                        }
                    }
                }
            }
            (None, _) => {}
            (Some(purpose), VoterCompletion::Verified(response)) => {
                self.route_verification(environment, purpose, response)?;
            }
            (Some(Purpose::Instance { height, request }), VoterCompletion::Persisted) => {
                if height == self.instance.height {
                    self.instance.complete_persistence(request);
                }
            }
            (Some(purpose), VoterCompletion::Persisted) => panic!("{purpose:?} persists nothing"),
        }
        self.apply_rules(environment, inbox)
    }

    /// Takes the newest state of the guard. The host then calls [`Self::advance`].
    ///
    /// A standby that gets the lease starts as if from disk, because another node may have voted, and
    /// because it may have missed blocks. Rules G11 and T4.
    pub fn update_guard(&mut self, now: Duration, state: GuardState) {
        let was_standby = self.startup.is_standby();
        self.startup.update_guard(state, &mut self.outbox);
        if was_standby && !self.startup.is_standby() {
            self.startup.restart_at(now);
            self.attestations = AttestationCollector::default();
            self.outbox.requests.clear_refusals();
            if self.startup.get_record().is_some_and(|record| self.instance.lacks_quorum(record)) {
                self.outbox.requests.clear_requests();
                self.instance = Instance::new(0, now);
            }
        }
    }

    /// Acts on time and on changes to the environment. Called at the deadline, and after every
    /// new block, certificate or change of reachability.
    pub fn advance(&mut self, environment: &mut Environment<'_>) -> StoreResult<()> {
        let inbox = self.enter_height(environment)?;
        self.apply_rules(environment, inbox)
    }

    /// Records whether the node has an authenticated link to `member`. Initially it has none.
    pub fn set_reachable(&mut self, member: PublicKey, is_reachable: bool) {
        if member != self.get_public_key() {
            self.source.members.set_reachable(member, is_reachable);
        }
    }

    /// Returns when to call [`Self::advance`] next: always later than the last call's `now`.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    pub fn poll_output(&mut self) -> Option<VoterOutput> {
        self.outbox.outputs.pop_front()
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.startup.get_public_key()
    }

    /// Returns whether no member has been heard during several pings (rule A17).
    pub fn is_isolated(&self) -> bool {
        self.pinger.is_isolated()
    }

    pub fn is_standby(&self) -> bool {
        self.startup.is_standby()
    }

    /// Returns the guard's record as of its newest response, unless it is missing or stale.
    pub fn get_guard_record(&self) -> Option<&GuardRecord> {
        self.startup.get_record()
    }

    pub fn get_status(&self) -> VoterStatus {
        let (state, record) = (self.get_state(), self.startup.get_record());
        let guard_reason = self.guard_error.as_ref().map(|error| {
            format!("the guard refused a vote: {error}; check that `pawl signer` runs this release")
        });
        VoterStatus {
            state,
            reason: self.startup.explain_state(state).or(guard_reason).or_else(|| {
                self.instance
                    .policy_violation
                    .map(|violation| format!("rejected a proposal: {violation}"))
            }),
            round: self.instance.rounds.round,
            last_signed_height: record.map_or(0, |record| record.get_last_signed_height()),
        }
    }

    /// Returns whether the guard has found a request invalid, and has not signed since.
    pub fn has_guard_error(&self) -> bool {
        self.guard_error.is_some()
    }

    pub fn get_timing(&self) -> VoterTiming {
        VoterTiming {
            timeout: self.source.latency.compute_timeout(0),
            median_round_duration: self.source.latency.rounds.get_median(),
            slow_round_threshold: self.source.latency.rounds.compute_threshold(),
            is_last_round_slow: self.source.latency.is_last_round_slow(),
            inclusion_work_count: self.inclusion.get_work_count(),
        }
    }

    fn get_state(&self) -> VoterState {
        self.startup.get_state(self.instance.height.max(1))
    }

    /// Moves to the child of `context.parent`, if that is new, and returns the messages kept for it.
    fn enter_height(&mut self, environment: &Environment<'_>) -> StoreResult<Inbox> {
        let (now, committee) = (environment.now, &environment.context.committee);
        let height = environment.context.parent.height + 1;
        if height == self.instance.height {
            return Ok(Inbox::new());
        }
        assert!(height > self.instance.height, "height {height} is behind the voter");
        self.source.parent_certificate =
            environment.certificates.get_certificate(height - 1)?.map(Arc::new);
        let previous = std::mem::replace(&mut self.instance, Instance::new(height, now));
        if previous.height + 1 == height {
            let interval = self.config.checkpoint_interval;
            self.instance.inherit_timing(previous, interval, &mut self.outbox);
        }
        if self.source.term.as_ref().is_none_or(|term| term.committee_hash != committee.get_hash())
        {
            self.source.term = Some(Term::new(committee, &self.get_public_key()));
            self.source.members.enter_term(committee);
            self.vote_log.enter_term(committee);
            self.participation = ParticipationTracker::default();
        }
        if let Some(record) = self.startup.get_record().filter(|record| record.height == height) {
            let view = &self.source.create_view(environment, self.get_state());
            self.instance.restore_votes(view, record);
        }
        Ok(self.future.take_messages(height, committee))
    }

    /// Handles `inbox` and applies the rules until none has an effect.
    fn apply_rules(
        &mut self,
        environment: &mut Environment<'_>,
        mut inbox: Inbox,
    ) -> StoreResult<()> {
        let (now, own_key) = (environment.now, self.get_public_key());
        self.source.members.expire_exclusions(now);
        let committee = &environment.context.committee;
        self.source.members.poll_double_signers(now, environment.chain, committee)?;
        self.vote_log.expire_evidence(&self.source.members);
        self.apply_observations(environment);
        let new_links = self.source.members.take_new_links(committee);
        if !new_links.is_empty() {
            let view = &self.source.create_view(environment, self.get_state());
            self.startup.query_new_links(view, &new_links, &mut self.outbox);
            self.instance.send_state(view, &new_links, &mut self.outbox);
        }
        let view = &self.source.create_view(environment, self.get_state());
        if let Some(chain) = environment.chain.get_attested_chain() {
            self.attestations.advance(view, chain, &new_links, &mut self.outbox)?;
        }
        let update_time =
            self.inclusion.advance_time(environment.chain, view.context.into(), now, || {
                if view.certificates.get_newest().height >= view.height {
                    SignerCondition::CatchingUp
                } else if view.own_index.is_none() || view.can_reach_quorum() {
                    // Rule I2. A non-member keeps no links to a quorum, but needs evidence once it is elected.
                    SignerCondition::Ready
                } else {
                    SignerCondition::WithoutQuorum
                }
            })?;
        if let Some(block_hashes) = self.inclusion.take_fork_report()
            && view.own_index.is_some()
            && view.is_active()
        {
            self.outbox.broadcast_message(view, VoterMessage::ForkReport { block_hashes });
        }
        loop {
            inbox.extend(self.outbox.loopback.drain(..).map(|message| (own_key, message)));
            while let Some((sender, message)) = inbox.pop_front() {
                self.route_message(environment, sender, message)?;
                self.apply_observations(environment);
            }
            // Only the last pass, in which nothing changes, sets the deadline.
            self.outbox.wakeup_time = None;
            let view = &self.source.create_view(environment, self.get_state());
            self.startup.advance_stage(view, &mut self.outbox)?;
            let view = &self.source.create_view(environment, self.get_state());
            let Self { instance, inclusion, participation, pinger, outbox, .. } = self;
            participation.send_own_share(view, outbox)?;
            participation.send_seed_share(view, instance.rounds.round, outbox)?;
            let has_progressed = instance.apply_rules(
                view,
                environment.chain,
                inclusion,
                participation,
                pinger,
                outbox,
            )?;
            if !has_progressed && outbox.loopback.is_empty() && outbox.observations.is_empty() {
                break;
            }
            self.apply_observations(environment);
        }
        let times = [
            self.outbox.wakeup_time,
            self.outbox.requests.get_next_timeout(now),
            self.attestations.get_deadline(),
            update_time,
        ];
        self.deadline =
            times.into_iter().flatten().min().map(|time| time.max(now + TIMER_RESOLUTION));
        Ok(())
    }

    fn apply_observations(&mut self, environment: &Environment<'_>) {
        let (now, committee) = (environment.now, &environment.context.committee);
        let get_key = |member| committee.get_record().members[usize::from(member)].public_key;
        while let Some(observation) = self.outbox.observations.pop_front() {
            match observation {
                Observation::Misbehavior { member, reason } => {
                    let member = get_key(member);
                    if member != self.get_public_key()
                        && self.source.members.exclude_member(member, now)
                    {
                        self.outbox.push_output(VoterOutput::Misbehavior { member, reason });
                    }
                }
                Observation::FailedProposer { member } => {
                    let (member, height) = (get_key(member), self.instance.height);
                    debug!(%member, height, "skipping a proposer whose round failed");
                    self.source.members.add_failed_proposer(member, height, committee);
                }
                Observation::DecidingRound { proposer, duration } => {
                    self.source.latency.rounds.add_sample(duration);
                    if self.source.latency.is_last_round_slow() && proposer != self.get_public_key()
                    {
                        let height = self.instance.height;
                        debug!(%proposer, height, ?duration, "skipping a slow proposer");
                        self.source.members.add_failed_proposer(proposer, height, committee);
                    }
                }
                Observation::StartingMember(member) => {
                    self.source.members.add_starting_member(member, now);
                }
                Observation::LatencySample(latency) => self.source.latency.add_sample(latency),
                Observation::StepDuration(duration) => {
                    self.source.latency.add_step_duration(duration);
                }
                Observation::OwnVote(statement) => {
                    if self.startup.get_record().is_some_and(|record| record.lacks_vote(&statement))
                    {
                        self.startup.discard_stale_guard(now, "a quorum");
                    }
                }
            }
        }
    }

    fn route_message(
        &mut self,
        environment: &mut Environment<'_>,
        sender: PublicKey,
        message: VoterMessage,
    ) -> StoreResult<()> {
        let view = &self.source.create_view(environment, self.get_state());
        let (now, outbox) = (view.now, &mut self.outbox);
        let height = message.get_height().unwrap_or(0);
        let member = view.committee.find_member(&sender);
        if member.is_some() && member != view.own_index {
            self.pinger.observe_member_message();
        }
        match (member, message) {
            // The node with the lease answers for this key.
            (_, VoterMessage::Query { .. }) if self.startup.is_standby() => {}
            (member, VoterMessage::Query { nonce }) => {
                if member.is_some() && !self.startup.is_recent(now) {
                    outbox.push_observation(Observation::StartingMember(sender));
                }
                let answer = self.startup.create_answer(view, &self.vote_log, &sender, nonce)?;
                outbox.send_reply(sender, VoterMessage::Answer(Box::new(answer)));
            }
            (_, VoterMessage::Ping { sent_at_ns }) => {
                outbox.send_reply(sender, VoterMessage::Pong { sent_at_ns });
            }
            (_, VoterMessage::PivotTimeQuery(query)) => {
                if let Some(chain) = environment.chain.get_attested_chain() {
                    let answer = Box::new(query.create_answer(chain)?);
                    outbox.send_reply(sender, VoterMessage::PivotTimeAnswer(answer));
                }
            }
            // Any peer can present a signing key.
            (None, _) if !environment.is_upcoming_member(&sender) => {}
            (_, message) if height > view.height => {
                let height = message.infer_executed_height();
                if height > view.certificates.get_newest().height
                    && self.hints.take_hint(Hint::Ahead, sender, now)
                {
                    outbox.push_output(VoterOutput::MemberAhead { member: sender, height });
                }
                self.future.add_message(sender, message);
            }
            (None, _) => {}
            (Some(member), VoterMessage::Answer(answer)) => {
                self.startup.receive_answer(view, member, *answer, outbox);
            }
            (Some(member), VoterMessage::PivotTimeAnswer(answer)) => {
                self.attestations.receive_answer(view, member, *answer);
            }
            (Some(member), VoterMessage::Participation { height, signature }) => {
                self.participation.add_share(view, member, height, signature);
            }
            (Some(_), VoterMessage::ForkReport { block_hashes }) => {
                self.inclusion.receive_fork_report(&block_hashes);
            }
            (Some(_), VoterMessage::Pong { sent_at_ns }) => {
                if let Some(time) =
                    self.pinger.receive_pong(now, sender, Duration::from_nanos(sent_at_ns))
                {
                    self.source.latency.set_ping_time(time);
                }
            }
            (Some(member), message) => {
                if let Some(vote) = message.get_vote() {
                    self.vote_log.add_vote(sender, &vote);
                }
                if let VoterMessage::Sign { vote, .. } = &message
                    && !self.vote_log.add_sign_vote(view, member, vote, outbox)
                {
                    return Ok(());
                }
                // The slowest third of the votes of every height arrives after its certificate.
                let is_merely_late =
                    height + 1 == view.height && now < self.instance.started_at + HINT_INTERVAL;
                if height == view.height {
                    self.instance.receive_message(view, member, message, &mut self.hints, outbox);
                } else if !is_merely_late
                    && !view.is_own(member)
                    && self.hints.take_hint(Hint::Behind, sender, now)
                {
                    let height = height.saturating_sub(1);
                    outbox.push_output(VoterOutput::MemberBehind { member: sender, height });
                }
            }
        }
        Ok(())
    }

    /// A signature for an earlier height or term is dropped, and never leaves the node.
    fn route_signature(
        &mut self,
        environment: &Environment<'_>,
        purpose: Purpose,
        signature: Signature,
    ) {
        let view = &self.source.create_view(environment, self.get_state());
        match purpose {
            Purpose::Instance { height, request } if height >= view.height => {
                self.instance.complete_signature(
                    view,
                    height,
                    request,
                    signature,
                    &mut self.outbox,
                );
            }
            Purpose::OwnParticipation { first_height: height, checkpoint_hash }
                if view.committee.covers_height(height) =>
            {
                self.participation.set_own_share(signature);
                let (kind, round) = (VoteKind::Sign, None);
                self.outbox.push_output(VoterOutput::Signed {
                    kind,
                    height,
                    round,
                    checkpoint_hash,
                });
            }
            purpose => debug!(?purpose, height = view.height, "dropped a late signature"),
        }
    }

    fn route_verification(
        &mut self,
        environment: &Environment<'_>,
        purpose: Purpose,
        response: VerifyResponse,
    ) -> StoreResult<()> {
        let view = &self.source.create_view(environment, self.get_state());
        let outbox = &mut self.outbox;
        // Member indexes hold for one term.
        if let Purpose::Instance { height, .. } | Purpose::ParticipationShares { height } = purpose
            && view.committee.covers_height(height)
        {
            for &member in &response.invalid_members {
                outbox.report_misbehavior(member, Misbehavior::InvalidShare { height });
            }
        }
        match purpose {
            Purpose::Instance { height, request } if height == view.height => {
                self.instance.complete_verification(view, request, response, outbox);
            }
            Purpose::ParticipationShares { height } if height == view.height => {
                self.participation.complete_aggregate(height, response);
            }
            Purpose::FirstCertificate { first_height }
                if view.committee.covers_height(first_height) =>
            {
                let subject = format!("the stored certificate of height {first_height}");
                let verified =
                    response.result.map_err(|error| StoreError::corrupt(subject, error))?;
                let Verified::Certificate(certificate) = verified else {
                    panic!("the check of a certificate yielded {verified:?}");
                };
                self.participation.set_first_certificate(certificate);
            }
            Purpose::UnrecordedSignature { sender, nonce } => {
                let is_valid = response.result.is_ok();
                self.startup.complete_signature_check(view, sender, nonce, is_valid, outbox);
            }
            _ => {}
        }
        Ok(())
    }
}
