//! How committee members find each other.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Hash, PublicKey, Signature, SignatureScheme, encode, hash_value};
use pawl_signer::Signer;

use crate::NodeId;

/// Says which node holds a signing key, and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AddressRecord {
    pub public_key: PublicKey,
    pub node_id: NodeId,
    pub address: SocketAddr,
    /// A record replaces those of its key with a lower sequence.
    pub sequence: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedAddressRecord {
    pub record: AddressRecord,
    pub signature: Signature,
}

impl SignedAddressRecord {
    pub(crate) fn sign(record: AddressRecord, signer: &Signer) -> Self {
        Self { signature: signer.sign_address_record(&encode(&record)), record }
    }

    pub(crate) fn is_valid(&self, scheme: &dyn SignatureScheme, chain_id: &Hash) -> bool {
        let message = hash_value("pawl/address-record", &(chain_id, encode(&self.record)));
        scheme.verify_signature(&self.record.public_key, &message.0, &self.signature)
    }
}
