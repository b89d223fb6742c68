//! The guard's durable record.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Certificate, Checkpoint, Hash, PublicKey, encode, hash_value};
use pawl_store::{StoreError, StoreResult};
use serde::{Deserialize, Serialize};

use crate::{Evidence, Phase, Quorum, Statement};

/// Version of the stored record and of its JSON export.
pub const GUARD_VERSION: u16 = 1;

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
#[serde(rename_all = "snake_case")]
pub enum GuardStatus {
    Usable,
    /// The key has made a signature that this record lacks. The signer needs recovery.
    Stale,
    /// The record was exported to another machine. This copy never signs again.
    Exported,
}

/// The newest Prepare vote, with all that its proposer needs to repeat the proposal.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct PreparedValue {
    pub round: u32,
    pub checkpoint: Checkpoint,
    pub timeout_quorum: Option<Quorum>,
    pub prepare_quorum: Option<Quorum>,
}

/// The newest Sign signature on the first checkpoint of a term.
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
#[serde(deny_unknown_fields)]
pub struct TermSignature {
    pub height: u64,
    pub checkpoint_hash: Hash,
}

/// The height, round and phase of a vote. One key's votes ascend in this order.
pub type Position = (u64, u32, Phase);

/// Rule G1. In JSON every field is required, so that a deleted line cannot lift a refusal.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct GuardRecord {
    pub version: u16,
    pub public_key: PublicKey,
    /// `None` until the first vote.
    #[serde(deserialize_with = "Deserialize::deserialize")]
    pub chain_id: Option<Hash>,
    pub status: GuardStatus,
    /// Prepare and Commit are refused up to and including this height.
    pub sign_only_height: u64,
    /// The height of the newest vote. Lower heights are refused.
    pub height: u64,
    /// The certificate at `height - 1`.
    #[serde(deserialize_with = "Deserialize::deserialize")]
    pub parent_certificate: Option<Certificate>,
    /// The newest Prepare vote at `height`.
    #[serde(deserialize_with = "Deserialize::deserialize")]
    pub prepared: Option<PreparedValue>,
    /// The prepare quorum of the newest Commit vote at `height`.
    #[serde(deserialize_with = "Deserialize::deserialize")]
    pub lock: Option<Evidence>,
    /// The newest checkpoint signed on a commit quorum, at `height` or below.
    #[serde(deserialize_with = "Deserialize::deserialize")]
    pub signed: Option<Evidence>,
    #[serde(deserialize_with = "Deserialize::deserialize")]
    pub term_signature: Option<TermSignature>,
}

impl GuardRecord {
    pub(crate) fn new(public_key: PublicKey) -> Self {
        Self {
            version: GUARD_VERSION,
            public_key,
            chain_id: None,
            status: GuardStatus::Usable,
            sign_only_height: 0,
            height: 0,
            parent_certificate: None,
            prepared: None,
            lock: None,
            signed: None,
            term_signature: None,
        }
    }

    /// Returns the Borsh encoding followed by its checksum.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = encode(self);
        bytes.extend(compute_checksum(&bytes));
        bytes
    }

    /// Identifies an export in the genesis of a recovered chain.
    pub fn compute_hash(&self) -> Hash {
        hash_value("pawl/guard-export", self)
    }

    /// Decodes the bytes of a `GuardStore` and checks that they belong to `public_key`.
    pub fn from_bytes(bytes: &[u8], public_key: &PublicKey) -> StoreResult<Self> {
        const SUBJECT: &str = "the guard record";
        let (content, _) = bytes
            .split_last_chunk()
            .filter(|(content, checksum)| compute_checksum(content) == **checksum)
            .ok_or_else(|| StoreError::corrupt_guard(SUBJECT, "its checksum does not match"))?;
        let version = content.first_chunk().map_or(0, |bytes| u16::from_le_bytes(*bytes));
        if version != GUARD_VERSION {
            return Err(StoreError::mismatch(
                SUBJECT,
                format!("of version {version}"),
                GUARD_VERSION,
            ));
        }
        let record: Self = borsh::from_slice(content)
            .map_err(|error| StoreError::corrupt_guard(SUBJECT, error))?;
        if record.public_key != *public_key {
            let actual = format!("for key {}", record.public_key);
            return Err(StoreError::mismatch(SUBJECT, actual, public_key));
        }
        Ok(record)
    }

    /// Returns the position of the newest Prepare or Commit vote at `height`.
    pub fn get_position(&self) -> Option<Position> {
        let prepare = self.prepared.as_ref().map(|value| (value.round, Phase::Prepare));
        let commit = self.lock.as_ref().map(|lock| (lock.quorum.statement.round, Phase::Commit));
        prepare.max(commit).map(|(round, phase)| (self.height, round, phase))
    }

    /// Returns the greatest height with a Sign signature, or 0.
    pub fn get_last_signed_height(&self) -> u64 {
        let signed_height = self.signed.as_ref().map_or(0, |signed| signed.checkpoint.height);
        signed_height.max(self.term_signature.map_or(0, |signature| signature.height))
    }

    /// Returns whether a vote of this key on `statement` is newer than all that the record covers.
    pub fn lacks_vote(&self, statement: &Statement) -> bool {
        statement.phase != Phase::Timeout
            && statement.height > self.sign_only_height
            && statement.height >= self.height
            && Some((statement.height, statement.round, statement.phase)) > self.get_position()
    }

    /// Returns whether a Sign signature of this key at `height` is newer than all that the record covers.
    pub fn lacks_sign(&self, height: u64) -> bool {
        height > self.sign_only_height.max(self.get_last_signed_height())
    }
}

fn compute_checksum(content: &[u8]) -> [u8; 32] {
    hash_value("pawl/guard-record", content).0
}
