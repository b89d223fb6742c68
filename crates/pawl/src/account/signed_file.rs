//! A transaction that one machine has signed offline, for another to send.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use pawl_certificate::{FORMAT_VERSION, Hash, encode};
use pawl_chain::{AccountKey, Action, Transaction, TransactionBody};
use pawl_node::read_json_file;

use super::signing::sign_body;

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
    /// Each call gives another hash, so that two equal payments with one nonce are never reported as one.
    pub fn sign_action(key: &AccountKey, chain_id: Hash, nonce: u64, action: Action) -> Self {
        let body =
            TransactionBody { version: FORMAT_VERSION, sender: key.get_address(), nonce, action };
        let transaction = sign_body(key, &chain_id, body, Some(Hash(rand::random())));
        Self {
            chain_id,
            transaction_hash: transaction.get_hash(),
            transaction: const_hex::encode_prefixed(encode(&transaction)),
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
