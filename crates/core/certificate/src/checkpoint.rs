//! The value that the committee certifies at one height.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Announcement, BlockId, DefenseWindow, Hash, Receipt, Signature, SignerSet, StakeUpdate,
    VerifyError, compute_receipts_root,
    error::require_hash,
    hash_value,
    version::{impl_versioned_encoding, is_default},
};

/// One step of finality: everything in the past of `pivot_hash` is final.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Checkpoint {
    pub version: u16,
    pub chain_id: Hash,
    pub height: u64,
    /// Hash of the checkpoint at `height - 1`.
    pub parent_hash: Hash,
    pub pivot_hash: Hash,
    pub pivot_height: u64,
    /// Number of blocks that this checkpoint adds to the final ledger.
    pub block_count: u32,
    pub receipt_count: u32,
    pub receipts_root: Hash,
    /// Hash of the committee record for `height`.
    pub committee_hash: Hash,
    /// Hash of the committee record for `height + 1`.
    pub next_committee_hash: Hash,
    /// The round whose proposer created this checkpoint.
    pub round: u32,
    /// That proposer's signature on [`Checkpoint::compute_vrf_input`], or zero (rule C4).
    pub vrf_proof: Signature,
    /// The parent's seed combined with `vrf_proof`.
    pub seed: Hash,
    pub participation: Option<Participation>,
    /// The block that fork choice must include, while a requirement is open.
    pub required_block: Option<Hash>,
    /// Certified Unix time, which never decreases. Version 1 lacks this field and those below.
    #[serde(default, skip_serializing_if = "is_default")]
    pub time_ms: u64,
    /// The newest defense window of version 2. Version 3 has `defense_end_ms` in its place.
    #[serde(default, skip_serializing_if = "is_default")]
    pub defense: Option<DefenseWindow>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub announcement: Option<Box<Announcement>>,
    /// Set once per term.
    #[serde(default, skip_serializing_if = "is_default")]
    pub state_root: Option<StateRoot>,
    /// The certified time at which the newest defense window ends, or zero. Version 2 lacks this
    /// field and the next.
    #[serde(default, skip_serializing_if = "is_default")]
    pub defense_end_ms: u64,
    /// Changes of stake status, on a work chain whose transactions cannot carry them.
    #[serde(default, skip_serializing_if = "is_default")]
    pub stake_updates: Vec<StakeUpdate>,
}

impl_versioned_encoding!(
    Checkpoint,
    [
        chain_id,
        height,
        parent_hash,
        pivot_hash,
        pivot_height,
        block_count,
        receipt_count,
        receipts_root,
        committee_hash,
        next_committee_hash,
        round,
        vrf_proof,
        seed,
        participation,
        required_block
    ],
    [
        2 => time_ms,
        2 => defense,
        2 => announcement,
        2 => state_root,
        3 => defense_end_ms,
        3 => stake_updates
    ]
);

/// The Merkle root of the sorted final state after the checkpoint at `height`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StateRoot {
    pub height: u64,
    pub root: Hash,
}

/// An aggregate of Sign signatures on an earlier checkpoint of the same term, of any weight.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Participation {
    pub height: u64,
    pub signers: SignerSet,
    pub signature: Signature,
}

impl Checkpoint {
    /// Returns checkpoint 0, which has no certificate. The genesis block's hash is `chain_id`.
    /// It has the encoding of version 1 on every chain.
    pub fn create_genesis(chain_id: Hash, committee_hash: Hash) -> Self {
        Self {
            version: 1,
            chain_id,
            height: 0,
            parent_hash: Hash::ZERO,
            pivot_hash: chain_id,
            pivot_height: 0,
            block_count: 0,
            receipt_count: 0,
            receipts_root: compute_receipts_root(&[]),
            committee_hash,
            next_committee_hash: committee_hash,
            round: 0,
            vrf_proof: Signature::ZERO,
            seed: chain_id,
            participation: None,
            required_block: None,
            time_ms: 0,
            defense: None,
            announcement: None,
            state_root: None,
            defense_end_ms: 0,
            stake_updates: Vec::new(),
        }
    }

    /// Returns the 32 bytes that a Sign signature covers.
    pub fn compute_hash(&self) -> Hash {
        hash_value("pawl/checkpoint", self)
    }

    /// Rule F10. Checks that this checkpoint directly extends `parent`.
    pub fn verify_parent(&self, parent: &Checkpoint) -> Result<(), VerifyError> {
        let (actual, expected) = (self.height, parent.height.saturating_add(1));
        if actual != expected {
            return Err(VerifyError::WrongHeight { actual, expected });
        }
        require_hash("parent_hash", self.parent_hash, parent.compute_hash())?;
        require_hash("committee_hash", self.committee_hash, parent.next_committee_hash)?;
        let (actual, parent) = (self.time_ms, parent.time_ms);
        (actual >= parent).then_some(()).ok_or(VerifyError::DecreasingTime { actual, parent })
    }

    /// Rule F13. Checks that `receipts` are all that this checkpoint finalizes, in order.
    pub fn verify_receipts(&self, receipts: &[Receipt]) -> Result<(), VerifyError> {
        let (actual, expected) = (receipts.len(), self.receipt_count);
        if actual != expected as usize {
            return Err(VerifyError::WrongReceiptCount { actual, expected });
        }
        let root = compute_receipts_root(receipts);
        require_hash("the root of the receipts", root, self.receipts_root)
    }

    pub fn get_pivot(&self) -> BlockId {
        BlockId { height: self.pivot_height, hash: self.pivot_hash }
    }

    /// Returns the message of a proposer's VRF proof. It omits the round and the value, so that a
    /// proposer has exactly one possible output per height.
    pub fn compute_vrf_input(chain_id: &Hash, height: u64) -> Hash {
        hash_value("pawl/vrf", &(chain_id, height))
    }

    /// Returns the seed of a child of this checkpoint whose proposer gave `vrf_proof`.
    pub fn compute_child_seed(&self, vrf_proof: &Signature) -> Hash {
        hash_value("pawl/seed", &(self.seed, vrf_proof))
    }
}
