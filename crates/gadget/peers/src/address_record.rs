//! How committee members find each other.

use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Hash, PublicKey, Signature, SignatureScheme, SignedMessage, encode, hash_value,
};

use crate::NodeId;

/// Says which node holds a signing key, and where it listens.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct AddressRecord {
    pub public_key: PublicKey,
    pub node_id: NodeId,
    pub address: SocketAddr,
    pub sequence: u64,
}

/// The sequence, and a hash that orders the records with one sequence: a signer that has lost its
/// store signs a sequence again. A record replaces those of its key with a lower version.
pub type RecordVersion = (u64, u32);

impl AddressRecord {
    pub(crate) fn compute_version(&self) -> RecordVersion {
        let [a, b, c, d, ..] = hash_value("pawl/address-version", self).0;
        (self.sequence, u32::from_be_bytes([a, b, c, d]))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedAddressRecord {
    pub record: AddressRecord,
    pub signature: Signature,
}

impl SignedAddressRecord {
    pub(crate) fn verify_batch(
        records: &[Self],
        scheme: &dyn SignatureScheme,
        chain_id: &Hash,
    ) -> bool {
        let batch = records.iter().map(|Self { record, signature }| SignedMessage {
            keys: vec![&record.public_key],
            message: hash_value("pawl/address-record", &(chain_id, encode(record))),
            signature,
        });
        scheme.verify_batch(&Vec::from_iter(batch))
    }
}
