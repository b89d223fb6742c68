//! Work-chain headers, which an outsider needs to check the ancestry of pivot blocks.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::{Hash, RawHeader, hash_value};

/// Upper bound on a header's `references`.
pub const MAX_REFERENCES: usize = 32;

/// A block's hash and its distance from genesis by parent edges.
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
    Copy,
    PartialOrd,
    Ord,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct BlockId {
    pub height: u64,
    pub hash: Hash,
}

#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Header {
    pub version: u16,
    pub parent_hash: Hash,
    pub height: u64,
    /// Other tips, in strictly ascending order and without the parent.
    pub references: Vec<Hash>,
    pub transactions_root: Hash,
    /// Chosen freely by the miner, so that two miners never produce the same block.
    pub miner_tag: u32,
    /// Unix time as claimed by the miner. No rule reads it.
    pub timestamp_ms: u64,
    /// Below 2^53 in blocks that this implementation mines, so that JSON carries it exactly.
    pub nonce: u64,
}

/// The header of a Bitcoin-family block, which does not state its height.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct BitcoinHeader {
    pub raw_header: RawHeader,
}

impl BitcoinHeader {
    /// Returns the block hash in the byte order in which a node shows it.
    pub fn compute_hash(&self) -> Hash {
        reverse_hash(Sha256::digest(Sha256::digest(self.raw_header.0)).into())
    }

    pub fn get_parent_hash(&self) -> Hash {
        reverse_hash(self.raw_header.0[4..36].try_into().expect("the range has 32 bytes"))
    }
}

fn reverse_hash(mut bytes: [u8; 32]) -> Hash {
    bytes.reverse();
    Hash(bytes)
}

impl Header {
    pub fn compute_hash(&self) -> Hash {
        hash_value("pawl/header", self)
    }

    /// Yields the parent, then the references.
    pub fn iter_dependencies(&self) -> impl Iterator<Item = &Hash> {
        std::iter::once(&self.parent_hash).chain(&self.references)
    }
}
