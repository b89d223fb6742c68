//! Proofs that lead from a trusted committee record to a certificate of another term.

use serde::{Deserialize, Serialize};

use crate::{
    Certificate, Checkpoint, Committee, CommitteeRecord, Hash, SignatureScheme, VerifyError,
    error::require_hash, hash_value, merkle,
};

/// Rule F19. Returns the accumulator's leaf for the checkpoint with `checkpoint_hash`.
pub fn compute_accumulator_leaf(checkpoint_hash: &Hash) -> Hash {
    hash_value("pawl/history", checkpoint_hash)
}

/// The last certificate of a term, and the record that it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct HandoffProof {
    pub certificate: Certificate,
    pub committee: CommitteeRecord,
}

impl HandoffProof {
    /// Rule F12. Returns the successor of `trusted`.
    pub fn verify(
        &self,
        scheme: &dyn SignatureScheme,
        trusted: &Committee,
    ) -> Result<Committee, VerifyError> {
        let checkpoint = &self.certificate.clone().verify(scheme, trusted)?.checkpoint;
        let (actual, expected) = (checkpoint.height, trusted.get_record().last_height);
        if actual != expected {
            return Err(VerifyError::WrongHeight { actual, expected });
        }
        let successor = Committee::new(self.committee.clone())?;
        require_hash("next_committee_hash", checkpoint.next_committee_hash, successor.get_hash())?;
        successor.verify_succession(trusted)?;
        Ok(successor)
    }
}

/// Shows that a checkpoint precedes a trusted record, without trusting the keys of any earlier term.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct HistoryProof {
    /// The record of the checkpoint's own term.
    pub committee: CommitteeRecord,
    /// The checkpoint's path in the trusted record's accumulator. Empty if `certificate` is set.
    pub accumulator_path: Vec<Hash>,
    /// The checkpoints between the proven one and that of `certificate`, in ascending order.
    pub descendants: Vec<Checkpoint>,
    /// The first certificate of the trusted term, if no accumulator contains the checkpoint.
    pub certificate: Option<Certificate>,
}

impl HistoryProof {
    /// Rule F20. Checks that `certificate` is valid and on the history of `trusted`.
    pub fn verify(
        &self,
        scheme: &dyn SignatureScheme,
        trusted: &Committee,
        certificate: &Certificate,
    ) -> Result<(), VerifyError> {
        let (record, checkpoint) = (trusted.get_record(), &certificate.checkpoint);
        let is_proven = if let Some(descendant) = &self.certificate {
            let mut parent = checkpoint;
            for child in self.descendants.iter().chain([&descendant.checkpoint]) {
                child.check_version()?;
                child.verify_parent(parent)?;
                parent = child;
            }
            descendant.clone().verify(scheme, trusted)?;
            self.accumulator_path.is_empty()
        } else {
            let (leaf, path) =
                (compute_accumulator_leaf(&checkpoint.compute_hash()), &self.accumulator_path);
            let root = merkle::fold_path(leaf, checkpoint.height, record.accumulator_size, path);
            self.descendants.is_empty() && root == Some(record.accumulator_root)
        };
        if !is_proven {
            return Err(VerifyError::NotInHistory { height: checkpoint.height, term: record.term });
        }
        certificate.clone().verify(scheme, &Committee::new(self.committee.clone())?).map(drop)
    }
}
