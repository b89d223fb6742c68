//! Real signatures, each verified once for all nodes of a run.

use std::{collections::HashMap, sync::Mutex};

use pawl_certificate::{Bls, Hash, PublicKey, Signature, SignatureScheme, hash_value};

/// Verification is a pure function, so 300 nodes that check one certificate need one pairing.
#[derive(Default)]
pub(crate) struct SharedBls {
    bls: Bls,
    results: Mutex<HashMap<Hash, bool>>,
}

impl SignatureScheme for SharedBls {
    fn verify_aggregate(&self, keys: &[&PublicKey], message: &[u8], signature: &Signature) -> bool {
        let query = hash_value("pawl/verification", &(keys, message, signature));
        let mut results = self.results.lock().expect("verification does not panic");
        *results.entry(query).or_insert_with(|| self.bls.verify_aggregate(keys, message, signature))
    }

    fn aggregate_signatures(&self, signatures: &[Signature]) -> Option<Signature> {
        self.bls.aggregate_signatures(signatures)
    }

    fn find_invalid_shares(
        &self,
        shares: &[(&PublicKey, Signature)],
        message: &Hash,
    ) -> Vec<usize> {
        self.bls.find_invalid_shares(shares, message)
    }

    fn verify_possession(&self, key: &PublicKey, proof: &Signature) -> bool {
        self.bls.verify_possession(key, proof)
    }
}
