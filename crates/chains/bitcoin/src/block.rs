//! Blocks and transactions in a node's serialization, and what the backend reads from them.

use std::{fmt, sync::Arc};

use bitcoin::{
    Script,
    hashes::{Hash as BitcoinHash, sha256, sha256d},
};
use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Address, Hash};

const HEADER_BYTES: usize = 80;

/// Converts a block or transaction hash to the byte order in which a node displays it.
pub fn convert_hash(hash: impl BitcoinHash<Bytes = [u8; 32]>) -> Hash {
    let mut bytes = hash.to_byte_array();
    bytes.reverse();
    Hash(bytes)
}

/// The inverse of [`convert_hash`].
pub fn to_node_hash<H: BitcoinHash<Bytes = [u8; 32]>>(mut hash: Hash) -> H {
    hash.0.reverse();
    H::from_byte_array(hash.0)
}

/// Returns the `recipient` of a receipt for an output with `script`: the script's SHA-256 digest.
pub fn map_script(script: &Script) -> Address {
    Address(sha256::Hash::hash(script.as_bytes()).to_byte_array())
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RawHeader(pub [u8; HEADER_BYTES]);

impl RawHeader {
    pub fn compute_hash(&self) -> Hash {
        convert_hash(sha256d::Hash::hash(&self.0))
    }

    pub fn get_parent_hash(&self) -> Hash {
        convert_hash(self.decode().prev_blockhash)
    }

    pub fn decode(&self) -> bitcoin::block::Header {
        bitcoin::consensus::deserialize(&self.0).expect("any 80 bytes are a header")
    }
}

impl fmt::Debug for RawHeader {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "RawHeader({:?})", self.compute_hash())
    }
}

/// A whole block, with its witnesses and its extension block. Not necessarily valid.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RawBlock(pub Arc<[u8]>);

impl RawBlock {
    /// Returns `None` if the block is shorter than a header.
    pub fn get_header(&self) -> Option<RawHeader> {
        self.0.first_chunk().copied().map(RawHeader)
    }
}

impl fmt::Debug for RawBlock {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "RawBlock({:?}, {} bytes)", self.get_header(), self.0.len())
    }
}

/// Not necessarily valid.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RawTransaction(pub Arc<[u8]>);

impl fmt::Debug for RawTransaction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "RawTransaction({} bytes)", self.0.len())
    }
}
