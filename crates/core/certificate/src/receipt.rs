//! Receipts of transfers and their inclusion proofs.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Address, Amount, Certificate, Committee, Hash, SignatureScheme, VerifyError, hash_value, merkle,
};

/// Upper bound on the UTF-8 length of a memo.
pub const MAX_MEMO_BYTES: usize = 128;

/// A transfer that took effect. Other transactions have no receipt, so every receipt is a deposit.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Receipt {
    pub transaction_hash: Hash,
    pub sender: Address,
    pub recipient: Address,
    pub amount: Amount,
    pub memo: String,
}

impl Receipt {
    pub fn compute_hash(&self) -> Hash {
        hash_value("pawl/receipt", self)
    }
}

/// Returns the `receipts_root` of a checkpoint that finalizes `receipts`, in ledger order.
pub fn compute_receipts_root(receipts: &[Receipt]) -> Hash {
    merkle::compute_root(receipts.iter().map(Receipt::compute_hash).collect())
}

/// Shows an outsider that a transfer is final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct DepositProof {
    pub receipt: Receipt,
    /// Position of the receipt among those of its checkpoint.
    pub index: u32,
    pub path: Vec<Hash>,
    pub certificate: Certificate,
}

impl DepositProof {
    /// Returns the proof of the receipt at `index`, given all `receipts` of `certificate`.
    pub fn create(certificate: Certificate, receipts: &[Receipt], index: u32) -> Option<Self> {
        let receipt = receipts.get(index as usize)?.clone();
        let leaves = receipts.iter().map(Receipt::compute_hash).collect();
        Some(Self {
            receipt,
            index,
            path: merkle::compute_path(leaves, index as usize),
            certificate,
        })
    }

    /// Checks the certificate against `committee` and the receipt against the certificate.
    pub fn verify(
        &self,
        scheme: &dyn SignatureScheme,
        committee: &Committee,
    ) -> Result<(), VerifyError> {
        self.verify_path()?;
        self.certificate.clone().verify(scheme, committee).map(drop)
    }

    /// Rule F11. Checks the receipt against the checkpoint, and not the certificate.
    pub fn verify_path(&self) -> Result<(), VerifyError> {
        let checkpoint = &self.certificate.checkpoint;
        let leaf = self.receipt.compute_hash();
        let root = merkle::fold_path(leaf, self.index, checkpoint.receipt_count, &self.path);
        if root != Some(checkpoint.receipts_root) {
            return Err(VerifyError::InvalidPath);
        }
        Ok(())
    }
}
