//! Receipts of transfers and their inclusion proofs.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Address, Amount, BlockId, Certificate, Committee, HandoffProof, Hash, HistoryProof,
    RecoveryProof, SignatureScheme, VerifyError, hash_value, merkle, version::is_default,
};

/// Upper bound on the UTF-8 length of a memo.
pub const MAX_MEMO_BYTES: usize = 128;
/// Precedes `output_index` in a receipt's encoding. No memo has this length.
const OUTPUT_INDEX_MARKER: u32 = u32::MAX;
/// The same for `block`.
const BLOCK_MARKER: u32 = u32::MAX - 1;

/// A transfer that took effect. Other transactions have no receipt, so every receipt is a deposit.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Receipt {
    pub transaction_hash: Hash,
    pub sender: Address,
    pub recipient: Address,
    pub amount: Amount,
    pub memo: String,
    /// The paying output, on a chain whose transactions have several.
    #[serde(default, skip_serializing_if = "is_default")]
    pub output_index: Option<u32>,
    /// The block that has the transaction, beside a Bitcoin-family chain from protocol version 5.
    #[serde(default, skip_serializing_if = "is_default")]
    pub block: Option<Box<BlockId>>,
}

impl BorshSerialize for Receipt {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { transaction_hash, sender, recipient, amount, memo, output_index, block } = self;
        borsh::to_writer(&mut *writer, &(transaction_hash, sender, recipient, amount))?;
        if let Some(output_index) = output_index {
            borsh::to_writer(&mut *writer, &(OUTPUT_INDEX_MARKER, output_index))?;
        }
        if let Some(block) = block {
            borsh::to_writer(&mut *writer, &(BLOCK_MARKER, block))?;
        }
        borsh::to_writer(writer, memo)
    }
}

impl BorshDeserialize for Receipt {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (transaction_hash, sender, recipient, amount) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (mut output_index, mut block, mut prefix) =
            (None, None, u32::deserialize_reader(reader)?);
        if prefix == OUTPUT_INDEX_MARKER {
            output_index = Some(u32::deserialize_reader(reader)?);
            prefix = u32::deserialize_reader(reader)?;
        }
        if prefix == BLOCK_MARKER {
            block = Some(Box::new(BlockId::deserialize_reader(reader)?));
            prefix = u32::deserialize_reader(reader)?;
        }
        let memo = String::deserialize_reader(&mut prefix.to_le_bytes().chain(reader))?;
        Ok(Self { transaction_hash, sender, recipient, amount, memo, output_index, block })
    }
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
    /// Leads to `certificate` from the trusted record of an earlier term.
    #[serde(default, skip_serializing_if = "is_default")]
    pub handoffs: Vec<HandoffProof>,
    /// Leads to `certificate` from the trusted record of a later term.
    #[serde(default, skip_serializing_if = "is_default")]
    pub history: Option<Box<HistoryProof>>,
    /// Leads to `certificate`, of a halted chain, from any record of its recovered successor.
    #[serde(default, skip_serializing_if = "is_default")]
    pub recovery: Option<Box<RecoveryProof>>,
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
            handoffs: Vec::new(),
            history: None,
            recovery: None,
        })
    }

    /// Checks the certificate from the trusted `committee`, and the receipt against the certificate.
    pub fn verify(
        &self,
        scheme: &dyn SignatureScheme,
        committee: &Committee,
    ) -> Result<(), VerifyError> {
        self.verify_path()?;
        self.verify_past(scheme, committee)?;
        let mut committee = committee.clone();
        for handoff in &self.handoffs {
            committee = handoff.verify(scheme, &committee)?;
        }
        if self.history.is_none() && self.recovery.is_none() {
            self.certificate.clone().verify(scheme, &committee)?;
        }
        Ok(())
    }

    /// Rules F20 and V9. Checks `history` and `recovery`, either of which proves `certificate`.
    pub fn verify_past(
        &self,
        scheme: &dyn SignatureScheme,
        trusted: &Committee,
    ) -> Result<(), VerifyError> {
        if let Some(history) = &self.history {
            history.verify(scheme, trusted, &self.certificate)?;
        }
        if let Some(recovery) = &self.recovery {
            recovery.verify(trusted.get_record().chain_id, &self.certificate)?;
        }
        Ok(())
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
