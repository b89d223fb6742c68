//! The messages between a node and its remote guard.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Certificate, Checkpoint, Committee, CommitteeRecord, Hash, Signature, SignatureScheme,
};

use crate::{GuardError, GuardState, Quorum, SignRequest, VerifiedQuorum};

pub(super) const WIRE_VERSION: u16 = 2;

/// How well a node could vote with the guard. The guard prefers the greatest (rule G10).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum TakeoverPriority {
    NotReady,
    /// It can vote, but may do so late or refuse a proposal.
    Degraded,
    Ready,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Call {
    pub version: u16,
    pub chain_id: Hash,
    pub priority: TakeoverPriority,
    /// The hashes of the changes that the node's operator approves.
    pub approved_changes: Vec<Hash>,
    /// The request and the committee of its quorums. Without them, the call only asks for the lease.
    pub request: Option<(Request, CommitteeRecord)>,
}

/// The answer to a [`Call`], or why the server cannot serve that node.
pub(super) type Reply = Result<Response, String>;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Response {
    pub result: Result<Option<Signature>, GuardError>,
    /// The node has the lease unless this has a `standby_reason`.
    pub state: GuardState,
}

/// A [`SignRequest`] whose quorums the guard has not verified.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Request {
    Prepare {
        parent: Option<Certificate>,
        checkpoint: Checkpoint,
        round: u32,
        prepare_quorum: Option<Box<Quorum>>,
        timeout_quorum: Option<Box<Quorum>>,
    },
    Commit {
        parent: Option<Certificate>,
        checkpoint: Checkpoint,
        prepare_quorum: Box<Quorum>,
    },
    Checkpoint {
        parent: Option<Certificate>,
        checkpoint: Checkpoint,
        commit_quorum: Box<Quorum>,
    },
    Participation {
        certificate: Certificate,
    },
    Timeout {
        height: u64,
        round: u32,
    },
    VrfProof {
        height: u64,
    },
    AddressRecord {
        record_bytes: Vec<u8>,
    },
    Resume {
        suspended_term: u64,
    },
    MarkStale,
    Recover {
        newest: Option<Certificate>,
    },
    ProbeDisk,
    Lease {
        root: Hash,
        height: u64,
    },
}

impl From<SignRequest> for Request {
    fn from(request: SignRequest) -> Self {
        let copy_certificate = |value: Option<Arc<Certificate>>| value.map(Arc::unwrap_or_clone);
        let copy_quorum = |quorum: Box<VerifiedQuorum>| Box::new(quorum.to_quorum());
        match request {
            SignRequest::Prepare { parent, checkpoint, round, prepare_quorum, timeout_quorum } => {
                Self::Prepare {
                    parent: copy_certificate(parent),
                    checkpoint: *checkpoint,
                    round,
                    prepare_quorum: prepare_quorum.map(copy_quorum),
                    timeout_quorum: timeout_quorum.map(copy_quorum),
                }
            }
            SignRequest::Commit { parent, checkpoint, prepare_quorum } => Self::Commit {
                parent: copy_certificate(parent),
                checkpoint: *checkpoint,
                prepare_quorum: copy_quorum(prepare_quorum),
            },
            SignRequest::Checkpoint { parent, checkpoint, commit_quorum } => Self::Checkpoint {
                parent: copy_certificate(parent),
                checkpoint: *checkpoint,
                commit_quorum: copy_quorum(commit_quorum),
            },
            SignRequest::Participation { certificate, .. } => {
                Self::Participation { certificate: certificate.into_inner() }
            }
            SignRequest::Timeout { height, round } => Self::Timeout { height, round },
            SignRequest::VrfProof { height } => Self::VrfProof { height },
            SignRequest::AddressRecord { record_bytes } => Self::AddressRecord { record_bytes },
            SignRequest::Resume { suspended_term } => Self::Resume { suspended_term },
            SignRequest::MarkStale => Self::MarkStale,
            SignRequest::Lease { root, height } => Self::Lease { root, height },
            SignRequest::ProbeDisk => Self::ProbeDisk,
            SignRequest::Recover { newest } => Self::Recover { newest: copy_certificate(newest) },
        }
    }
}

impl Request {
    /// Verifies the quorums against `committee`. Rule G2.
    pub fn verify(
        self,
        scheme: &dyn SignatureScheme,
        committee: &Arc<Committee>,
    ) -> Result<SignRequest, GuardError> {
        let verify_quorum = |quorum: Box<Quorum>| {
            quorum.verify(scheme, committee).map(Box::new).map_err(|_| GuardError::WrongQuorum)
        };
        Ok(match self {
            Self::Prepare { parent, checkpoint, round, prepare_quorum, timeout_quorum } => {
                SignRequest::Prepare {
                    parent: parent.map(Arc::new),
                    checkpoint: Box::new(checkpoint),
                    round,
                    prepare_quorum: prepare_quorum.map(verify_quorum).transpose()?,
                    timeout_quorum: timeout_quorum.map(verify_quorum).transpose()?,
                }
            }
            Self::Commit { parent, checkpoint, prepare_quorum } => SignRequest::Commit {
                parent: parent.map(Arc::new),
                checkpoint: Box::new(checkpoint),
                prepare_quorum: verify_quorum(prepare_quorum)?,
            },
            Self::Checkpoint { parent, checkpoint, commit_quorum } => SignRequest::Checkpoint {
                parent: parent.map(Arc::new),
                checkpoint: Box::new(checkpoint),
                commit_quorum: verify_quorum(commit_quorum)?,
            },
            Self::Participation { certificate } => {
                let result = certificate.verify(scheme, committee);
                let certificate = Box::new(result.map_err(|_| GuardError::WrongQuorum)?);
                SignRequest::Participation { certificate, committee: committee.clone() }
            }
            Self::Timeout { height, round } => SignRequest::Timeout { height, round },
            Self::VrfProof { height } => SignRequest::VrfProof { height },
            Self::AddressRecord { record_bytes } => SignRequest::AddressRecord { record_bytes },
            Self::Resume { suspended_term } => SignRequest::Resume { suspended_term },
            Self::MarkStale => SignRequest::MarkStale,
            Self::Lease { root, height } => SignRequest::Lease { root, height },
            Self::ProbeDisk => SignRequest::ProbeDisk,
            Self::Recover { newest } => SignRequest::Recover { newest: newest.map(Arc::new) },
        })
    }
}
