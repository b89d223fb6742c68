//! A transaction that one machine has signed offline, for another to send.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use pawl_certificate::{Hash, encode};
use pawl_chain::Transaction;
use pawl_node::read_json_file;

#[derive(serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedFile {
    pub chain_id: Hash,
    /// Redundant, so that a corrupt `transaction` is detected.
    pub transaction_hash: Hash,
    /// The parameter of `pawl_sendTransaction`.
    transaction: String,
}

impl SignedFile {
    pub fn new(chain_id: Hash, transaction: &Transaction) -> Self {
        Self {
            chain_id,
            transaction_hash: transaction.get_hash(),
            transaction: const_hex::encode_prefixed(encode(transaction)),
        }
    }

    /// Returns the chain id and the transaction of the file at `path`.
    pub fn load_transaction(path: &Path) -> Result<(Hash, Transaction)> {
        let file: Self = read_json_file(path)?;
        let decode_transaction = || {
            let transaction: Transaction =
                borsh::from_slice(&const_hex::decode(&file.transaction)?)?;
            ensure!(
                transaction.get_hash() == file.transaction_hash,
                "it does not have transaction_hash"
            );
            Ok(transaction)
        };
        Ok((
            file.chain_id,
            decode_transaction()
                .with_context(|| format!("transaction in {} is corrupt", path.display()))?,
        ))
    }
}
