//! Agreement on one height.
//!
//! Single votes go to the `VoteCollector`, and quorums and proposals to the `ClaimQueue`. What those
//! have had verified changes the `RoundState`. The `Validator`, `VoteCaster`, `Proposer`,
//! `Pacemaker` and `Retransmitter` read it and decide what to send.

mod caster;
mod claims;
mod collector;
mod fetcher;
mod pacemaker;
mod proposer;
mod reports;
mod request;
mod restore;
mod retransmitter;
mod rounds;
mod validator;
mod withdrawal;

use std::time::Duration;

pub(crate) use caster::VoteCaster;
use claims::{Claim, ClaimQueue};
use collector::{VoteCollector, publish_quorum};
use pacemaker::Pacemaker;
use pawl_certificate::{Checkpoint, MemberIndex, Signature};
use pawl_finality::{WorkChain, inclusion::InclusionMonitor, signer_policy::PolicyViolation};
use pawl_signer::{GuardRecord, Phase, Statement, VerifiedQuorum, Vote};
use pawl_store::StoreResult;
use proposer::Proposer;
pub(crate) use request::InstanceRequest;
use restore::Restoration;
use retransmitter::{Retransmitter, retransmit_state};
pub(crate) use rounds::RoundState;
use rounds::{Candidate, Verdict, VerifiedEvidence};
use tracing::debug;
use validator::Validator;
use withdrawal::WithdrawalTimer;

use crate::{
    Misbehavior, VerifyResponse, VoterMessage, VoterOutput,
    hints::{HINT_INTERVAL, Hint, HintLimiter},
    outbox::{Observation, Outbox},
    participation::ParticipationTracker,
    ping::Pinger,
    verification::Verified,
    view::View,
};

#[derive(Debug, Default)]
pub(crate) struct Instance {
    pub height: u64,
    pub started_at: Duration,
    pub rounds: RoundState,
    pub caster: VoteCaster,
    /// The newest proposal of this height that this signer's clock or operator did not allow.
    pub policy_violation: Option<PolicyViolation>,
    /// While present, messages are queued and no rule runs.
    restoration: Option<Box<Restoration>>,
    claims: ClaimQueue,
    collector: VoteCollector,
    proposer: Proposer,
    pacemaker: Pacemaker,
    retransmitter: Retransmitter,
    validator: Validator,
    withdrawal_timer: WithdrawalTimer,
}

impl Instance {
    pub fn new(height: u64, now: Duration) -> Self {
        Self { height, started_at: now, pacemaker: Pacemaker::new(now), ..Self::default() }
    }

    /// Takes over what `previous`, the instance of the preceding height, knows of time.
    pub fn inherit_timing(
        &mut self,
        mut previous: Self,
        checkpoint_interval: Duration,
        outbox: &mut Outbox,
    ) {
        previous.pacemaker.end_height(self.started_at, outbox);
        if let Some(sent_at) = previous.caster.get_sign_time() {
            outbox.push_observation(Observation::LatencySample(
                self.started_at.saturating_sub(sent_at),
            ));
        }
        self.pacemaker.inherit_timing(&previous.pacemaker, checkpoint_interval);
        self.retransmitter = previous.retransmitter;
        self.retransmitter.reset_timer();
    }

    /// Starts to resume from the guard's `record` of this height.
    pub fn restore_votes(&mut self, view: &View, record: &GuardRecord) {
        assert_eq!(record.height, view.height);
        self.restoration = Some(Box::new(Restoration::new(record)));
    }

    /// Returns whether `record` has a quorum of this height that only a restoration would bring.
    pub fn lacks_quorum(&self, record: &GuardRecord) -> bool {
        let mut statements = record.lock.iter().chain(&record.signed).map(|it| it.quorum.statement);
        statements.any(|it| it.height == self.height && self.rounds.needs_quorum(&it))
    }

    /// Returns whether this voter is a member and knows no certificate for its height.
    fn is_deciding(&self, view: &View) -> bool {
        view.own_index.is_some()
            && !self.rounds.is_certified
            && view.certificates.get_newest().height < self.height
            && view.certificates.get_conflict().is_none()
    }

    /// Takes a message for this height.
    pub fn receive_message(
        &mut self,
        view: &View,
        member: MemberIndex,
        message: VoterMessage,
        hints: &mut HintLimiter,
        outbox: &mut Outbox,
    ) {
        let is_foreign_proposal = matches!(&message, VoterMessage::Proposal(proposal)
            if member != view.get_proposer(proposal.round));
        if !self.is_deciding(view) || view.is_excluded(member) || is_foreign_proposal {
            return;
        }
        if let Some(round) = message.get_proposer_round()
            && member == view.get_proposer(round)
        {
            self.pacemaker.end_overdue_step(view.now, round, outbox);
        }
        if let Some(vote) = message.get_vote() {
            self.collector.add_vote(view, &self.rounds, member, vote);
        }
        for claim in Claim::list_claims(&message) {
            self.claims.add_claim(view, &self.rounds, member, claim);
        }
        match message {
            VoterMessage::Report { eligible, is_skipped, .. } => {
                self.proposer.reports.add_report(member, eligible, is_skipped);
            }
            VoterMessage::Selection { block_hash, .. } => {
                self.proposer.reports.add_selection(member, block_hash);
            }
            VoterMessage::Sign { vote, .. } => self.collector.add_sign_vote(view, member, *vote),
            VoterMessage::Quorum(evidence) if evidence.quorum.statement.phase == Phase::Commit => {
                self.caster.add_sign_recipient(member);
            }
            // Shows a member that still votes in an earlier round why this voter has left it.
            VoterMessage::Vote { vote, .. } if vote.statement.round < self.rounds.round => {
                if view.now >= self.pacemaker.get_round_start() + HINT_INTERVAL
                    && let Some(proof) = self.rounds.create_round_proof()
                    && hints.take_hint(Hint::Behind, view.get_key(member), view.now)
                {
                    outbox.send_to_others(view, &[member], proof);
                }
            }
            _ => {}
        }
    }

    /// Runs each part once, until one changes what the others read. Returns whether one did.
    pub fn apply_rules(
        &mut self,
        view: &View,
        chain: &mut dyn WorkChain,
        inclusion: &mut InclusionMonitor,
        participation: &mut ParticipationTracker,
        pinger: &mut Pinger,
        outbox: &mut Outbox,
    ) -> StoreResult<bool> {
        if !self.is_deciding(view) {
            self.caster.request_late_sign(view, &self.rounds, outbox);
            return Ok(false);
        }
        if let Some(restoration) = &self.restoration {
            let Some(rounds) = restoration.poll_state(view, outbox) else { return Ok(false) };
            debug!(height = self.height, round = rounds.round, "resumed the votes of the guard");
            self.enter_round(view, rounds.round, None, outbox);
            (self.rounds, self.restoration) = (rounds, None);
        }
        let is_withdrawal_due = self.withdrawal_timer.poll_expiry(view, chain, outbox)?;
        self.proposer.is_withdrawal_due = is_withdrawal_due;
        self.validator.is_withdrawal_due = is_withdrawal_due;
        self.proposer.selected_block = inclusion.get_selected_block();
        if self.proposer.selected_block.is_some() {
            self.pacemaker.observe_selected_block();
        }
        self.proposer.reports.fetch_selected_block(view, chain, outbox)?;
        self.claims.verify_next_claim(view, &self.rounds, outbox)?;
        self.collector.aggregate_votes(view, &self.rounds, outbox);
        if self.caster.send_sign_vote(view, &self.rounds, outbox)
            || self.send_proposal(view, chain, participation, outbox)?
        {
            return Ok(true);
        }
        if !self.pacemaker.withholds_prepare(view, chain, &self.rounds, outbox)?
            && let Some(verdict) = self.validator.validate_candidate(
                view,
                chain,
                &self.rounds,
                (inclusion, self.pacemaker.get_round_change_count()),
                outbox,
            )?
        {
            let candidate = self.rounds.candidate.as_mut().expect("the verdict is about it");
            candidate.verdict = verdict;
            if verdict == Verdict::Rejected {
                let result =
                    view.policy.check_checkpoint(view.context, &candidate.checkpoint, view.now);
                self.policy_violation = result.err().or(self.policy_violation);
            }
        }
        if let Some((vote, checkpoint)) = self.caster.select_vote(view, &self.rounds) {
            // A vote on a quorum does not need the blocks, but the certificate will.
            self.validator.fetch_if_missing(
                view,
                chain,
                checkpoint.pivot_hash,
                self.rounds.round,
                outbox,
            )?;
            self.caster.request_vote(view, &self.rounds, vote, checkpoint, outbox);
        }
        self.run_timers(view, chain, pinger, outbox)
    }

    /// Rule A4. Returns whether this voter, as the round's proposer, has now sent its value.
    fn send_proposal(
        &mut self,
        view: &View,
        chain: &mut dyn WorkChain,
        participation: &mut ParticipationTracker,
        outbox: &mut Outbox,
    ) -> StoreResult<bool> {
        let Self { rounds, proposer, pacemaker, .. } = self;
        let round = rounds.round;
        if !view.is_own(view.get_proposer(round))
            || round > 0 && rounds.timeout_quorum.is_none()
            || rounds.is_round_prepared()
            || !view.is_active()
        {
            return Ok(false);
        }
        let candidate = match (&rounds.candidate, &rounds.decided, &rounds.prepared) {
            (Some(restored), None, _) if !restored.is_announced => restored.clone(),
            (Some(_), ..) => return Ok(false),
            (None, Some(decided), _) => {
                // The commit quorum replaces a proposal: every member answers it with its Sign.
                outbox.broadcast_message(view, VoterMessage::Quorum(decided.to_evidence()));
                let candidate = Candidate::new(decided.checkpoint.clone(), None);
                self.adopt_candidate(
                    view,
                    Candidate { verdict: Verdict::Rejected, ..candidate },
                    outbox,
                );
                return Ok(true);
            }
            (None, None, Some(value)) => {
                Candidate::new(value.checkpoint.clone(), Some(value.quorum.clone()))
            }
            (None, None, None) => {
                match proposer.create_checkpoint(
                    view,
                    chain,
                    round,
                    pacemaker,
                    participation,
                    outbox,
                )? {
                    Some(checkpoint) => Candidate::new(checkpoint, None),
                    None => return Ok(false),
                }
            }
        };
        let Checkpoint { height, pivot_height, required_block, .. } = candidate.checkpoint;
        debug!(height, round, pivot_height, ?required_block, "proposing a checkpoint");
        // The proposal travels while this voter's Prepare waits for the delay and the disk.
        self.adopt_candidate(view, Candidate { is_announced: true, ..candidate }, outbox);
        let proposal = self.caster.create_proposal_message(&self.rounds);
        outbox.broadcast_message(view, proposal.expect("the round has no prepare quorum"));
        Ok(true)
    }

    /// Sends what is due and starts the timers. Returns whether the round timer has expired.
    fn run_timers(
        &mut self,
        view: &View,
        chain: &dyn WorkChain,
        pinger: &mut Pinger,
        outbox: &mut Outbox,
    ) -> StoreResult<bool> {
        let Self { rounds, pacemaker, .. } = self;
        let (round, mut eligible) = (rounds.round, None);
        if view.is_active() {
            let forecast_delay;
            (eligible, forecast_delay) =
                chain.forecast_eligible(pacemaker.compute_lead_time(view))?;
            for delay in forecast_delay.into_iter().chain(chain.get_time_to_next_eligible()?) {
                outbox.schedule_wakeup(view.now + delay);
            }
            if eligible.is_some() {
                pacemaker.observe_eligible_block();
            }
            let timeout_seats =
                self.collector.count_seats(&Statement::for_timeout(view.height, round));
            if timeout_seats > view.get_max_faulty_seats() {
                pacemaker.join_timeouts(view, round, outbox);
            }
        }
        let has_work = eligible.is_some()
            || self.caster.has_voted()
            || pacemaker.is_stalled()
            || view.is_active()
                && (rounds.prepared.is_some()
                    || self.proposer.selected_block.is_some()
                    || self.proposer.is_withdrawal_due);
        if !has_work || !view.may_sign() {
            self.reset_timers();
            return Ok(false);
        }
        if view.is_active() {
            pacemaker.send_reports(view, rounds, eligible, outbox);
            self.proposer.send_selection(
                view,
                (round, pacemaker.get_cursor().awaited_round),
                outbox,
            );
            // This voter's own disk is no reason to replace the proposer.
            let is_vote = |request: &_| {
                matches!(request, InstanceRequest::Persist(_) | InstanceRequest::Vote(_))
            };
            if InstanceRequest::is_pending(view, outbox, is_vote) {
                pacemaker.suspend_timer(view.now);
            } else if pacemaker.run_timer(view, rounds, pinger, outbox) {
                return Ok(true);
            }
        }
        pinger.run_timer(view, round, pacemaker.get_round_timer(view), outbox);
        let earliest_start = pacemaker.get_earliest_proposal_time();
        if let Some(recipients) = self.retransmitter.run_timer(view, round, earliest_start, outbox)
        {
            self.send_state(view, &recipients, outbox);
        }
        Ok(false)
    }

    /// Rule A13.
    pub fn send_state(&self, view: &View, members: &[MemberIndex], outbox: &mut Outbox) {
        if self.is_deciding(view) && view.may_sign() {
            retransmit_state(view, &self.rounds, &self.caster, &self.pacemaker, members, outbox);
        }
    }

    pub fn complete_persistence(&mut self, request: InstanceRequest) {
        let InstanceRequest::Persist(vote) = request else {
            panic!("{request:?} persists nothing")
        };
        self.caster.complete_persistence(&self.rounds, vote);
    }

    /// Takes a signature for this height, or a timeout for the next.
    pub fn complete_signature(
        &mut self,
        view: &View,
        height: u64,
        request: InstanceRequest,
        signature: Signature,
        outbox: &mut Outbox,
    ) {
        let is_current = height == self.height;
        let create_vote =
            |round| Vote { statement: Statement::for_timeout(height, round), signature };
        let prepared = self.rounds.create_prepare_evidence().filter(|_| is_current);
        match request {
            _ if is_current && !self.is_deciding(view) => {}
            InstanceRequest::VrfProof => self.proposer.set_vrf_proof(signature),
            InstanceRequest::Vote(vote) => {
                if self.caster.complete_vote(view, &self.rounds, vote, signature, outbox) {
                    self.retransmitter.reset_timer();
                }
            }
            InstanceRequest::Timeout { round } => {
                let proposer = [view.schedule.get_proposer(height, round.saturating_add(1))];
                if is_current
                    && let Some(message) = self.caster.create_sign_message(&self.rounds, true)
                {
                    outbox.send_to_others(view, &proposer, message);
                }
                let message = VoterMessage::Vote { vote: create_vote(round), prepared };
                outbox.send_message(view, &proposer, message);
            }
            InstanceRequest::StallTimeout { round } if round < self.rounds.round => {}
            InstanceRequest::StallTimeout { round } => {
                let vote = create_vote(round);
                self.pacemaker.set_stall_vote(vote);
                let mut recipients = self.retransmitter.select_recipients(view, round);
                recipients.extend(view.own_index);
                outbox.send_message(view, &recipients, VoterMessage::Vote { vote, prepared });
            }
            request => panic!("{request:?} yields no signature"),
        }
    }

    pub fn complete_verification(
        &mut self,
        view: &View,
        request: InstanceRequest,
        response: VerifyResponse,
        outbox: &mut Outbox,
    ) {
        self.collector.remove_invalid_shares(view, &request, &response);
        let quorum = match (response.result, &request) {
            (Ok(Verified::Certificate(certificate)), _) => {
                // Also after another certificate has arrived, because the two may conflict.
                self.rounds.is_certified = true;
                return outbox.push_output(VoterOutput::Certified(*certificate));
            }
            (Ok(Verified::Quorum(quorum)), _) => Some(*quorum),
            (Err(error), InstanceRequest::Claim { member, .. }) => {
                return outbox.report_misbehavior(*member, Misbehavior::InvalidSignatures(error));
            }
            _ => None,
        };
        match (request, quorum) {
            (InstanceRequest::Claim { claim, .. }, quorum) => {
                self.adopt_claim(view, claim, quorum, outbox)
            }
            (InstanceRequest::VoteShares { checkpoint, .. }, Some(quorum)) => {
                let checkpoint = checkpoint.map(|checkpoint| *checkpoint);
                if self.is_deciding(view) {
                    let stalled_round = self.pacemaker.is_stalled().then_some(self.rounds.round);
                    publish_quorum(view, checkpoint.as_ref(), &quorum, stalled_round, outbox);
                }
                self.adopt_quorum(view, checkpoint, quorum, outbox);
            }
            (InstanceRequest::RecordedQuorum(recorded), quorum) => {
                let restoration = self.restoration.as_mut().expect("it awaits this quorum");
                restoration.complete_quorum(&recorded, quorum);
            }
            // The valid shares are no quorum yet.
            _ => {}
        }
    }

    /// Takes a valid `claim`. `quorum` is its quorum, unless it is the proposal of a new checkpoint.
    fn adopt_claim(
        &mut self,
        view: &View,
        claim: Claim,
        quorum: Option<VerifiedQuorum>,
        outbox: &mut Outbox,
    ) {
        let (proposed_round, checkpoint) = match claim {
            Claim::Evidence(evidence) => (None, Some(evidence.checkpoint)),
            Claim::Timeouts(_) => (None, None),
            Claim::Proposal { round, checkpoint, .. } => (Some(round), Some(*checkpoint)),
        };
        if let Some(quorum) = &quorum {
            if view.own_index.is_some_and(|index| quorum.signers.contains(index)) {
                outbox.push_observation(Observation::OwnVote(quorum.statement));
            }
            self.adopt_quorum(view, checkpoint.clone(), quorum.clone(), outbox);
        }
        if proposed_round == Some(self.rounds.round)
            && self.rounds.candidate.is_none()
            && let Some(checkpoint) = checkpoint
        {
            self.adopt_candidate(view, Candidate::new(checkpoint, quorum), outbox);
        }
    }

    /// Takes the first commit quorum, the highest prepare quorum, or timeouts, which have no
    /// `checkpoint`. Rule A10.
    fn adopt_quorum(
        &mut self,
        view: &View,
        checkpoint: Option<Checkpoint>,
        quorum: VerifiedQuorum,
        outbox: &mut Outbox,
    ) {
        let statement @ Statement { phase, height, round, .. } = quorum.statement;
        assert_eq!((height, checkpoint.is_none()), (self.height, phase == Phase::Timeout));
        if !self.rounds.needs_quorum(&statement) {
            return;
        }
        debug!(height, round, ?phase, "adopted a quorum");
        let Some(checkpoint) = checkpoint else {
            return self.enter_round(view, round.saturating_add(1), Some(quorum), outbox);
        };
        let evidence = Some(VerifiedEvidence::new(checkpoint, quorum));
        if phase == Phase::Commit {
            self.rounds.decided = evidence;
        } else {
            self.rounds.prepared = evidence;
            self.enter_round(view, round, None, outbox);
        }
        if phase == Phase::Commit || round == self.rounds.round {
            self.caster.observe_quorum(view, &statement, outbox);
            self.end_step(view, outbox);
        }
    }

    fn adopt_candidate(&mut self, view: &View, candidate: Candidate, outbox: &mut Outbox) {
        self.rounds.candidate = Some(candidate);
        self.pacemaker.observe_proposal(view, self.rounds.round);
        self.end_step(view, outbox);
    }

    /// Moves to `round`, if it is later than the current one.
    fn enter_round(
        &mut self,
        view: &View,
        round: u32,
        timeout_quorum: Option<VerifiedQuorum>,
        outbox: &mut Outbox,
    ) {
        let rounds = &mut self.rounds;
        if round > rounds.round {
            (rounds.round, rounds.timeout_quorum, rounds.candidate) = (round, timeout_quorum, None);
            self.collector.discard_rounds_before(rounds.get_oldest_round());
            self.caster.start_round();
            self.pacemaker.start_round(view, round, outbox);
            self.retransmitter.reset_timer();
        }
    }

    fn end_step(&mut self, view: &View, outbox: &mut Outbox) {
        self.pacemaker.end_step(view.now, outbox);
        self.retransmitter.reset_timer();
    }

    fn reset_timers(&mut self) {
        self.pacemaker.reset_timer();
        self.retransmitter.reset_timer();
    }
}
