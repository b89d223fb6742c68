//! Checks of incoming messages, and their effect on the current height.

use pawl_certificate::{Checkpoint, DoubleSignEvidence, MemberIndex, PublicKey, Signature};
use pawl_signer::{Evidence, Phase, Quorum, Statement, VerifiedQuorum, Vote};
use pawl_store::StoreResult;

use super::{
    Proposal, SignVote, Step, VoterMessage, VoterOutput,
    instance::{Candidate, Verdict, VerifiedEvidence},
    peers::{HINT_INTERVAL, Hint},
};

/// Distinct Sign votes that are kept per member, so that an invalid one hides no valid pair.
const MAX_SIGN_VOTES: usize = 4;
/// Decades of failed rounds. Keeps every round far below `u32::MAX`, which has no successor.
const MAX_QUORUM_ROUND: u32 = 1 << 31;

impl Step<'_> {
    pub fn receive_message(&mut self, sender: PublicKey, message: VoterMessage) -> StoreResult<()> {
        let height = match message {
            VoterMessage::Query { nonce } => return self.answer_query(sender, nonce),
            VoterMessage::Answer(answer) => {
                self.receive_answer(sender, *answer);
                return Ok(());
            }
            VoterMessage::Ping { sent_at_ns } => {
                let message = VoterMessage::Pong { sent_at_ns };
                self.outputs.push_back(VoterOutput::Send { recipients: vec![sender], message });
                return Ok(());
            }
            _ => message.get_height().unwrap_or(0),
        };
        let member = self.committee.find_member(&sender);
        if height > self.instance.height {
            self.keep_future_message(sender, member.is_some(), height, message);
            return Ok(());
        }
        let Some(member) = member else { return Ok(()) };
        match &message {
            VoterMessage::Participation { height, signature } => {
                self.receive_participation(member, *height, *signature);
                return Ok(());
            }
            VoterMessage::Pong { sent_at_ns } => {
                self.receive_pong(*sent_at_ns);
                return Ok(());
            }
            VoterMessage::Sign { vote, .. } => self.remember_sign(member, vote),
            VoterMessage::Vote { vote, .. } => self.remember_vote(sender, vote),
            _ => {}
        }
        if height < self.instance.height {
            self.hint_member_behind(sender, height);
        } else if self.is_deciding() && !self.peers.culprits.contains_key(&sender) {
            self.receive_current_message(member, message)?;
        }
        Ok(())
    }

    fn receive_current_message(
        &mut self,
        member: MemberIndex,
        message: VoterMessage,
    ) -> StoreResult<()> {
        match message {
            VoterMessage::Report { eligible, .. } => {
                self.instance.reports.insert(member, eligible);
            }
            VoterMessage::Proposal(proposal) => self.receive_proposal(member, *proposal)?,
            VoterMessage::Vote { vote, prepared } => {
                if let Some(evidence) = prepared {
                    self.receive_evidence(member, *evidence);
                }
                self.count_vote(member, vote);
                self.hint_round(member, vote.statement.round);
            }
            VoterMessage::Quorum(evidence) => {
                if evidence.quorum.statement.phase == Phase::Commit {
                    self.instance.sign_requests.insert(member);
                }
                self.receive_evidence(member, *evidence);
            }
            VoterMessage::TimeoutQuorum(quorum) => self.receive_timeout_quorum(member, *quorum),
            VoterMessage::Sign { vote, commit_quorum } => {
                if let Some(quorum) = commit_quorum {
                    let checkpoint = vote.checkpoint.clone();
                    self.receive_evidence(member, Evidence { checkpoint, quorum: *quorum });
                }
                self.count_sign(member, *vote);
            }
            VoterMessage::Participation { .. }
            | VoterMessage::Query { .. }
            | VoterMessage::Answer(_)
            | VoterMessage::Ping { .. }
            | VoterMessage::Pong { .. } => {}
        }
        Ok(())
    }

    fn keep_future_message(
        &mut self,
        sender: PublicKey,
        is_member: bool,
        height: u64,
        message: VoterMessage,
    ) {
        // Reports and timeouts are sent one height in advance.
        let lead = match &message {
            VoterMessage::Report { .. } => 2,
            VoterMessage::Vote { vote, .. } if vote.statement.phase == Phase::Timeout => 2,
            _ => 1,
        };
        let executed_height = height.saturating_sub(lead);
        if executed_height > self.certificates.get_newest().height
            && self.peers.take_hint(Hint::Ahead, sender, self.now)
        {
            let output = VoterOutput::MemberAhead { member: sender, height: executed_height };
            self.outputs.push_back(output);
        }
        self.future.add_message(sender, is_member, message);
    }

    fn hint_member_behind(&mut self, member: PublicKey, height: u64) {
        // The slowest third of the votes of every height arrives after its certificate.
        let is_merely_late = height + 1 == self.instance.height
            && self.now < self.instance.started_at + HINT_INTERVAL;
        if !is_merely_late
            && member != self.signer.get_public_key()
            && self.peers.take_hint(Hint::Behind, member, self.now)
        {
            let height = height.saturating_sub(1);
            self.outputs.push_back(VoterOutput::MemberBehind { member, height });
        }
    }

    /// Shows a member that still votes in an earlier `round` why this voter has left it.
    fn hint_round(&mut self, member: MemberIndex, round: u32) {
        if round < self.instance.round
            && self.now >= self.instance.pacemaker.round_started_at + HINT_INTERVAL
            && let Some(message) = self.create_round_proof()
            && self.peers.take_hint(Hint::Behind, self.get_key(member), self.now)
        {
            self.send_to_others(&[member], message);
        }
    }

    pub fn create_round_proof(&self) -> Option<VoterMessage> {
        match (&self.instance.timeout_quorum, &self.instance.prepared) {
            (Some(quorum), _) => Some(VoterMessage::TimeoutQuorum(Box::new(quorum.to_quorum()))),
            (None, prepared) => Some(VoterMessage::Quorum(prepared.as_ref()?.to_evidence())),
        }
    }

    fn remember_vote(&mut self, sender: PublicKey, vote: &Vote) {
        let get_position =
            |Vote { statement, .. }: &Vote| (statement.height, statement.round, statement.phase);
        if vote.statement.phase != Phase::Timeout
            && self.peers.newest_votes.get(&sender).map(get_position) < Some(get_position(vote))
        {
            self.peers.newest_votes.insert(sender, *vote);
        }
    }

    /// Rule A15.
    fn remember_sign(&mut self, member: MemberIndex, vote: &SignVote) {
        let public_key = self.get_key(member);
        let height = vote.checkpoint.height;
        let votes = self.peers.newest_signs.entry(public_key).or_default();
        votes.retain(|known| known.checkpoint.height >= height);
        if votes.iter().any(|known| known.checkpoint.height > height || known == vote) {
            return;
        }
        // A vote that is not kept is no evidence, but it still excludes its sender.
        let is_kept = votes.len() < MAX_SIGN_VOTES;
        votes.extend(is_kept.then(|| vote.clone()));
        let mut rivals =
            votes.iter().filter(|known| known.checkpoint != vote.checkpoint).peekable();
        if rivals.peek().is_none() {
            return;
        }
        if is_kept && *self.peers.evidence_heights.entry(public_key).or_insert(height) == height {
            self.outputs.extend(rivals.map(|known| {
                VoterOutput::DoubleSigned(Box::new(DoubleSignEvidence {
                    public_key,
                    first: known.checkpoint.clone(),
                    first_signature: known.signature,
                    second: vote.checkpoint.clone(),
                    second_signature: vote.signature,
                }))
            }));
        }
        self.report_misbehavior(
            member,
            format!("sent Sign for two checkpoints at height {height}"),
        );
    }

    fn count_vote(&mut self, member: MemberIndex, Vote { statement, signature }: Vote) {
        let instance = &mut *self.instance;
        if instance.needs_votes(&statement)
            && instance.voters.entry((statement.round, statement.phase)).or_default().insert(member)
        {
            let shares = instance.votes.entry(statement).or_default();
            shares.add_share(self.committee, member, signature);
            shares.sum_group(self.scheme);
        }
    }

    /// `remember_sign` has made a culprit of any member that names a second checkpoint.
    fn count_sign(&mut self, member: MemberIndex, SignVote { checkpoint, signature }: SignVote) {
        if self.is_child(&checkpoint) {
            let entry = self.instance.signs.entry(checkpoint.compute_hash());
            let (_, shares) = entry.or_insert_with(|| (checkpoint, Default::default()));
            shares.add_share(self.committee, member, signature);
            shares.sum_group(self.scheme);
        }
    }

    /// Verifies a quorum from `member`, and checks it for a vote that the guard lacks.
    fn verify_quorum(&mut self, member: MemberIndex, quorum: Quorum) -> Option<VerifiedQuorum> {
        if quorum.statement.round > MAX_QUORUM_ROUND {
            let reason = format!("sent a quorum for round {}", quorum.statement.round);
            self.report_misbehavior(member, reason);
            return None;
        }
        match quorum.verify(self.scheme, self.committee) {
            Ok(quorum) => {
                if self.term.own_index.is_some_and(|index| quorum.signers.contains(index))
                    && self
                        .signer
                        .get_record()
                        .is_some_and(|record| record.lacks_vote(&quorum.statement))
                {
                    self.discard_stale_guard();
                }
                Some(quorum)
            }
            Err(error) => {
                self.report_misbehavior(member, format!("sent an invalid quorum: {error}"));
                None
            }
        }
    }

    /// Verifies that `quorum` is a quorum of `phase` for `checkpoint`.
    fn verify_support(
        &mut self,
        member: MemberIndex,
        phase: Phase,
        checkpoint: &Checkpoint,
        quorum: Quorum,
    ) -> Option<VerifiedQuorum> {
        if quorum.statement != Statement::for_checkpoint(phase, quorum.statement.round, checkpoint)
        {
            self.report_misbehavior(member, "sent a quorum with another checkpoint".into());
            return None;
        }
        let known = self.instance.prepared.as_ref().map(|prepared| &prepared.quorum);
        let known = known.filter(|known| known.statement == quorum.statement).cloned();
        known.or_else(|| self.verify_quorum(member, quorum))
    }

    fn receive_evidence(&mut self, member: MemberIndex, Evidence { checkpoint, quorum }: Evidence) {
        let Statement { phase, round, .. } = quorum.statement;
        let is_new = match phase {
            Phase::Prepare => self.instance.get_prepared_round() < Some(round),
            Phase::Commit => self.instance.decided.is_none(),
            Phase::Timeout => false,
        };
        if is_new
            && self.is_child(&checkpoint)
            && let Some(quorum) = self.verify_support(member, phase, &checkpoint, quorum)
        {
            self.adopt_evidence(VerifiedEvidence { checkpoint, quorum });
        }
    }

    fn receive_timeout_quorum(&mut self, member: MemberIndex, quorum: Quorum) {
        let round = quorum.statement.round;
        if quorum.statement == Statement::for_timeout(self.instance.height, round)
            && round >= self.instance.round
            && let Some(quorum) = self.verify_quorum(member, quorum)
        {
            self.adopt_timeout_quorum(quorum);
        }
    }

    /// Rule A5.
    fn receive_proposal(&mut self, member: MemberIndex, proposal: Proposal) -> StoreResult<()> {
        let Proposal { round, checkpoint, signature, timeout_quorum, prepare_quorum } = proposal;
        if member != self.get_proposer(round) || checkpoint.parent_hash != self.context.parent_hash
        {
            return Ok(());
        }
        if let Some(quorum) = timeout_quorum {
            self.receive_timeout_quorum(member, quorum);
        }
        if let Some(signature) = signature {
            self.count_proposal_vote(member, round, &checkpoint, signature);
        }
        if round != self.instance.round || self.instance.candidate.is_some() {
            return Ok(());
        }
        let prepare_quorum = if let Some(quorum) = prepare_quorum {
            if quorum.statement.round >= round || !self.is_child(&checkpoint) {
                self.report_misbehavior(member, "proposed with an inapplicable quorum".into());
                return Ok(());
            }
            let Some(quorum) = self.verify_support(member, Phase::Prepare, &checkpoint, quorum)
            else {
                return Ok(());
            };
            let evidence =
                VerifiedEvidence { checkpoint: checkpoint.clone(), quorum: quorum.clone() };
            self.adopt_evidence(evidence);
            Some(quorum)
        } else if let Some(field) = self.find_invalid_field(member, round, &checkpoint)? {
            self.report_misbehavior(member, format!("proposed a checkpoint with invalid {field}"));
            return Ok(());
        } else {
            None
        };
        self.adopt_candidate(Candidate::new(checkpoint, prepare_quorum, Verdict::Pending));
        Ok(())
    }

    fn count_proposal_vote(
        &mut self,
        member: MemberIndex,
        round: u32,
        checkpoint: &Checkpoint,
        signature: Signature,
    ) {
        let statement = Statement::for_checkpoint(Phase::Prepare, round, checkpoint);
        let vote = Vote { statement, signature };
        self.remember_vote(self.get_key(member), &vote);
        self.count_vote(member, vote);
    }
}
