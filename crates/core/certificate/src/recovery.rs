//! Binds a recovered chain to the history that it continues.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Certificate, Checkpoint, Hash, Signature, SignerSet, VerifyError, error::require_hash,
    hash_value, merkle,
};

/// The last checkpoint of a halted chain that its successor keeps.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct RecoveryPoint {
    pub chain_id: Hash,
    pub checkpoint_height: u64,
    pub checkpoint_hash: Hash,
}

/// The Merkle tree over the kept checkpoints of all halted chains, oldest first. Rule V4.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct RecoveredTree {
    pub entry_count: u64,
    pub root: Hash,
}

impl RecoveredTree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        Self { entry_count: leaves.len() as u64, root: merkle::compute_root(leaves) }
    }

    /// Hashes the list of a checkpoint's final transactions that have no receipt.
    pub fn hash_transactions(transaction_hashes: &[Hash]) -> Hash {
        hash_value("pawl/recovered-transactions", transaction_hashes)
    }

    pub fn compute_leaf(checkpoint_hash: Hash, transactions_hash: Hash) -> Hash {
        hash_value("pawl/recovered-entry", &(checkpoint_hash, transactions_hash))
    }
}

/// Proves, without the genesis file, which history a chain id continues. Rule V4.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct RecoveryLink {
    pub point: RecoveryPoint,
    pub genesis_hash: Hash,
    /// Absent if release 0.2.0 recovered the chain.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tree: Option<RecoveredTree>,
}

impl RecoveryLink {
    pub fn compute_chain_id(&self) -> Hash {
        match self.tree {
            Some(tree) => hash_value("pawl/recovery", &(self.point, self.genesis_hash, tree)),
            None => hash_value("pawl/recovery", &(self.point, self.genesis_hash)),
        }
    }
}

/// Shows that a recovered chain has kept a checkpoint of a halted one. It relies on no signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct RecoveryProof {
    pub link: RecoveryLink,
    /// The position of the checkpoint's leaf in `link.tree`.
    pub entry_index: u64,
    pub transactions_hash: Hash,
    pub path: Vec<Hash>,
}

impl RecoveryProof {
    /// Returns the form in which a proof carries `checkpoint`. A recovery can keep a checkpoint of
    /// which no certificate survives, so it has no signers.
    pub fn wrap_checkpoint(checkpoint: Checkpoint) -> Certificate {
        let (checkpoint_hash, signature) = (checkpoint.compute_hash(), Signature([0; 96]));
        Certificate { checkpoint, checkpoint_hash, signers: SignerSet::default(), signature }
    }

    /// Rule V9. Checks that the trusted `chain_id` continues the checkpoint of `certificate`.
    pub fn verify(&self, chain_id: Hash, certificate: &Certificate) -> Result<(), VerifyError> {
        require_hash("the chain id of recovery.link", self.link.compute_chain_id(), chain_id)?;
        certificate.checkpoint.check_version()?;
        let leaf = RecoveredTree::compute_leaf(certificate.checkpoint_hash, self.transactions_hash);
        let has_leaf = |tree: RecoveredTree| {
            merkle::fold_path(leaf, self.entry_index, tree.entry_count, &self.path)
                == Some(tree.root)
        };
        if *certificate != Self::wrap_checkpoint(certificate.checkpoint.clone())
            || !self.link.tree.is_some_and(has_leaf)
        {
            return Err(VerifyError::NotRecovered);
        }
        Ok(())
    }
}
