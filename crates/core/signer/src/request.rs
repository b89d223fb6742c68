//! All that a node asks of its guard, as owned values, so that the guard can run elsewhere.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Certificate, Checkpoint, Committee, Hash, PublicKey, Signature, VerifiedCertificate,
};

use crate::{GuardError, GuardRecord, Signer, VerifiedQuorum};

/// The arguments of one method of [`Signer`]. Repeating a request is always safe.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum SignRequest {
    Prepare {
        parent: Option<Arc<Certificate>>,
        checkpoint: Box<Checkpoint>,
        round: u32,
        prepare_quorum: Option<Box<VerifiedQuorum>>,
        timeout_quorum: Option<Box<VerifiedQuorum>>,
    },
    Commit {
        parent: Option<Arc<Certificate>>,
        checkpoint: Box<Checkpoint>,
        prepare_quorum: Box<VerifiedQuorum>,
    },
    Checkpoint {
        parent: Option<Arc<Certificate>>,
        checkpoint: Box<Checkpoint>,
        commit_quorum: Box<VerifiedQuorum>,
    },
    Participation {
        certificate: Box<VerifiedCertificate>,
        committee: Arc<Committee>,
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
        newest: Option<Arc<Certificate>>,
    },
    ProbeDisk,
    Lease {
        root: Hash,
        height: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SignResponse {
    /// The signature is `None` for `MarkStale`, `Recover` and `ProbeDisk`.
    pub result: Result<Option<Signature>, GuardError>,
    /// The guard after the request.
    pub state: GuardState,
}

/// What a node knows of its guard.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct GuardState {
    pub public_key: PublicKey,
    /// `None` if the guard is missing, stale or exported, or this node is a standby.
    pub record: Option<Box<GuardRecord>>,
    /// Why the guard signs no more votes, and what the operator can do.
    pub failure: Option<String>,
    /// Why this node may not use its remote guard now.
    pub standby_reason: Option<String>,
    /// On a standby, the hashes of the changes that the node with the guard approves.
    pub active_node_approvals: Box<[Hash]>,
}

impl GuardState {
    pub fn for_standby(public_key: PublicKey, reason: &str) -> Self {
        Self {
            public_key,
            record: None,
            failure: None,
            standby_reason: Some(reason.into()),
            active_node_approvals: Box::default(),
        }
    }
}

impl SignRequest {
    /// Returns whether the result depends on the guard's record.
    pub fn needs_guard(&self) -> bool {
        !matches!(
            self,
            Self::AddressRecord { .. } | Self::Resume { .. } | Self::ProbeDisk | Self::Lease { .. }
        )
    }
}

impl Signer {
    pub fn get_state(&self) -> GuardState {
        GuardState {
            public_key: self.get_public_key(),
            record: self.get_record().cloned().map(Box::new),
            failure: self.get_failure().map(String::from),
            standby_reason: None,
            active_node_approvals: Box::default(),
        }
    }

    /// Carries out `request`. Blocks for the sync of the guard, if the request needs one.
    pub fn handle_request(&mut self, request: &SignRequest) -> SignResponse {
        SignResponse { result: self.dispatch_request(request), state: self.get_state() }
    }

    fn dispatch_request(&mut self, request: &SignRequest) -> Result<Option<Signature>, GuardError> {
        Ok(Some(match request {
            SignRequest::Prepare { parent, checkpoint, round, prepare_quorum, timeout_quorum } => {
                let (prepares, timeouts) = (prepare_quorum.as_deref(), timeout_quorum.as_deref());
                self.sign_prepare(parent.as_deref(), checkpoint, *round, prepares, timeouts)?
                    .signature
            }
            SignRequest::Commit { parent, checkpoint, prepare_quorum } => {
                self.sign_commit(parent.as_deref(), checkpoint, prepare_quorum)?.signature
            }
            SignRequest::Checkpoint { parent, checkpoint, commit_quorum } => {
                self.sign_checkpoint(parent.as_deref(), checkpoint, commit_quorum)?
            }
            SignRequest::Participation { certificate, committee } => {
                self.sign_participation(certificate, committee)?
            }
            SignRequest::Timeout { height, round } => self.sign_timeout(*height, *round)?.signature,
            SignRequest::VrfProof { height } => self.prove_vrf(*height)?,
            SignRequest::AddressRecord { record_bytes } => self.sign_address_record(record_bytes),
            SignRequest::Resume { suspended_term } => self.sign_resume(*suspended_term),
            SignRequest::Lease { root, height } => self.sign_lease(root, *height),
            SignRequest::ProbeDisk => return self.probe_disk().map(|()| None),
            SignRequest::MarkStale => return self.mark_stale().map(|()| None),
            SignRequest::Recover { newest } => {
                return self.recover_guard(newest.as_deref()).map(|()| None);
            }
        }))
    }
}
