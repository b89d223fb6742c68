//! One signer's part in agreement.

mod message;
mod schedule;

use std::{sync::Arc, time::Duration};

pub use message::{Answer, Proposal, SignVote, VoterMessage};
use pawl_certificate::{
    Certificate, DoubleSignEvidence, Hash, PublicKey, SignatureScheme, VerifiedCertificate,
};
use pawl_signer::Signer;
pub use pawl_signer::{Evidence, Phase, Quorum, Statement, Vote};
use pawl_store::StoreResult;
pub use schedule::ProposerSchedule;

use crate::{WorkChain, certificate_chain::CertificateChain, election::HeightContext};

/// Local timing. No setting affects safety.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VoterConfig {
    /// Least time between the starts of consecutive heights, except while there is a backlog.
    pub checkpoint_interval: Duration,
}

impl Default for VoterConfig {
    fn default() -> Self {
        Self { checkpoint_interval: Duration::from_secs(1) }
    }
}

/// The voter's view of its node during one call.
pub struct Environment<'a> {
    pub now: Duration,
    pub chain: &'a mut dyn WorkChain,
    pub context: &'a HeightContext,
    /// Runs ahead of `context.parent` while the node is catching up; the voter then casts no vote.
    pub certificates: &'a CertificateChain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum VoteKind {
    Propose,
    Prepare,
    Commit,
    Sign,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum VoterOutput {
    /// Best effort: the message may be lost, duplicated or reordered. Never addressed to the voter itself.
    Send { recipients: Vec<PublicKey>, message: VoterMessage },
    /// A certificate that this voter aggregated. The node stores it and sends it to all members.
    Certified(VerifiedCertificate),
    /// An unverified certificate from `source`, or from the guard. The node checks it and catches up.
    CertificateSeen { source: Option<PublicKey>, certificate: Certificate },
    /// `member` is still at `height`. The node sends it the certificates that it lacks.
    MemberBehind { member: PublicKey, height: u64 },
    /// `member` has executed `height`, which this node has not. The node asks it for certificates.
    MemberAhead { member: PublicKey, height: u64 },
    /// The node fetches this block and its past, from `source` first. Repeated while it is needed.
    FetchBlock { hash: Hash, source: Option<PublicKey> },
    /// `member` sent something that no honest signer sends. The node disconnects it.
    Misbehavior { member: PublicKey, reason: String },
    /// The node submits the evidence as a transaction.
    DoubleSigned(Box<DoubleSignEvidence>),
    /// A signature left the guard. `round` is `None` for Sign.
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
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VoterStatus {
    pub state: VoterState,
    /// Unless active: why, and what the operator can do.
    pub reason: Option<String>,
    pub round: u32,
    pub last_signed_height: u64,
}

/// Runs on every node with a signing key, seated or not.
///
/// After each call of `handle_message` or `advance` the caller drains [`Self::poll_output`].
pub struct Voter {}

impl Voter {
    pub fn new(
        config: VoterConfig,
        signer: Signer,
        scheme: Arc<dyn SignatureScheme>,
        now: Duration,
    ) -> Self {
        todo!()
    }

    /// Handles a message from a link that is authenticated as `sender`, who need not be a member.
    pub fn handle_message(
        &mut self,
        environment: &mut Environment<'_>,
        sender: PublicKey,
        message: VoterMessage,
    ) -> StoreResult<()> {
        todo!()
    }

    /// Acts on time and on changes to the environment. Called at the deadline, and after every
    /// new block, certificate or change of reachability.
    pub fn advance(&mut self, environment: &mut Environment<'_>) -> StoreResult<()> {
        todo!()
    }

    /// Records whether the node has an authenticated link to `member`. Initially it has none.
    pub fn set_reachable(&mut self, member: PublicKey, is_reachable: bool) {
        todo!()
    }

    /// Returns when to call [`Self::advance`] next: always later than the last call's `now`.
    pub fn get_deadline(&self) -> Option<Duration> {
        todo!()
    }

    pub fn poll_output(&mut self) -> Option<VoterOutput> {
        todo!()
    }

    pub fn get_status(&self) -> VoterStatus {
        todo!()
    }

    pub fn get_signer(&self) -> &Signer {
        todo!()
    }
}
