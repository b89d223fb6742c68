//! A peer cannot make the mempool compute pairings without either filling it or losing its link.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use pawl_certificate::*;
use pawl_chain::{ledger::*, *};
use pawl_store::MemoryStore;

use crate::{mempool::assert_refused, node::*};

#[derive(Default)]
struct CountingScheme {
    inner: Bls,
    verification_count: AtomicUsize,
}

impl SignatureScheme for CountingScheme {
    fn verify_aggregate(&self, keys: &[&PublicKey], message: &[u8], signature: &Signature) -> bool {
        self.verification_count.fetch_add(1, Relaxed);
        self.inner.verify_aggregate(keys, message, signature)
    }

    fn aggregate_signatures(&self, signatures: &[Signature]) -> Option<Signature> {
        self.inner.aggregate_signatures(signatures)
    }

    fn verify_possession(&self, key: &PublicKey, proof: &Signature) -> bool {
        self.verification_count.fetch_add(1, Relaxed);
        self.inner.verify_possession(key, proof)
    }
}

/// Submits 8 `lock_stake` transactions of `sender` from a peer, with a registration for `owner`.
/// Returns the results and the number of BLS verifications.
fn submit_locks(sender: u64, owner: u64) -> (Vec<Result<Admission, TransactionError>>, usize) {
    let (genesis, scheme) = (create_genesis(), Arc::new(CountingScheme::default()));
    let (store, chain_id) = (Arc::new(MemoryStore::default()), genesis.compute_chain_id());
    let mut ledger = Ledger::open(store, scheme.clone(), &genesis, chain_id, &[]).unwrap();
    let (key, action) = (AccountKey::derive_test_key(sender), create_lock(1, owner, MINIMUM_STAKE));
    let locks = (0..8).map(|nonce| key.sign_transaction(&chain_id, nonce, action.clone()));
    let results = ledger.submit_transactions(&Vec::from_iter(locks), Origin::Peer).unwrap();
    (results, scheme.verification_count.load(Relaxed))
}

#[test]
fn valid_transactions_that_are_refused_cost_no_pairing() {
    let (results, verification_count) = submit_locks(ACCOUNT_COUNT, ACCOUNT_COUNT);
    results.into_iter().for_each(|result| assert_refused(result, "available balance"));
    assert_eq!(verification_count, 0);
}

#[test]
fn only_the_first_invalid_proof_of_a_peer_is_verified() {
    let (results, verification_count) = submit_locks(1, 2);
    assert!(matches!(results[0], Err(TransactionError::Invalid(_))));
    assert!(results.iter().all(Result::is_err));
    assert_eq!(verification_count, 2);
}
