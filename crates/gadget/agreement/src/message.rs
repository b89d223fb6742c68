//! Messages between signers. Rule A2.
//!
//! Links are authenticated, so no message names its sender. Every message has a bounded size.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{BlockId, Certificate, Checkpoint, Hash, Signature};
use pawl_signer::{Evidence, Phase, Quorum, Statement, Vote};

use crate::{PivotTimeAnswer, PivotTimeQuery};

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum VoterMessage {
    /// To a proposer of `height`: the sender's newest pivot block that is eligible, or soon will be.
    Report {
        height: u64,
        eligible: BlockId,
        /// Whether the sender times out the recipient's round without waiting (rule A10).
        is_skipped: bool,
    },
    Proposal(Box<Proposal>),
    /// A Prepare, Commit or Timeout vote. A timeout and a retransmission carry the sender's highest
    /// prepare quorum.
    Vote {
        vote: Vote,
        prepared: Option<Box<Evidence>>,
    },
    /// A prepare or commit quorum, from its collector.
    Quorum(Box<Evidence>),
    /// The reason for the sender's round, to a member in an earlier round.
    TimeoutQuorum(Box<Quorum>),
    /// A retransmission carries the commit quorum.
    Sign {
        vote: Box<SignVote>,
        commit_quorum: Option<Box<Quorum>>,
    },
    /// A Sign signature on the certified checkpoint at `height`, the first of the current term.
    Participation {
        height: u64,
        signature: Signature,
    },
    /// From a signer that is starting or recovering.
    Query {
        nonce: u64,
    },
    Answer(Box<Answer>),
    /// Asks for a `Pong` with the same reading of the sender's monotonic clock.
    Ping {
        sent_at_ns: u64,
    },
    Pong {
        sent_at_ns: u64,
    },
    /// From a signer that has started. Rule T4.
    PivotTimeQuery(PivotTimeQuery),
    PivotTimeAnswer(Box<PivotTimeAnswer>),
    /// To a proposer of `height`: the block that the sender would require (rule A12).
    Selection {
        height: u64,
        block_hash: Hash,
    },
    /// The blocks on the sender's pivot chain that a fork contests (rule I3).
    ForkReport {
        block_hashes: Vec<Hash>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub round: u32,
    pub checkpoint: Checkpoint,
    /// The proposer's Prepare vote for `checkpoint` in `round`. Only a retransmission has it.
    pub signature: Option<Signature>,
    /// The timeout quorum of `round - 1`, unless `round` is 0.
    pub timeout_quorum: Option<Quorum>,
    /// Present if `checkpoint` was created in an earlier round.
    pub prepare_quorum: Option<Quorum>,
}

/// A signature on [`Checkpoint::compute_hash`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignVote {
    pub checkpoint: Checkpoint,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Answer {
    /// The nonce of the query.
    pub nonce: u64,
    /// Whether the sender has a usable guard, and no Sign-only height after `certificate`.
    pub has_guard: bool,
    /// The greatest height at which the sender has made a Sign signature.
    pub last_signed_height: u64,
    /// The sender's newest certificate, its guard's included.
    pub certificate: Option<Certificate>,
    /// The newest Prepare or Commit vote that the sender has from the recipient.
    pub vote: Option<Vote>,
    /// The newest Sign signature that the sender has from the recipient.
    pub sign_vote: Option<SignVote>,
    /// If the sender has a link to another process with the recipient's key, the time since that
    /// process's last message. The sender's node sets it for each link.
    pub other_process_idle_ms: Option<u64>,
}

impl VoterMessage {
    /// Returns whether this message shows that its sender is no standby (rule G11).
    pub fn implies_guard_lease(&self) -> bool {
        matches!(self, Self::Query { .. } | Self::Report { .. } | Self::Vote { .. })
    }

    /// Returns the sender's Prepare, Commit or Timeout vote in this message, if any.
    pub(crate) fn get_vote(&self) -> Option<Vote> {
        match self {
            Self::Vote { vote, .. } => Some(*vote),
            Self::Proposal(proposal) => proposal.signature.map(|signature| {
                let Proposal { round, checkpoint, .. } = &**proposal;
                Vote {
                    statement: Statement::for_checkpoint(Phase::Prepare, *round, checkpoint),
                    signature,
                }
            }),
            _ => None,
        }
    }

    /// Returns the round, if this is a message that the round's proposer sends to all.
    pub(crate) fn get_proposer_round(&self) -> Option<u32> {
        match self {
            Self::Proposal(proposal) => Some(proposal.round),
            Self::Quorum(evidence) => Some(evidence.quorum.statement.round),
            _ => None,
        }
    }

    /// Returns the least height that an honest sender of this message has executed.
    pub(crate) fn infer_executed_height(&self) -> u64 {
        // Reports and timeouts are sent one height in advance.
        let distance = match self {
            Self::Report { .. } => 2,
            Self::Vote { vote, .. } if vote.statement.phase == Phase::Timeout => 2,
            _ => 1,
        };
        self.get_height().unwrap_or(0).saturating_sub(distance)
    }

    /// Returns the height that the recipient must have reached to use this message, if any.
    pub fn get_height(&self) -> Option<u64> {
        match self {
            Self::Report { height, .. } | Self::Selection { height, .. } => Some(*height),
            Self::Proposal(proposal) => Some(proposal.checkpoint.height),
            Self::Vote { vote, .. } => Some(vote.statement.height),
            Self::Quorum(evidence) => Some(evidence.checkpoint.height),
            Self::TimeoutQuorum(quorum) => Some(quorum.statement.height),
            Self::Sign { vote, .. } => Some(vote.checkpoint.height),
            Self::Participation { height, .. } => Some(height.saturating_add(1)),
            Self::Query { .. } | Self::Answer(_) | Self::Ping { .. } | Self::Pong { .. } => None,
            Self::PivotTimeQuery(_) | Self::PivotTimeAnswer(_) | Self::ForkReport { .. } => None,
        }
    }
}
