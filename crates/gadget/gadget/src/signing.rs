//! Connects the voter to the chain, the links and the host's jobs.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use borsh::BorshSerialize;
use pawl_agreement::{
    Answer, Environment, RequestId, Voter, VoterCompletion, VoterMessage, VoterOutput, VoterState,
};
use pawl_certificate::{Checkpoint, Hash, PublicKey, Seats, SignatureScheme};
use pawl_peers::{ConnectionId, lease::get_seats};
use pawl_signer::GuardState;
use pawl_store::StoreResult;

use crate::{
    ChainBackend, ChainInput, CheckpointChain, Context, Event, Message, PAIRING_COST, Priority,
    Verification, WritePosition,
    certificate_sync::CertificateSync,
    gadget_verdict::GadgetVerdict,
    guard_queue::{GuardQueue, SignPurpose},
    readiness::{Heartbeats, OutageMonitor, SyncMonitor},
    stake_actions::StakeActions,
    vote_quota::MemberQuota,
};

/// What the voter is called with.
pub(crate) enum VoterInput {
    Message(PublicKey, Arc<VoterMessage>),
    Completion(RequestId, VoterCompletion),
    /// Time has passed or the environment has changed.
    Advance,
}

pub(crate) struct Signing {
    pub voter: Voter,
    /// Whether the voter's environment has changed since it last advanced.
    pub is_stale: bool,
    pub guard_queue: GuardQueue,
    pub stake_actions: StakeActions,
    pub heartbeats: Heartbeats,
    /// On a standby, the changes that the node with the guard approves.
    pub active_node_approvals: Box<[Hash]>,
    pub sync_monitor: SyncMonitor,
    pub outage_monitor: OutageMonitor,
    scheme: Arc<dyn SignatureScheme>,
    member_quota: MemberQuota,
    /// The voter's `Persist` requests, each with the position that completes it.
    persist_requests: VecDeque<(RequestId, WritePosition)>,
    /// Whether the voter has been waiting for the trusted checkpoint, or for a correct clock.
    is_start_deferred: bool,
}

impl Signing {
    pub fn new(voter: Voter, scheme: Arc<dyn SignatureScheme>) -> Self {
        Self {
            voter,
            is_stale: true,
            guard_queue: GuardQueue::default(),
            stake_actions: StakeActions::new(scheme.clone()),
            heartbeats: Heartbeats::default(),
            active_node_approvals: Box::default(),
            sync_monitor: SyncMonitor::default(),
            outage_monitor: OutageMonitor::default(),
            scheme,
            member_quota: MemberQuota::default(),
            persist_requests: VecDeque::new(),
            is_start_deferred: false,
        }
    }

    /// Returns the keys that the voter needs links to: the members, while it is one or is starting.
    pub fn list_required_signers(&self, checkpoints: &CheckpointChain) -> BTreeSet<PublicKey> {
        let is_starting =
            matches!(self.voter.get_status().state, VoterState::Starting | VoterState::Recovering);
        if !is_starting && !checkpoints.is_member(&self.voter.get_public_key()) {
            return BTreeSet::new();
        }
        let members = checkpoints.iter_committees().flat_map(|it| &it.get_record().members);
        members.map(|member| member.public_key).collect()
    }

    /// Charges `cost` to `sender`. Returns false if that has used both its reserved time and the
    /// share of `connection` in the time for all peers.
    pub fn charge_message<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        connection: ConnectionId,
        sender: &PublicKey,
        cost: Duration,
    ) -> bool {
        let now = context.now;
        let mut committees = context.checkpoints.iter_committees();
        committees.any(|committee| self.member_quota.charge_member(now, committee, sender, cost))
            || context.peers.charge_peer(now, connection, cost)
    }

    /// Returns whether the voter's term has ended according to a certificate, the guard or the status of
    /// members with a third of the seats. Rule T5.
    pub fn is_term_outdated<M: BorshSerialize + Clone>(&self, context: &Context<M>) -> bool {
        let committee = context.checkpoints.get_committee();
        let last_height = committee.get_record().last_height;
        let peers_ahead = context.peers.iter().filter(|(_, it)| it.status_height >= last_height);
        let keys_ahead = BTreeSet::from_iter(peers_ahead.filter_map(|(_, peer)| peer.signer));
        let max_faulty_seats = committee.get_total_seats() - committee.get_quorum();
        context.checkpoints.certificates.get_proven_height() >= last_height
            || self.voter.get_guard_record().is_some_and(|record| record.height > last_height)
            || keys_ahead.iter().map(|key| get_seats(committee, key)).sum::<Seats>()
                > max_faulty_seats
    }

    /// Takes the newest state of the guard.
    pub fn update_guard(&mut self, now: Duration, mut state: GuardState) {
        let (was_standby, is_standby) = (self.voter.is_standby(), state.standby_reason.is_some());
        self.is_stale |= was_standby != is_standby;
        if was_standby && !is_standby {
            // The voter now adopts the members' pivot times, as after a start (rule T4).
            self.outage_monitor = OutageMonitor::default();
        }
        self.active_node_approvals = mem::take(&mut state.active_node_approvals);
        self.voter.update_guard(now, state);
    }

    /// A signer that has seen conflicting certificates signs nothing more (rule R3).
    pub fn get_deadline(&self, checkpoints: &CheckpointChain) -> Option<Duration> {
        let deadline = if self.is_stale { Some(Duration::ZERO) } else { self.voter.get_deadline() };
        deadline.filter(|_| !checkpoints.is_halted() && !checkpoints.is_committee_untrusted())
    }

    /// Runs the voter if a write that it awaits is durable, its environment has changed or its
    /// deadline has passed.
    pub fn advance<B: ChainBackend>(
        &mut self,
        context: &mut Context<B::Message>,
        backend: &mut B,
        sync: &mut CertificateSync<B::Message>,
    ) -> StoreResult<()> {
        let durable_position = context.persistence.get_durable_position();
        while let Some((id, _)) =
            self.persist_requests.pop_front_if(|(_, position)| durable_position.covers(*position))
        {
            let input = VoterInput::Completion(id, VoterCompletion::Persisted);
            self.run_voter(context, backend, sync, input)?;
        }
        if mem::take(&mut self.is_stale)
            || self.voter.get_deadline().is_some_and(|deadline| deadline <= context.now)
        {
            self.run_voter(context, backend, sync, VoterInput::Advance)?;
        }
        Ok(())
    }

    pub fn run_voter<B: ChainBackend>(
        &mut self,
        context: &mut Context<B::Message>,
        backend: &mut B,
        sync: &mut CertificateSync<B::Message>,
        input: VoterInput,
    ) -> StoreResult<()> {
        if context.checkpoints.is_halted() {
            return Ok(());
        }
        // Rule C13. A retired committee's answers must not recover a guard.
        if context.checkpoints.is_committee_untrusted() {
            self.is_start_deferred = true;
            return Ok(());
        }
        if mem::take(&mut self.is_start_deferred) {
            self.voter.set_start_time(context.now);
        }
        self.call_voter(context, backend, input)?;
        while let Some(output) = self.voter.poll_output() {
            self.perform_output(context, backend, sync, output)?;
        }
        Ok(())
    }

    fn call_voter<B: ChainBackend>(
        &mut self,
        context: &Context<B::Message>,
        backend: &mut B,
        input: VoterInput,
    ) -> StoreResult<()> {
        let environment = &mut Environment {
            now: context.now,
            chain: backend,
            context: context.checkpoints.election.get_context(),
            certificates: &context.checkpoints.certificates,
            upcoming_committee: context.checkpoints.election.get_upcoming_committee(),
        };
        match input {
            VoterInput::Message(sender, message) => {
                self.voter.handle_message(environment, sender, Arc::unwrap_or_clone(message))
            }
            VoterInput::Completion(id, completion) => {
                self.voter.handle_completion(environment, id, completion)
            }
            VoterInput::Advance => self.voter.advance(environment),
        }
    }

    fn perform_output<B: ChainBackend>(
        &mut self,
        context: &mut Context<B::Message>,
        backend: &mut B,
        sync: &mut CertificateSync<B::Message>,
        output: VoterOutput,
    ) -> StoreResult<()> {
        let find_link = |member: Option<PublicKey>| {
            member.and_then(|member| context.peers.get_signer_links(&member).last().copied())
        };
        match output {
            VoterOutput::Sign { id, request } => {
                self.guard_queue.send_request(context, SignPurpose::Voter(id), request);
            }
            VoterOutput::Persist { id, checkpoint } => {
                let position = find_write_position(backend, &checkpoint)?;
                if context.persistence.request_position(position) {
                    let input = VoterInput::Completion(id, VoterCompletion::Persisted);
                    self.call_voter(context, backend, input)?;
                } else {
                    self.persist_requests.push_back((id, position));
                }
            }
            VoterOutput::Verify { id, request } => {
                let (cost, scheme) = (PAIRING_COST * request.count_pairings(), self.scheme.clone());
                let verify_votes =
                    move || GadgetVerdict::Votes(id, Box::new(request.run(&*scheme)));
                context.start_verification(Verification::for_gadget(
                    Priority::Vote,
                    cost,
                    verify_votes,
                ));
            }
            VoterOutput::Send { recipients, message: VoterMessage::Answer(answer) } => {
                recipients.iter().for_each(|recipient| send_answer(context, recipient, &answer));
            }
            VoterOutput::Send { recipients, message } => {
                let message = Message::Voter(Arc::new(message));
                for recipient in &recipients {
                    context.peers.send_to_signer(recipient, &message);
                }
            }
            VoterOutput::Certified(certificate) => {
                CertificateSync::add_own_certificate(context, certificate)?
            }
            VoterOutput::CertificateSeen { source, certificate } => {
                let connection = find_link(source);
                sync.handle_certificate(context, connection, certificate);
            }
            VoterOutput::MemberBehind { member, height } => {
                // The newest certificate makes the member fetch those in between.
                let newest_height = context.checkpoints.get_certified_height();
                if newest_height >= height
                    && let Some(newest) =
                        context.checkpoints.certificates.get_certificate(newest_height)?
                {
                    context.peers.send_to_signer(&member, &Message::Certificate(Arc::new(newest)));
                }
            }
            VoterOutput::MemberAhead { member, height } => {
                if let Some(connection) = find_link(Some(member)) {
                    sync.record_claim(context, connection, height);
                }
            }
            VoterOutput::FetchBlock { hash, source } => {
                let connection = find_link(source);
                backend.handle_input(context, ChainInput::FetchBlock { hash, connection })?;
            }
            VoterOutput::Misbehavior { member, reason } => {
                // The link stays open: both ends would redial it, at the cost of a handshake.
                context.emit_event(Event::MemberIgnored { member, reason: reason.to_string() });
            }
            VoterOutput::DoubleSigned(evidence) => {
                self.stake_actions.add_evidence(context, *evidence)
            }
            VoterOutput::Signed { kind, height, round, checkpoint_hash } => {
                context.emit_event(Event::Signed { kind, height, round, checkpoint_hash });
            }
        }
        Ok(())
    }
}

/// Returns the position that covers the parent of `checkpoint` and the held blocks that it names. A
/// vote for old blocks thus needs no sync of its own (rule A6).
fn find_write_position(
    backend: &impl ChainBackend,
    checkpoint: &Checkpoint,
) -> StoreResult<WritePosition> {
    let mut arrival_index_end = 0;
    for hash in [checkpoint.pivot_hash].iter().chain(&checkpoint.required_block) {
        // Of a block that is not held, any stored block may be in the past.
        let index = backend.get_arrival_index(hash)?;
        let index_end = index.map_or(backend.get_next_arrival_index(), |index| index + 1);
        arrival_index_end = index_end.max(arrival_index_end);
    }
    Ok(WritePosition { checkpoint_height: checkpoint.height - 1, arrival_index_end })
}

/// Sends `answer` on each link of `recipient`, and adds what this node knows of other processes that may
/// vote with that key. Rule G7.
fn send_answer<M: BorshSerialize + Clone>(
    context: &mut Context<M>,
    recipient: &PublicKey,
    answer: &Answer,
) {
    let Context { now, peers, .. } = context;
    let links = peers.get_signer_links(recipient).iter().filter_map(|&connection| {
        peers.get(connection).map(|peer| (connection, peer.instance_id, peer.get_voter_time(*now)))
    });
    let links = Vec::from_iter(links);
    for &(connection, instance_id, _) in &links {
        let other_links = links.iter().filter(|(_, other_id, _)| *other_id != instance_id);
        let idle_times =
            other_links.filter_map(|&(_, _, heard_at)| Some(now.saturating_sub(heard_at?)));
        let other_process_idle_ms = idle_times.min().map(|time| time.as_millis() as u64);
        let answer = Box::new(Answer { other_process_idle_ms, ..answer.clone() });
        peers.send(connection, Message::Voter(Arc::new(VoterMessage::Answer(answer))));
    }
}
