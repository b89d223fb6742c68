//! The verified certificates from genesis, which can run ahead of execution.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Certificate, Checkpoint, Committee, CommitteeRecord, SignatureScheme, VerifiedCertificate,
    VerifyError,
};
use pawl_store::{Store, StoreResult};

/// Two valid certificates that cannot both be on one chain.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Conflict {
    /// This node's certificate: at the height of `other`, or at the height before if only the parent differs.
    pub own: Certificate,
    pub other: Certificate,
    /// The committee that signed `other`.
    pub committee: CommitteeRecord,
}

/// What became of an offered certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Appended,
    /// Its checkpoint is already certified. Costs no pairing.
    Known,
    /// Not checkable yet: earlier certificates or its committee record are missing.
    Ahead,
    /// The sender is at fault.
    Invalid(VerifyError),
    /// Valid and contradicts this chain, which keeps its own and appends nothing more.
    Conflict,
}

pub struct CertificateChain {}

impl CertificateChain {
    /// Resumes from `store`, or starts at checkpoint 0.
    pub fn open(
        store: Arc<dyn Store>,
        scheme: Arc<dyn SignatureScheme>,
        genesis_committee: Arc<Committee>,
    ) -> StoreResult<Self> {
        todo!()
    }

    /// Verifies and, if it is the next, stores `certificate` without a sync. A conflict is made durable.
    pub fn add_certificate(&mut self, certificate: Certificate) -> StoreResult<Outcome> {
        todo!()
    }

    /// As [`Self::add_certificate`], without repeating the pairing.
    pub fn add_verified(&mut self, certificate: VerifiedCertificate) -> StoreResult<Outcome> {
        todo!()
    }

    /// Stores `committee` if it is the missing one that the newest checkpoint names as next.
    pub fn add_committee(&mut self, committee: Arc<Committee>) -> StoreResult<bool> {
        todo!()
    }

    pub fn get_newest(&self) -> &Checkpoint {
        todo!()
    }

    /// `None` at height 0 and above the newest.
    pub fn get_certificate(&self, height: u64) -> StoreResult<Option<Certificate>> {
        todo!()
    }

    /// Returns up to `limit` consecutive certificates from `height`, which is at least 1.
    pub fn scan_certificates(&self, height: u64, limit: usize) -> StoreResult<Vec<Certificate>> {
        todo!()
    }

    /// Returns the committee for any checkpoint height in a term whose record is held. Height 0 is in term 0.
    pub fn get_committee(&self, height: u64) -> StoreResult<Option<Arc<Committee>>> {
        todo!()
    }

    pub fn get_conflict(&self) -> Option<&Conflict> {
        todo!()
    }
}
