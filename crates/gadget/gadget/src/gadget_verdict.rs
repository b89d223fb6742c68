//! The results of the gadget's own verifications. Any other [`crate::Verdict`] is the backend's.

use pawl_agreement::{RequestId, VerifyResponse};
use pawl_certificate::DoubleSignEvidence;
use pawl_peers::RecordVerdict;
use pawl_store::StoreResult;

use crate::{
    certificate_sync::CertificateVerdict, lease_proofs::LeaseVerdict, snapshot::PageVerdict,
    state_root::StateHasher,
};

pub(crate) enum GadgetVerdict {
    Votes(RequestId, Box<VerifyResponse>),
    Certificates(CertificateVerdict),
    AddressRecords(RecordVerdict),
    StateHash(StoreResult<Box<StateHasher>>),
    ManifestPage(Box<PageVerdict>),
    Lease(LeaseVerdict),
    /// The first valid one of the pending pieces of evidence.
    Evidence(Option<Box<DoubleSignEvidence>>),
}
