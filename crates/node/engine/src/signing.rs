//! Connects the voter to the chain and the links.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use pawl_agreement::{
    Answer, Environment, RequestId, Voter, VoterCompletion, VoterMessage, VoterOutput, VoterState,
};
use pawl_certificate::{Certificate, DoubleSignEvidence, PublicKey, hash_value};
use pawl_chain::{AccountKey, Action, Transaction, ledger::StateView};
use pawl_finality::certificate_chain::Outcome;
use pawl_signer::Signer;
use pawl_store::StoreResult;

use crate::{
    ConnectionId, Event, Message,
    peers::Peers,
    state::ChainState,
    sync::{Context, Synchronizer, relay_certificate},
    vote_quota::{MemberQuota, estimate_cost},
};

/// Time between attempts to end a suspension.
const RESUME_INTERVAL: Duration = Duration::from_secs(5);
/// Evidence is submitted after this long times the index of the member that it names. It costs every
/// node two pairings, which would otherwise come in one burst during the attack. Rule A15.
const EVIDENCE_DELAY_PER_INDEX: Duration = Duration::from_secs(1);
/// Per member: all pairs of the Sign votes that the voter keeps.
const MAX_PENDING_EVIDENCE: usize = 6;

pub(crate) struct Signing {
    pub voter: Voter,
    pub signer: Signer,
    /// Whether the voter's environment has changed since it last ran.
    pub is_stale: bool,
    /// Transactions that this signer has created, for the node to submit.
    pub transactions: Vec<Transaction>,
    resume_at: Duration,
    member_quota: MemberQuota,
    /// Whether the voter has been waiting for the trusted checkpoint.
    is_start_deferred: bool,
    /// Unverified evidence per member, with the time at which the first valid one is submitted.
    pending_evidence: BTreeMap<PublicKey, (Duration, Vec<DoubleSignEvidence>)>,
}

impl Signing {
    pub fn new(voter: Voter, signer: Signer) -> Self {
        Self {
            voter,
            signer,
            is_stale: true,
            transactions: Vec::new(),
            resume_at: Duration::ZERO,
            member_quota: MemberQuota::default(),
            is_start_deferred: false,
            pending_evidence: BTreeMap::new(),
        }
    }

    /// Returns the keys that the voter needs links to: the members, while it is one or is starting.
    pub fn list_required_signers(&self, state: &ChainState) -> BTreeSet<PublicKey> {
        let is_starting =
            matches!(self.voter.get_status().state, VoterState::Starting | VoterState::Recovering);
        if !is_starting && !state.is_member(&self.voter.get_public_key()) {
            return BTreeSet::new();
        }
        let members = state.iter_committees().flat_map(|committee| &committee.get_record().members);
        members.map(|member| member.public_key).collect()
    }

    /// Passes `message` to the voter, unless `sender` has used both its reserved time and the share
    /// of `connection` in the time for all peers.
    pub fn handle_message(
        &mut self,
        context: &mut Context<'_>,
        sync: &mut Synchronizer,
        connection: ConnectionId,
        sender: PublicKey,
        message: VoterMessage,
    ) -> StoreResult<()> {
        let (now, cost) = (context.now, estimate_cost(&message));
        let mut committees = context.state.iter_committees();
        let is_reserved = committees
            .any(|committee| self.member_quota.charge_member(now, committee, &sender, cost));
        drop(committees);
        if !is_reserved && !context.peers.charge_peer(now, connection, cost) {
            return Ok(());
        }
        self.run_voter(context, sync, |voter, environment| {
            voter.handle_message(environment, sender, message)
        })
    }

    /// Runs the voter if its environment has changed or its deadline has passed.
    pub fn advance(
        &mut self,
        context: &mut Context<'_>,
        sync: &mut Synchronizer,
    ) -> StoreResult<()> {
        if self.is_stale
            || self.voter.get_deadline().is_some_and(|deadline| deadline <= context.now)
        {
            self.is_stale = false;
            self.run_voter(context, sync, Voter::advance)?;
        }
        Ok(())
    }

    /// A signer that has seen conflicting certificates signs nothing more (rule R3).
    pub fn get_deadline(&self, state: &ChainState) -> Option<Duration> {
        let deadline = if self.is_stale { Some(Duration::ZERO) } else { self.voter.get_deadline() };
        deadline.filter(|_| !state.is_halted() && !state.is_below_trusted_checkpoint())
    }

    fn run_voter(
        &mut self,
        context: &mut Context<'_>,
        sync: &mut Synchronizer,
        call: impl FnOnce(&mut Voter, &mut Environment<'_>) -> StoreResult<()>,
    ) -> StoreResult<()> {
        if context.state.is_halted() {
            return Ok(());
        }
        // Rule C13. A retired committee's answers must not recover a guard.
        if context.state.is_below_trusted_checkpoint() {
            self.is_start_deferred = true;
            return Ok(());
        }
        if std::mem::take(&mut self.is_start_deferred) {
            self.voter.set_start_time(context.now);
        }
        self.call_voter(context, call)?;
        while let Some(output) = self.voter.poll_output() {
            self.perform_output(context, sync, output)?;
        }
        Ok(())
    }

    fn complete_request(
        &mut self,
        context: &mut Context<'_>,
        id: RequestId,
        completion: VoterCompletion,
    ) -> StoreResult<()> {
        self.call_voter(context, |voter, environment| {
            voter.handle_completion(environment, id, completion)
        })
    }

    fn call_voter(
        &mut self,
        context: &mut Context<'_>,
        call: impl FnOnce(&mut Voter, &mut Environment<'_>) -> StoreResult<()>,
    ) -> StoreResult<()> {
        let (mut chain, height_context, certificates) = context.state.split_for_voter();
        let mut environment = Environment {
            now: context.now,
            chain: &mut chain,
            context: height_context,
            certificates,
        };
        call(&mut self.voter, &mut environment)
    }

    fn perform_output(
        &mut self,
        context: &mut Context<'_>,
        sync: &mut Synchronizer,
        output: VoterOutput,
    ) -> StoreResult<()> {
        let find_link = |context: &Context<'_>, member: Option<PublicKey>| {
            member.and_then(|member| context.peers.get_signer_links(&member).last().copied())
        };
        match output {
            VoterOutput::Sign { id, request } => {
                let response = self.signer.handle_request(&request);
                self.complete_request(context, id, VoterCompletion::Signed(response))?;
            }
            VoterOutput::Persist { id, checkpoint } => {
                context.state.split_for_voter().0.make_durable(&checkpoint)?;
                self.complete_request(context, id, VoterCompletion::Persisted)?;
            }
            VoterOutput::Verify { id, request } => {
                let response = request.run(&*context.state.scheme);
                self.complete_request(context, id, VoterCompletion::Verified(response))?;
            }
            VoterOutput::Send { recipients, message: VoterMessage::Answer(answer) } => {
                for recipient in &recipients {
                    send_answer(context.now, context.peers, recipient, &answer);
                }
            }
            VoterOutput::Send { recipients, message } => {
                let message = Message::Voter(Arc::new(message));
                for recipient in &recipients {
                    context.peers.send_to_signer(recipient, &message);
                }
            }
            VoterOutput::Certified(verified) => {
                let certificate = Arc::new(Certificate::clone(&verified));
                if context.state.certificates.add_verified(verified)? == Outcome::Appended {
                    sync.note_new_data();
                    send_to_members(context, certificate);
                }
            }
            VoterOutput::CertificateSeen { source, certificate } => {
                sync.handle_certificate(
                    context,
                    find_link(context, source),
                    Arc::new(certificate),
                )?;
            }
            VoterOutput::MemberBehind { member, height } => {
                // The newest certificate makes the member fetch those in between.
                let newest_height = context.state.get_certified_height();
                if newest_height >= height
                    && let Some(newest) =
                        context.state.certificates.get_certificate(newest_height)?
                {
                    context.peers.send_to_signer(&member, &Message::Certificate(Arc::new(newest)));
                }
            }
            VoterOutput::MemberAhead { member, height } => {
                if let Some(connection) = find_link(context, Some(member)) {
                    sync.note_certified_height(context, connection, height);
                }
            }
            VoterOutput::FetchBlock { hash, source } => {
                sync.need_block(context.now, hash, find_link(context, source));
            }
            VoterOutput::Misbehavior { member, reason } => {
                // The link stays open: both ends would redial it, at the cost of a handshake.
                context.peers.emit(Event::MemberIgnored { member, reason: reason.to_string() });
            }
            VoterOutput::DoubleSigned(evidence) => {
                let (key, mut committees) = (evidence.public_key, context.state.iter_committees());
                let index = committees.find_map(|committee| committee.find_member(&key));
                let due_at = context.now + EVIDENCE_DELAY_PER_INDEX * index.map_or(0, u32::from);
                let (_, pending) = self.pending_evidence.entry(key).or_insert((due_at, Vec::new()));
                pending.extend((pending.len() < MAX_PENDING_EVIDENCE).then_some(*evidence));
            }
            VoterOutput::Signed { kind, height, round, checkpoint_hash } => {
                context.peers.emit(Event::Signed { kind, height, round, checkpoint_hash });
            }
        }
        Ok(())
    }

    /// Queues the evidence that is due.
    pub fn submit_evidence(&mut self, now: Duration, state: &ChainState) {
        let due = self.pending_evidence.extract_if(.., |_, (due_at, _)| *due_at <= now);
        let is_valid = |it: &DoubleSignEvidence| it.verify(&*state.scheme, &state.chain_id).is_ok();
        let valid = due.filter_map(|(_, (_, pending))| pending.into_iter().find(is_valid));
        for evidence in Vec::from_iter(valid) {
            self.queue_transaction(state, Action::SubmitEvidence(Box::new(evidence)));
        }
    }

    /// Queues `resume_stake` if this signer is suspended and able to sign again.
    pub fn resume_stake(&mut self, now: Duration, state: &ChainState) -> StoreResult<()> {
        if now < self.resume_at || state.is_behind() {
            return Ok(());
        }
        self.resume_at = now + RESUME_INTERVAL;
        let signer = &self.signer;
        let public_key = signer.get_public_key();
        let stake = state.ledger.get_stake(&public_key, StateView::Final)?;
        if let Some(suspended_term) = stake.and_then(|stake| stake.suspended_term)
            && matches!(self.voter.get_status().state, VoterState::Active | VoterState::SignOnly)
        {
            let proof = Box::new(signer.sign_resume(suspended_term));
            self.queue_transaction(
                state,
                Action::ResumeStake { public_key, suspended_term, proof },
            );
        }
        Ok(())
    }

    /// Signs an action that carries its own authorization. The sender is derived from the action, so
    /// that repeating it yields the same transaction.
    fn queue_transaction(&mut self, state: &ChainState, action: Action) {
        let sender = AccountKey::from_seed(hash_value("pawl/throwaway-account", &action).0);
        self.transactions.push(sender.sign_transaction(&state.chain_id, 0, action));
    }
}

/// Sends `answer` on each link of `recipient`, and adds what this node knows of other processes with
/// that key. Rule G7.
fn send_answer(now: Duration, peers: &mut Peers, recipient: &PublicKey, answer: &Answer) {
    let links = peers.get_signer_links(recipient).iter().filter_map(|&connection| {
        peers.get(connection).map(|peer| (connection, peer.instance_id, peer.last_received_at))
    });
    let links = Vec::from_iter(links);
    for &(connection, instance_id, _) in &links {
        let other_links = links.iter().filter(|(_, other_id, _)| *other_id != instance_id);
        let idle_times = other_links.map(|&(_, _, received_at)| now.saturating_sub(received_at));
        let other_process_idle_ms = idle_times.min().map(|time| time.as_millis() as u64);
        let answer = Box::new(Answer { other_process_idle_ms, ..answer.clone() });
        peers.send(connection, Message::Voter(Arc::new(VoterMessage::Answer(answer))));
    }
}

/// Sends a certificate that this signer aggregated to every member, then to the other relay peers.
fn send_to_members(context: &mut Context<'_>, certificate: Arc<Certificate>) {
    let message = Message::Certificate(certificate.clone());
    let signers = context.peers.iter().filter(|(_, peer)| !peer.is_relay);
    for connection in Vec::from_iter(signers.map(|(connection, _)| connection)) {
        context.peers.send(connection, message.clone());
    }
    relay_certificate(context.peers, certificate);
}
