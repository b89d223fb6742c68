//! Statements about stake that both the ledger and the gadget read.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Address, Amount, Checkpoint, Hash, PublicKey, Seats, Signature, SignatureScheme, VerifyError,
    error::require_hash, hash_value,
};

#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct StakeEntry {
    pub public_key: PublicKey,
    pub amount: Amount,
}

/// The stake that one draw reads, in strictly ascending order of `public_key`.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    Default,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct StakeTable {
    pub entries: Vec<StakeEntry>,
}

impl StakeTable {
    pub fn compute_hash(&self) -> Hash {
        hash_value("pawl/stake-table", self)
    }

    pub fn sum_amounts(&self) -> u128 {
        self.entries.iter().map(|entry| u128::from(entry.amount.0)).sum()
    }

    pub fn contains_key(&self, key: &PublicKey) -> bool {
        self.entries.binary_search_by_key(&key, |entry| &entry.public_key).is_ok()
    }

    /// Returns one seat's share of the stake, which a key needs to enter the next table. Rule C19.
    pub fn compute_seat_share(&self, seat_count: Seats) -> Amount {
        Amount((self.sum_amounts() / u128::from(seat_count)).try_into().unwrap_or(u64::MAX))
    }
}

/// A signing key's consent to be staked by one account.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct StakeRegistration {
    pub public_key: PublicKey,
    pub proof_of_possession: Signature,
    /// Signature on [`Self::compute_owner_hash`]. Without it, anyone could copy a pending proof of
    /// possession and register the key first. It omits the chain id, which depends on genesis stake.
    pub owner_proof: Signature,
}

impl StakeRegistration {
    pub fn compute_owner_hash(owner: &Address) -> Hash {
        hash_value("pawl/stake-owner", owner)
    }

    pub fn verify(&self, scheme: &dyn SignatureScheme, owner: &Address) -> Result<(), VerifyError> {
        if !scheme.verify_possession(&self.public_key, &self.proof_of_possession) {
            return Err(VerifyError::InvalidSignature("proof_of_possession"));
        }
        let message = Self::compute_owner_hash(owner);
        if !scheme.verify_signature(&self.public_key, &message.0, &self.owner_proof) {
            return Err(VerifyError::InvalidSignature("owner_proof"));
        }
        Ok(())
    }
}

/// Returns what a signing key signs to end the suspension that it incurred in `suspended_term`.
pub fn compute_resume_hash(chain_id: &Hash, suspended_term: u64) -> Hash {
    hash_value("pawl/resume", &(chain_id, suspended_term))
}

/// The outcome of evidence or of a request to resume. Signers check the proof before they vote, and
/// the checkpoint omits it, because evidence itself contains checkpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StakeUpdate {
    pub public_key: PublicKey,
    pub kind: StakeUpdateKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StakeUpdateKind {
    /// The key signed twice, and no later draw reads its stake.
    Exclude,
    /// The key's suspension ends.
    Resume,
}

/// One key's Sign signatures on two different checkpoints of one height.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct DoubleSignEvidence {
    pub public_key: PublicKey,
    pub first: Checkpoint,
    pub first_signature: Signature,
    pub second: Checkpoint,
    pub second_signature: Signature,
}

impl DoubleSignEvidence {
    pub fn verify(&self, scheme: &dyn SignatureScheme, chain_id: &Hash) -> Result<(), VerifyError> {
        if self.first == self.second || self.first.height != self.second.height {
            return Err(VerifyError::NoConflict);
        }
        let votes = [(&self.first, &self.first_signature), (&self.second, &self.second_signature)];
        for (checkpoint, signature) in votes {
            require_hash("chain_id", checkpoint.chain_id, *chain_id)?;
            if !scheme.verify_signature(&self.public_key, &checkpoint.compute_hash().0, signature) {
                return Err(VerifyError::InvalidSignature("a signature in the evidence"));
            }
        }
        Ok(())
    }
}
