//! The verified facts of one height, which all parts of the instance read.

use pawl_certificate::{Checkpoint, Hash};
use pawl_signer::{Evidence, Phase, Statement, VerifiedQuorum};

use crate::VoterMessage;

/// Votes are kept for this many rounds before the current one.
const MAX_ROUNDS_BEHIND: u32 = 4;
/// Votes are kept, and timeouts are sent, for this many rounds after the current one.
pub(super) const MAX_ROUNDS_AHEAD: u32 = 32;

/// A checkpoint with a verified prepare or commit quorum.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct VerifiedEvidence {
    pub checkpoint: Checkpoint,
    pub quorum: VerifiedQuorum,
}

impl VerifiedEvidence {
    pub fn new(checkpoint: Checkpoint, quorum: VerifiedQuorum) -> Self {
        let statement = quorum.statement;
        assert!(quorum.supports_checkpoint(statement.phase, &checkpoint), "{statement:?}");
        Self { checkpoint, quorum }
    }

    pub fn get_round(&self) -> u32 {
        self.quorum.statement.round
    }

    pub fn to_evidence(&self) -> Box<Evidence> {
        Box::new(Evidence { checkpoint: self.checkpoint.clone(), quorum: self.quorum.to_quorum() })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Verdict {
    /// Its blocks are missing or not yet eligible.
    Pending,
    Accepted,
    Rejected,
}

/// The proposal of the current round.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Candidate {
    pub checkpoint: Checkpoint,
    pub checkpoint_hash: Hash,
    pub prepare_quorum: Option<VerifiedQuorum>,
    pub verdict: Verdict,
    /// Whether this voter, as the proposer, has sent it to the members.
    pub is_announced: bool,
}

impl Candidate {
    pub fn new(checkpoint: Checkpoint, prepare_quorum: Option<VerifiedQuorum>) -> Self {
        let (checkpoint_hash, verdict) = (checkpoint.compute_hash(), Verdict::Pending);
        Self { checkpoint, checkpoint_hash, prepare_quorum, verdict, is_announced: false }
    }
}

/// Only [`super::Instance`] changes it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct RoundState {
    pub round: u32,
    /// The quorum for `round - 1`. Absent in round 0, and if `prepared` is from `round`.
    pub timeout_quorum: Option<VerifiedQuorum>,
    pub candidate: Option<Candidate>,
    /// The prepare quorum of the highest round.
    pub prepared: Option<VerifiedEvidence>,
    /// A commit quorum of any round.
    pub decided: Option<VerifiedEvidence>,
    pub is_certified: bool,
}

impl RoundState {
    pub fn get_prepared_round(&self) -> Option<u32> {
        self.prepared.as_ref().map(VerifiedEvidence::get_round)
    }

    pub fn is_round_prepared(&self) -> bool {
        self.get_prepared_round() == Some(self.round)
    }

    /// Returns the oldest round whose votes are kept.
    pub fn get_oldest_round(&self) -> u32 {
        self.round.saturating_sub(MAX_ROUNDS_BEHIND)
    }

    /// Returns the first round that may still get a proposal.
    pub fn get_first_open_round(&self) -> u32 {
        self.round.saturating_add(u32::from(self.candidate.is_some() || self.is_round_prepared()))
    }

    /// Returns whether a quorum on `statement` would change this state.
    pub fn needs_quorum(&self, statement: &Statement) -> bool {
        match statement.phase {
            Phase::Timeout => {
                statement.round >= self.round && statement.checkpoint_hash == Hash::ZERO
            }
            Phase::Prepare => self.get_prepared_round() < Some(statement.round),
            Phase::Commit => self.decided.is_none(),
        }
    }

    /// Returns whether single votes on `statement` are collected.
    pub fn needs_votes(&self, statement: &Statement) -> bool {
        let is_commit = statement.phase == Phase::Commit;
        let first_round = if is_commit { self.get_oldest_round() } else { self.round };
        (first_round..=self.round.saturating_add(MAX_ROUNDS_AHEAD)).contains(&statement.round)
            && self.needs_quorum(statement)
    }

    /// Returns the highest known prepare quorum for the round's proposal.
    pub fn find_prepare_quorum(&self) -> Option<&VerifiedQuorum> {
        let candidate = self.candidate.as_ref()?;
        let highest = self.prepared.as_ref().map(|prepared| &prepared.quorum);
        highest
            .filter(|quorum| quorum.statement.checkpoint_hash == candidate.checkpoint_hash)
            .or(candidate.prepare_quorum.as_ref())
    }

    /// Returns whether another member has proposed what this voter will never prepare.
    pub fn has_round_failed(&self) -> bool {
        self.candidate.as_ref().is_some_and(|candidate| candidate.verdict == Verdict::Rejected)
            && self.decided.is_none()
            && !self.is_round_prepared()
    }

    pub fn create_prepare_evidence(&self) -> Option<Box<Evidence>> {
        self.prepared.as_ref().map(VerifiedEvidence::to_evidence)
    }

    /// Returns the message that brings a member to this round.
    pub fn create_round_proof(&self) -> Option<VoterMessage> {
        match &self.timeout_quorum {
            Some(quorum) => Some(VoterMessage::TimeoutQuorum(Box::new(quorum.to_quorum()))),
            None => self.create_prepare_evidence().map(VoterMessage::Quorum),
        }
    }
}
