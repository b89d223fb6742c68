//! The feeds of final deposits and checkpoints.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Address, Certificate, Checkpoint, CommitteeRecord, Hash, Receipt, RecoveredTree, RecoveryLink,
    encode,
};
use schemars::JsonSchema;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{FinalityState, flattened::deserialize_flattened};

const CURSOR_VERSION: u8 = 1;

/// A final transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, JsonSchema)]
pub struct Deposit {
    #[serde(flatten)]
    pub receipt: Receipt,
    pub checkpoint_height: u64,
    /// Position among the receipts of its checkpoint.
    pub index: u32,
    /// The Unix time that its checkpoint certifies. Absent in protocol version 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub certified_time_ms: Option<u64>,
}

impl Deposit {
    /// Returns the deposit of `receipt`, which is at `index` in `checkpoint`.
    pub fn new(checkpoint: &Checkpoint, index: u32, receipt: Receipt) -> Self {
        let certified_time_ms = Some(checkpoint.time_ms).filter(|time_ms| *time_ms > 0);
        Self { receipt, checkpoint_height: checkpoint.height, index, certified_time_ms }
    }
}

impl<'de> Deserialize<'de> for Deposit {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        struct Position {
            checkpoint_height: u64,
            index: u32,
            certified_time_ms: Option<u64>,
        }
        let (receipt, Position { checkpoint_height, index, certified_time_ms }) =
            deserialize_flattened(deserializer)?;
        Ok(Self { receipt, checkpoint_height, index, certified_time_ms })
    }
}

/// A position in the final ledger, valid on every node of its chain. An opaque string in JSON.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    JsonSchema,
)]
#[serde(into = "String", try_from = "String")]
pub struct Cursor {
    /// The first bytes of the chain id.
    pub chain_prefix: [u8; 8],
    pub checkpoint_height: u64,
    /// The first bytes of the hash of that checkpoint; of the chain id at height 0.
    pub checkpoint_prefix: [u8; 8],
    /// The number of that checkpoint's receipts that precede the position.
    pub receipt_count: u32,
}

impl Cursor {
    pub fn new(chain_id: &Hash, height: u64, checkpoint_hash: &Hash, receipt_count: u32) -> Self {
        let get_prefix = |hash: &Hash| *hash.0.first_chunk().expect("a hash has 32 bytes");
        Self {
            chain_prefix: get_prefix(chain_id),
            checkpoint_height: height,
            checkpoint_prefix: get_prefix(checkpoint_hash),
            receipt_count,
        }
    }
}

impl From<Cursor> for String {
    fn from(cursor: Cursor) -> Self {
        const_hex::encode_prefixed(encode(&(CURSOR_VERSION, cursor)))
    }
}

impl TryFrom<String> for Cursor {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        match const_hex::decode(text).ok().and_then(|bytes| borsh::from_slice(&bytes).ok()) {
            Some((CURSOR_VERSION, cursor)) => Ok(cursor),
            _ => Err("expected null or the next_cursor of an earlier page"),
        }
    }
}

/// Final transfers in ledger order. Empty only if the node is caught up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DepositPage {
    pub deposits: Vec<Deposit>,
    pub next_cursor: Cursor,
    /// The newest checkpoint that the node reports final.
    pub checkpoint_height: u64,
    pub finality: FinalityState,
}

/// The result of one step of a search from newer to older checkpoints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct DepositSearch {
    /// Newest first, and at most 100.
    pub deposits: Vec<Deposit>,
    /// The `height` at which to continue, or null if the search has ended.
    pub next_height: Option<u64>,
    /// The `end_index` with which to continue.
    pub next_end_index: Option<u32>,
    /// The newest checkpoint that the node reports final.
    pub checkpoint_height: u64,
}

/// A certificate and the receipts under its `receipts_root`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CheckpointEntry {
    pub certificate: Certificate,
    /// All of them, unless they alone exceed a page; `pawl_getReceipts` returns the rest.
    pub receipts: Vec<Receipt>,
}

/// Consecutive final checkpoints of one term. Empty only if the node is caught up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct CheckpointPage {
    pub checkpoints: Vec<CheckpointEntry>,
    /// The committee of that term, if it was requested and `checkpoints` is not empty.
    pub committee: Option<CommitteeRecord>,
    /// The newest checkpoint that the node reports final.
    pub checkpoint_height: u64,
    pub finality: FinalityState,
}

/// Two valid certificates that cannot both be on one chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ConflictEvidence {
    /// The node's certificate, at the height of `other` or the height before. It is earlier if the
    /// node's peers have pruned that height; the two certificates alone then prove no conflict.
    pub own: Certificate,
    pub other: Certificate,
    /// The committee that signed `other`.
    pub committee: CommitteeRecord,
}

/// A checkpoint of a halted chain, with every transaction that it finalized.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoveredEntry {
    pub checkpoint: Checkpoint,
    pub receipts: Vec<Receipt>,
    /// Its transactions without a receipt, such as locks of stake, in ascending order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub transaction_hashes: Vec<Hash>,
}

impl RecoveredEntry {
    /// Rule V4.
    pub fn compute_leaf(&self) -> Hash {
        let transactions_hash = RecoveredTree::hash_transactions(&self.transaction_hashes);
        RecoveredTree::compute_leaf(self.checkpoint.compute_hash(), transactions_hash)
    }
}

/// One line of the history file of `pawl genesis recover`. Rule V7.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum RecoveryLine {
    /// One for each height from 1 to a halted chain's recovery point.
    Entry(Box<RecoveredEntry>),
    /// Follows the entries of its chain.
    Link(RecoveryLink),
}

/// The halted chains that a recovered chain continues.
#[derive(
    Clone,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    JsonSchema,
)]
pub struct RecoveryInfo {
    /// Oldest first. Empty if the chain continues none; only the last one without `has_history`.
    pub links: Vec<RecoveryLink>,
    /// Whether the node has their history, and so knows which of their transactions took effect.
    pub has_history: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct PreimagePage {
    /// In hexadecimal.
    pub data: String,
    pub page_count: u32,
}

/// An address in hexadecimal. Beside a Bitcoin-family node, also in Base58Check or Bech32.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct AddressText(pub String);

impl From<Address> for AddressText {
    fn from(address: Address) -> Self {
        Self(address.to_string())
    }
}
