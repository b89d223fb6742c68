//! This voter's Prepare, Commit and Sign votes. Rules A6 to A8 and A18.
//!
//! A vote has three steps: its data is made durable, the guard records and signs it, and it is sent.
//! Each step starts only at the completion of the one before.

use std::{collections::BTreeSet, time::Duration};

use pawl_certificate::{Checkpoint, Hash, MemberIndex, Signature, SignerSet};
use pawl_signer::{Phase, SignRequest, Statement, VerifiedQuorum, Vote};
use tracing::debug;

use super::{
    InstanceRequest,
    rounds::{RoundState, Verdict, VerifiedEvidence},
};
use crate::{
    Proposal, SignVote, VoteKind, VoterMessage, VoterOutput,
    outbox::{Observation, Outbox},
    requests::Purpose,
    startup::is_staleness_check_pending,
    view::View,
};

/// Identifies a vote of this voter, with all on which the guard's decision depends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum VoteId {
    /// `quorum_round` is the round of the prepare quorum that is shown to release a lock.
    Prepare {
        statement: Statement,
        quorum_round: Option<u32>,
    },
    Commit {
        statement: Statement,
    },
    Sign {
        checkpoint_hash: Hash,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct VoteCaster {
    /// Whether the parent's certificate is durable.
    is_parent_durable: bool,
    /// The Prepare vote whose blocks are durable.
    durable_prepare: Option<Statement>,
    /// This voter's newest Prepare or Commit vote in the current round.
    own_vote: Option<Vote>,
    own_sign: Option<Signature>,
    is_late_sign_requested: bool,
    /// When the vote that awaits its quorum was first sent.
    vote_sent_at: Option<Duration>,
    /// Members that have asked for this voter's Sign signature and have not been sent it.
    sign_requests: BTreeSet<MemberIndex>,
    sign_recipients: SignerSet,
}

impl VoteCaster {
    pub fn start_round(&mut self) {
        (self.durable_prepare, self.own_vote, self.vote_sent_at) = (None, None, None);
    }

    pub fn get_own_vote(&self) -> Option<Vote> {
        self.own_vote
    }

    pub fn has_voted(&self) -> bool {
        self.own_vote.is_some() || self.own_sign.is_some()
    }

    /// Returns the most advanced vote that the rules allow and this voter has not cast.
    pub fn select_vote<'a>(
        &self,
        view: &View,
        rounds: &'a RoundState,
    ) -> Option<(VoteId, &'a Checkpoint)> {
        if let Some(VerifiedEvidence { checkpoint, quorum }) = &rounds.decided {
            if self.own_sign.is_none() && view.may_sign() {
                let checkpoint_hash = quorum.statement.checkpoint_hash;
                return Some((VoteId::Sign { checkpoint_hash }, checkpoint));
            }
            // Only a later round may need this voter's weight.
            if quorum.statement.round >= rounds.round {
                return None;
            }
        }
        if !view.is_active() {
            return None;
        }
        let own_phase = self.own_vote.map(|vote| vote.statement.phase);
        if let Some(prepared) = rounds.prepared.as_ref().filter(|_| rounds.is_round_prepared()) {
            let statement = Statement { phase: Phase::Commit, ..prepared.quorum.statement };
            let is_new = own_phase != Some(Phase::Commit);
            return is_new.then_some((VoteId::Commit { statement }, &prepared.checkpoint));
        }
        let candidate = rounds.candidate.as_ref()?;
        let (round, checkpoint_hash) = (rounds.round, candidate.checkpoint_hash);
        let statement =
            Statement { phase: Phase::Prepare, height: view.height, round, checkpoint_hash };
        let quorum_round = rounds.find_prepare_quorum().map(|quorum| quorum.statement.round);
        (own_phase.is_none() && candidate.verdict == Verdict::Accepted)
            .then_some((VoteId::Prepare { statement, quorum_round }, &candidate.checkpoint))
    }

    /// Requests the next step of a result of [`Self::select_vote`].
    pub fn request_vote(
        &self,
        view: &View,
        rounds: &RoundState,
        vote: VoteId,
        checkpoint: &Checkpoint,
        outbox: &mut Outbox,
    ) {
        let is_durable = match vote {
            VoteId::Prepare { statement, .. } => self.durable_prepare == Some(statement),
            VoteId::Commit { .. } | VoteId::Sign { .. } => self.is_parent_durable,
        };
        if !is_durable {
            let purpose = InstanceRequest::Persist(vote).at_height(view.height);
            return outbox.request_persistence(view, purpose, checkpoint);
        }
        // One at a time, of any height: a slow guard skips outdated votes instead of queueing them.
        let is_guard_busy = outbox.requests.has_pending(view.now, |purpose| {
            matches!(purpose, Purpose::Instance { request: InstanceRequest::Vote(_), .. })
        });
        if !is_guard_busy && !is_staleness_check_pending(view, outbox) {
            let purpose = InstanceRequest::Vote(vote).at_height(view.height);
            outbox.request_signature(view, purpose, || {
                create_request(view, rounds, vote, checkpoint)
            });
        }
    }

    /// Has the guard sign the decided checkpoint, if its certificate arrived while the guard was busy.
    /// The last signed height of a member with a slower disk would otherwise never advance. Rule A18.
    pub fn request_late_sign(&mut self, view: &View, rounds: &RoundState, outbox: &mut Outbox) {
        let is_sign = |purpose: &Purpose| {
            matches!(
                purpose,
                Purpose::Instance { request: InstanceRequest::Vote(VoteId::Sign { .. }), .. }
            )
        };
        if !self.is_late_sign_requested
            && self.is_parent_durable
            && let Some((vote @ VoteId::Sign { .. }, checkpoint)) = self.select_vote(view, rounds)
            && checkpoint == view.certificates.get_newest()
            && view.certificates.get_conflict().is_none()
        {
            self.is_late_sign_requested = true;
            if !outbox.requests.has_pending(view.now, is_sign)
                && !is_staleness_check_pending(view, outbox)
            {
                let purpose = InstanceRequest::Vote(vote).at_height(view.height);
                outbox.request_signature(view, purpose, || {
                    create_request(view, rounds, vote, checkpoint)
                });
            }
        }
    }

    pub fn complete_persistence(&mut self, rounds: &RoundState, vote: VoteId) {
        self.is_parent_durable = true;
        if let VoteId::Prepare { statement, .. } = vote
            && statement.round == rounds.round
        {
            self.durable_prepare = Some(statement);
        }
    }

    /// Sends a vote that the guard has signed, and returns true, unless it has become outdated.
    pub fn complete_vote(
        &mut self,
        view: &View,
        rounds: &RoundState,
        vote: VoteId,
        signature: Signature,
        outbox: &mut Outbox,
    ) -> bool {
        let own_index = view.own_index.expect("only a member requests votes");
        let (kind, round, checkpoint_hash, message) = match vote {
            VoteId::Sign { checkpoint_hash } if view.may_sign() => {
                let decided = rounds.decided.as_ref().expect("Sign follows a decision");
                assert_eq!(decided.quorum.statement.checkpoint_hash, checkpoint_hash);
                self.own_sign = Some(signature);
                // The next proposer then has the certificate one network delay earlier.
                self.sign_requests.extend(list_collectors(view, rounds.round));
                self.sign_requests.extend(view.get_next_proposer());
                (VoteKind::Sign, None, checkpoint_hash, checkpoint_hash)
            }
            VoteId::Prepare { statement, .. } | VoteId::Commit { statement }
                if view.is_active()
                    && statement.round == rounds.round
                    && self.own_vote.is_none_or(|vote| vote.statement.phase < statement.phase) =>
            {
                self.own_vote = Some(Vote { statement, signature });
                let is_prepare = statement.phase == Phase::Prepare;
                let kind = if is_prepare { VoteKind::Prepare } else { VoteKind::Commit };
                let message = statement.compute_signing_hash(&view.context.parent.chain_id);
                (kind, Some(statement.round), statement.checkpoint_hash, message)
            }
            _ => {
                debug!(?vote, round = rounds.round, "dropped a vote that was signed too late");
                return false;
            }
        };
        self.vote_sent_at = Some(view.now);
        // The next quorum or certificate to verify is most likely for the same message.
        view.scheme.remember_own_signature(&view.get_key(own_index), &message, &signature);
        let is_proposal = kind == VoteKind::Prepare && view.is_own(view.get_proposer(rounds.round));
        for kind in is_proposal.then_some(VoteKind::Propose).into_iter().chain([kind]) {
            outbox.push_output(VoterOutput::Signed {
                kind,
                height: view.height,
                round,
                checkpoint_hash,
            });
        }
        if let Some(vote) = self.own_vote.filter(|_| kind != VoteKind::Sign) {
            let prepared =
                view.latency.is_slow().then(|| rounds.create_prepare_evidence()).flatten();
            let collectors = list_collectors(view, rounds.round);
            outbox.send_message(view, &collectors, VoterMessage::Vote { vote, prepared });
        }
        true
    }

    /// Reports the latency, if `statement` is that of the vote that awaits its quorum. Rule A11.
    pub fn observe_quorum(&mut self, view: &View, statement: &Statement, outbox: &mut Outbox) {
        if self.own_vote.is_some_and(|vote| vote.statement == *statement)
            && let Some(sent_at) = self.vote_sent_at.take()
        {
            // At a drain height, Commit and Sign outweigh Prepare, which queues behind older votes.
            let is_doubled = view.is_drain_height() && statement.phase == Phase::Commit;
            for _ in 0..1 + usize::from(is_doubled) {
                outbox
                    .push_observation(Observation::LatencySample(view.now.saturating_sub(sent_at)));
            }
        }
    }

    /// Returns when the Sign vote was sent, if it awaits the certificate.
    pub fn get_sign_time(&self) -> Option<Duration> {
        self.own_sign.and(self.vote_sent_at)
    }

    /// Sends `member` the Sign vote, as soon as there is one.
    pub fn add_sign_recipient(&mut self, member: MemberIndex) {
        self.sign_requests.insert(member);
    }

    /// Sends the Sign vote once to each member that needs it. Returns whether there was one.
    pub fn send_sign_vote(
        &mut self,
        view: &View,
        rounds: &RoundState,
        outbox: &mut Outbox,
    ) -> bool {
        if self.own_sign.is_none() || !view.may_sign() {
            return false;
        }
        let mut recipients = Vec::from_iter(std::mem::take(&mut self.sign_requests));
        recipients.retain(|&member| self.sign_recipients.insert(member));
        if !recipients.is_empty()
            && let Some(message) = self.create_sign_message(rounds, view.latency.is_slow())
        {
            outbox.send_message(view, &recipients, message);
        }
        !recipients.is_empty()
    }

    pub fn create_sign_message(
        &self,
        rounds: &RoundState,
        has_commit_quorum: bool,
    ) -> Option<VoterMessage> {
        let (signature, decided) = self.own_sign.zip(rounds.decided.as_ref())?;
        Some(VoterMessage::Sign {
            vote: Box::new(SignVote { checkpoint: decided.checkpoint.clone(), signature }),
            commit_quorum: has_commit_quorum.then(|| Box::new(decided.quorum.to_quorum())),
        })
    }

    /// Returns this voter's proposal with its Prepare vote, if any, while it awaits the prepare quorum.
    pub fn create_proposal_message(&self, rounds: &RoundState) -> Option<VoterMessage> {
        let candidate = rounds.candidate.as_ref().filter(|candidate| candidate.is_announced)?;
        self.own_vote.is_none_or(|vote| vote.statement.phase == Phase::Prepare).then(|| {
            VoterMessage::Proposal(Box::new(Proposal {
                round: rounds.round,
                checkpoint: candidate.checkpoint.clone(),
                signature: self.own_vote.map(|vote| vote.signature),
                timeout_quorum: rounds.timeout_quorum.as_ref().map(VerifiedQuorum::to_quorum),
                prepare_quorum: candidate.prepare_quorum.as_ref().map(VerifiedQuorum::to_quorum),
            }))
        })
    }
}

fn create_request(
    view: &View,
    rounds: &RoundState,
    vote: VoteId,
    checkpoint: &Checkpoint,
) -> SignRequest {
    assert!(view.is_child(checkpoint), "{vote:?} is not for height {}", view.height);
    let (parent, checkpoint) = (view.parent_certificate.cloned(), Box::new(checkpoint.clone()));
    let copy_quorum = |evidence: &Option<VerifiedEvidence>| {
        Box::new(evidence.as_ref().expect("the vote was selected on this quorum").quorum.clone())
    };
    match vote {
        VoteId::Prepare { statement, .. } => SignRequest::Prepare {
            parent,
            checkpoint,
            round: statement.round,
            prepare_quorum: rounds.find_prepare_quorum().cloned().map(Box::new),
            timeout_quorum: rounds.timeout_quorum.clone().map(Box::new),
        },
        VoteId::Commit { .. } => SignRequest::Commit {
            parent,
            checkpoint,
            prepare_quorum: copy_quorum(&rounds.prepared),
        },
        VoteId::Sign { .. } => SignRequest::Checkpoint {
            parent,
            checkpoint,
            commit_quorum: copy_quorum(&rounds.decided),
        },
    }
}

/// Returns the recipients of a new vote. A voter counts its own, in case others send to all.
fn list_collectors(view: &View, round: u32) -> Vec<MemberIndex> {
    let is_slow = view.latency.is_slow();
    if is_slow && !view.is_drain_height() {
        return view.list_members();
    }
    let mut collectors = view.list_round_collectors(round, is_slow);
    // A quorum needs slower members than this one, and the proposer may be one of them.
    if !is_slow && view.latency.has_sustained_latency() {
        collectors.extend(view.list_backup_collectors(round));
    }
    view.own_index.into_iter().chain(collectors).collect()
}
