//! A checkpoint with a quorum of Sign signatures.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Checkpoint, Committee, Hash, Signature, SignatureScheme, SignedMessage, SignerSet, VerifyError,
    error::require_hash,
};

/// Certificates for one checkpoint may differ in `signers`; derive nothing from those bytes.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Certificate {
    pub checkpoint: Checkpoint,
    pub checkpoint_hash: Hash,
    pub signers: SignerSet,
    pub signature: Signature,
}

/// A certificate that has passed [`Certificate::verify`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct VerifiedCertificate(Certificate);

impl Certificate {
    /// Rule F9. Checks the hash, chain, term, weight and signature against `committee`.
    pub fn verify(
        self,
        scheme: &dyn SignatureScheme,
        committee: &Committee,
    ) -> Result<VerifiedCertificate, VerifyError> {
        self.check_fields(committee)?;
        committee.verify_quorum(scheme, &self.signers, &self.checkpoint_hash, &self.signature)?;
        Ok(VerifiedCertificate(self))
    }

    /// Succeeds if [`Self::verify`] accepts each of `certificates`, and is faster.
    pub fn verify_batch(
        certificates: &[Self],
        scheme: &dyn SignatureScheme,
        committee: &Committee,
    ) -> Result<(), VerifyError> {
        let mut batch = Vec::with_capacity(certificates.len());
        for certificate in certificates {
            certificate.check_fields(committee)?;
            committee.check_weight(&certificate.signers)?;
            batch.push(SignedMessage {
                keys: committee.collect_keys(&certificate.signers)?,
                message: certificate.checkpoint_hash,
                signature: &certificate.signature,
            });
        }
        let error = VerifyError::InvalidSignature("an aggregate signature of the batch");
        scheme.verify_batch(&batch).then_some(()).ok_or(error)
    }

    fn check_fields(&self, committee: &Committee) -> Result<(), VerifyError> {
        let (checkpoint, record) = (&self.checkpoint, committee.get_record());
        checkpoint.check_version()?;
        require_hash("checkpoint_hash", self.checkpoint_hash, checkpoint.compute_hash())?;
        require_hash("chain_id", checkpoint.chain_id, record.chain_id)?;
        if !committee.covers_height(checkpoint.height) {
            let (first, last) = (record.first_height, record.last_height);
            return Err(VerifyError::WrongTerm { height: checkpoint.height, first, last });
        }
        require_hash("committee_hash", checkpoint.committee_hash, committee.get_hash())?;
        let (actual, expected) = (checkpoint.version, record.version);
        (actual == expected).then_some(()).ok_or(VerifyError::WrongVersion { actual, expected })
    }
}

impl VerifiedCertificate {
    /// Checks that this certificate directly extends `parent`.
    pub fn verify_parent(&self, parent: &Checkpoint) -> Result<(), VerifyError> {
        self.checkpoint.verify_parent(parent)
    }

    pub fn into_inner(self) -> Certificate {
        self.0
    }
}

impl Deref for VerifiedCertificate {
    type Target = Certificate;

    fn deref(&self) -> &Certificate {
        &self.0
    }
}
