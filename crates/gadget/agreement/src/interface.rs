//! What a voter takes from its node, and what it returns.

use std::{sync::Arc, time::Duration};

use pawl_certificate::{
    Certificate, Checkpoint, Committee, DoubleSignEvidence, Hash, PublicKey, VerifiedCertificate,
    VerifyError,
};
use pawl_finality::{WorkChain, certificate_chain::CertificateChain, election::HeightContext};
use pawl_signer::{SignRequest, SignResponse, Statement};

use crate::{RequestId, VerifyRequest, VerifyResponse, VoterMessage};

/// Local timing. No setting affects safety.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VoterConfig {
    /// Least time between the proposals of consecutive heights, except while there is a backlog.
    pub checkpoint_interval: Duration,
}

impl Default for VoterConfig {
    fn default() -> Self {
        Self { checkpoint_interval: Duration::from_millis(750) }
    }
}

/// The voter's view of its node during one call.
pub struct Environment<'a> {
    pub now: Duration,
    pub chain: &'a mut dyn WorkChain,
    pub context: &'a HeightContext,
    /// Runs ahead of `context.parent` while the node is catching up; the voter then casts no vote.
    pub certificates: &'a CertificateChain,
    /// The committee of the next term, once it is elected.
    pub upcoming_committee: Option<&'a Arc<Committee>>,
}

impl Environment<'_> {
    pub(crate) fn is_upcoming_member(&self, key: &PublicKey) -> bool {
        self.upcoming_committee.is_some_and(|committee| committee.find_member(key).is_some())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum VoteKind {
    Propose,
    Prepare,
    Commit,
    Sign,
}

/// What no honest signer sends.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Misbehavior {
    #[error("sent a vote at height {height} whose signature does not verify")]
    InvalidShare { height: u64 },
    #[error("sent an invalid quorum or proposal: {0}")]
    InvalidSignatures(VerifyError),
    #[error("sent a quorum for round {round}")]
    RoundOutOfRange { round: u32 },
    #[error("sent a checkpoint that its quorum on {statement:?} does not support")]
    MismatchedQuorum { statement: Statement },
    #[error("proposed in round {round} with an inapplicable quorum of round {quorum_round}")]
    InapplicableQuorum { round: u32, quorum_round: u32 },
    #[error("proposed a checkpoint with invalid {field} in round {round}")]
    InvalidProposalField { round: u32, field: &'static str },
    #[error("sent Sign for two checkpoints at height {height}")]
    ConflictingSignVotes { height: u64 },
    #[error("answered with a forged signature of this key")]
    ForgedAnswer,
}

/// The result of a request, for [`crate::Voter::handle_completion`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VoterCompletion {
    Signed(SignResponse),
    Persisted,
    Verified(VerifyResponse),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum VoterOutput {
    /// The host passes `request` to the guard, and completes it with `Signed`.
    Sign { id: RequestId, request: SignRequest },
    /// The host makes durable the certificate of the parent of `checkpoint`, and what it holds of the
    /// past of its pivot block and of its required block. It then completes this with `Persisted`.
    Persist { id: RequestId, checkpoint: Box<Checkpoint> },
    /// The host runs `request`, and completes it with `Verified`.
    Verify { id: RequestId, request: VerifyRequest },
    /// Best effort: the message may be lost, duplicated or reordered. Never addressed to the voter itself.
    Send { recipients: Vec<PublicKey>, message: VoterMessage },
    /// A certificate that this voter aggregated. The node stores it and sends it to all members.
    Certified(VerifiedCertificate),
    /// An unverified certificate from `source`, or from the guard. The node checks it and catches up.
    CertificateSeen { source: Option<PublicKey>, certificate: Certificate },
    /// `member` has executed only `height`. The node sends it the certificates that it lacks.
    MemberBehind { member: PublicKey, height: u64 },
    /// `member` has executed `height`, which this node has not. The node asks it for certificates.
    MemberAhead { member: PublicKey, height: u64 },
    /// The node fetches this block and its past, from `source` first. Repeated while it is needed.
    FetchBlock { hash: Hash, source: Option<PublicKey> },
    /// `member` sent something that no honest signer sends. The voter ignores it.
    Misbehavior { member: PublicKey, reason: Misbehavior },
    /// Evidence to submit as a transaction. It is not verified, so that a collector spends no
    /// pairings on it during a round. A member can cause up to six, of which any may be valid.
    DoubleSigned(Box<DoubleSignEvidence>),
    /// The voter has received a signature from the guard, and will send it. `round` is `None` for Sign.
    Signed { kind: VoteKind, height: u64, round: Option<u32>, checkpoint_hash: Hash },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum VoterState {
    /// Asking the members for their newest certificate and signatures.
    Starting,
    /// Without a usable guard.
    Recovering,
    /// Casting only Sign, after a recovery.
    SignOnly,
    Active,
    /// The guard cannot be written.
    Failed,
    /// The guard is in another process, and this node does not have its lease.
    Standby,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VoterStatus {
    pub state: VoterState,
    /// Unless active: why, and what the operator can do.
    pub reason: Option<String>,
    pub round: u32,
    pub last_signed_height: u64,
}

/// The limits that a voter currently applies to proposers. Rules A11 and A19.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VoterTiming {
    /// The time allowed for one step of a height's first round.
    pub timeout: Duration,
    /// `None`, like the threshold, until enough rounds have been measured.
    pub median_round_duration: Option<Duration>,
    pub slow_round_threshold: Option<Duration>,
    pub is_last_round_slow: bool,
    /// The number of transactions and blocks that the inclusion rules have visited in the voter's steps.
    pub inclusion_work_count: u64,
}
