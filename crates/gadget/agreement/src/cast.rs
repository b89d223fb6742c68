//! This voter's Prepare, Commit and Sign votes.
//!
//! A refusal by the guard needs no handling here: no signature exists, and the status shows a failure.

use pawl_certificate::{Checkpoint, Hash, MemberIndex, Signature};
use pawl_signer::{Phase, VerifiedQuorum, Vote};
use pawl_store::StoreResult;

use super::{
    Proposal, SignVote, Step, VoteKind, VoterMessage, VoterOutput,
    instance::{Verdict, VerifiedEvidence},
};

/// On a slow network, every this many heights votes go to a few collectors and not to all members,
/// in case that traffic is itself what keeps overloaded machines slow.
const DRAIN_PERIOD: u64 = 16;
const DRAIN_COLLECTOR_COUNT: u32 = 16;

impl Step<'_> {
    /// Casts at most one vote, and returns whether it did.
    pub fn cast_votes(&mut self) -> StoreResult<bool> {
        if self.may_sign() && self.cast_sign()? {
            return Ok(true);
        }
        let instance = &*self.instance;
        // A later round may need this voter's weight even though it has decided.
        let decided_round = instance.decided.as_ref().map(VerifiedEvidence::get_round);
        let own_phase = instance.own_vote.map(|vote| vote.statement.phase);
        if decided_round >= Some(instance.round) || !self.is_active() {
            Ok(false)
        } else if instance.get_prepared_round() == Some(instance.round) {
            Ok(own_phase != Some(Phase::Commit) && self.cast_commit()?)
        } else {
            Ok(own_phase.is_none() && self.accept_candidate()? && self.cast_prepare()?)
        }
    }

    /// Returns whether the round's proposal may be prepared. Rule A6.
    fn accept_candidate(&mut self) -> StoreResult<bool> {
        let Some(candidate) = &self.instance.candidate else { return Ok(false) };
        if candidate.verdict != Verdict::Pending {
            return Ok(candidate.verdict == Verdict::Accepted);
        }
        let checkpoint = candidate.checkpoint.clone();
        let verdict = match self.find_prepare_quorum() {
            Some(_) => Verdict::Accepted,
            None => self.check_blocks(&checkpoint)?,
        };
        if verdict == Verdict::Accepted {
            self.make_blocks_durable(&checkpoint)?;
        }
        if let Some(candidate) = &mut self.instance.candidate {
            candidate.verdict = verdict;
        }
        Ok(verdict == Verdict::Accepted)
    }

    /// Returns the highest known prepare quorum for the round's proposal.
    fn find_prepare_quorum(&self) -> Option<&VerifiedQuorum> {
        let candidate = self.instance.candidate.as_ref()?;
        let highest = self.instance.prepared.as_ref().map(|prepared| &prepared.quorum);
        highest
            .filter(|quorum| quorum.statement.checkpoint_hash == candidate.checkpoint_hash)
            .or(candidate.prepare_quorum.as_ref())
    }

    pub fn make_blocks_durable(&mut self, checkpoint: &Checkpoint) -> StoreResult<()> {
        self.chain.make_durable(checkpoint)?;
        self.instance.is_parent_durable = true;
        Ok(())
    }

    /// Prepares for a vote that is cast on a quorum alone, possibly without the blocks.
    fn make_parent_durable(&mut self, checkpoint: &Checkpoint) -> StoreResult<()> {
        if self.instance.is_parent_durable {
            return Ok(());
        }
        if !self.is_held(&checkpoint.pivot_hash)? {
            self.fetch_block(checkpoint.pivot_hash, self.get_proposer(self.instance.round));
        }
        self.make_blocks_durable(checkpoint)
    }

    fn cast_prepare(&mut self) -> StoreResult<bool> {
        let Some(candidate) = self.instance.candidate.clone() else { return Ok(false) };
        self.make_parent_durable(&candidate.checkpoint)?;
        let prepare_quorum = self.find_prepare_quorum().cloned();
        let Ok(vote) = self.signer.sign_prepare(
            self.instance.parent_certificate.as_ref(),
            &candidate.checkpoint,
            self.instance.round,
            prepare_quorum.as_ref(),
            self.instance.timeout_quorum.as_ref(),
        ) else {
            return Ok(false);
        };
        self.instance.own_vote = Some(vote);
        if let Some(proposal) = self.create_proposal_message() {
            self.report_signature(
                VoteKind::Propose,
                Some(vote.statement.round),
                candidate.checkpoint_hash,
            );
            if !candidate.is_announced {
                self.broadcast_message(proposal);
            }
        }
        self.send_vote(VoteKind::Prepare, vote);
        Ok(true)
    }

    /// Returns this voter's proposal, while it awaits the prepare quorum.
    pub fn create_proposal_message(&self) -> Option<VoterMessage> {
        let instance = &*self.instance;
        let candidate = instance.candidate.as_ref()?;
        let is_open = match instance.own_vote {
            Some(vote) => vote.statement.phase == Phase::Prepare,
            None => candidate.is_announced,
        };
        (is_open && self.is_own(self.get_proposer(instance.round))).then(|| {
            VoterMessage::Proposal(Box::new(Proposal {
                round: instance.round,
                checkpoint: candidate.checkpoint.clone(),
                signature: instance.own_vote.map(|vote| vote.signature),
                timeout_quorum: instance.timeout_quorum.as_ref().map(VerifiedQuorum::to_quorum),
                prepare_quorum: candidate.prepare_quorum.as_ref().map(VerifiedQuorum::to_quorum),
            }))
        })
    }

    /// Rule A7.
    fn cast_commit(&mut self) -> StoreResult<bool> {
        let Some(prepared) = self.instance.prepared.clone() else { return Ok(false) };
        self.make_parent_durable(&prepared.checkpoint)?;
        let parent = self.instance.parent_certificate.as_ref();
        let Ok(vote) = self.signer.sign_commit(parent, &prepared.checkpoint, &prepared.quorum)
        else {
            return Ok(false);
        };
        self.instance.own_vote = Some(vote);
        self.send_vote(VoteKind::Commit, vote);
        Ok(true)
    }

    fn send_vote(&mut self, kind: VoteKind, vote: Vote) {
        self.report_signature(kind, Some(vote.statement.round), vote.statement.checkpoint_hash);
        let message = vote.statement.compute_signing_hash(&self.context.parent.chain_id);
        self.remember_own_signature(&message, &vote.signature);
        self.instance.vote_sent_at = Some(self.now);
        self.instance.pacemaker.restart_retransmit_timer();
        let is_slow = self.latency.is_slow();
        let prepared = self.instance.prepared.as_ref().filter(|_| is_slow);
        let prepared = prepared.map(VerifiedEvidence::to_evidence);
        self.send_message(&self.list_collectors(), VoterMessage::Vote { vote, prepared });
    }

    /// Returns the recipients of a new vote. A voter counts its own, in case others send to all.
    fn list_collectors(&self) -> Vec<MemberIndex> {
        let is_slow = self.latency.is_slow();
        if is_slow && !self.is_drain_height() {
            return self.list_members();
        }
        let collectors = self.list_round_collectors(self.instance.round, is_slow);
        self.term.own_index.into_iter().chain(collectors).collect()
    }

    pub fn is_drain_height(&self) -> bool {
        self.instance.height.is_multiple_of(DRAIN_PERIOD)
    }

    /// Returns the members that send the quorums of `round` to all. Rule A13.
    pub fn list_round_collectors(&self, round: u32, is_slow: bool) -> Vec<MemberIndex> {
        let count = if is_slow && self.is_drain_height() { DRAIN_COLLECTOR_COUNT } else { 1 };
        (0..count).map(|offset| self.get_proposer(round.wrapping_add(offset))).collect()
    }

    /// Signs the decided checkpoint, and sends the signature to each collector once. Rule A8.
    fn cast_sign(&mut self) -> StoreResult<bool> {
        if self.instance.own_sign.is_none() {
            let Some(decided) = self.instance.decided.clone() else { return Ok(false) };
            self.make_parent_durable(&decided.checkpoint)?;
            let parent = self.instance.parent_certificate.as_ref();
            let result = self.signer.sign_checkpoint(parent, &decided.checkpoint, &decided.quorum);
            let Ok(signature) = result else { return Ok(false) };
            self.instance.own_sign = Some(signature);
            self.instance.vote_sent_at = Some(self.now);
            let checkpoint_hash = decided.quorum.statement.checkpoint_hash;
            self.remember_own_signature(&checkpoint_hash, &signature);
            self.report_signature(VoteKind::Sign, None, checkpoint_hash);
            // The next proposer then has the certificate one network delay earlier.
            let collectors = self.list_collectors().into_iter().chain(self.get_next_proposer());
            self.instance.sign_requests.extend(collectors);
        }
        let mut recipients = Vec::from_iter(std::mem::take(&mut self.instance.sign_requests));
        recipients.retain(|&member| self.instance.sign_recipients.insert(member));
        if !recipients.is_empty()
            && let Some(message) = self.create_sign_message(self.latency.is_slow())
        {
            self.send_message(&recipients, message);
        }
        Ok(!recipients.is_empty())
    }

    pub fn create_sign_message(&self, has_commit_quorum: bool) -> Option<VoterMessage> {
        let (signature, decided) = self.instance.own_sign.zip(self.instance.decided.as_ref())?;
        Some(VoterMessage::Sign {
            vote: Box::new(SignVote { checkpoint: decided.checkpoint.clone(), signature }),
            commit_quorum: has_commit_quorum.then(|| Box::new(decided.quorum.to_quorum())),
        })
    }

    /// The next quorum or certificate to verify is most likely for the same `message`.
    fn remember_own_signature(&self, message: &Hash, signature: &Signature) {
        self.scheme.remember_own_signature(&self.signer.get_public_key(), message, signature);
    }

    fn report_signature(&mut self, kind: VoteKind, round: Option<u32>, checkpoint_hash: Hash) {
        let height = self.instance.height;
        self.outputs.push_back(VoterOutput::Signed { kind, height, round, checkpoint_hash });
    }
}
