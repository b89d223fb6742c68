//! A peer cannot make the mempool compute pairings without either filling it or losing its link.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use pawl_certificate::*;
use pawl_chain::{mempool::*, verifier::*, *};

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
    let (mut node, scheme) = (Node::new(Limits::default()), Arc::new(CountingScheme::default()));
    node.verifier = Verifier::new(scheme.clone(), node.chain_id);
    let action = create_lock(1, owner, MINIMUM_STAKE);
    let locks = Vec::from_iter((0..8).map(|nonce| node.sign(sender, nonce, action.clone())));
    let results = node.submit_batch(&locks, Origin::Peer);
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
