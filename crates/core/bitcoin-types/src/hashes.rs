//! Maps a node's hashes, scripts and outputs to the hashes and addresses of receipts.

use bitcoin::{
    Script,
    hashes::{Hash as BitcoinHash, sha256},
};
use pawl_certificate::{Address, Hash, hash_value};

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

/// Returns the `sender` of a payment from an output that has no receipt, if its input shows no script.
pub fn map_outpoint(transaction_hash: Hash, output_index: u32) -> Address {
    Address(hash_value("pawl/outpoint", &(transaction_hash, output_index)).0)
}
