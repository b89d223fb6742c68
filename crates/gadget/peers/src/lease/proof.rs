//! A lease that any node can check: members with two thirds of the seats sign a hash of its nonce.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Committee, Hash, Seats, Signature, SignatureScheme, SignerSet};
use pawl_signer::compute_lease_hash;

/// Returns whether members with `seats` share an honest one with every quorum of `committee`: 199 of 300.
pub fn is_lease_weight(committee: &Committee, seats: Seats) -> bool {
    seats > 2 * count_tolerated_seats(committee)
}

/// Returns whether members with `seats` include an honest one, and intersect every quorum: 100 of 300.
pub(super) fn exceeds_fault_bound(committee: &Committee, seats: Seats) -> bool {
    seats > count_tolerated_seats(committee)
}

fn count_tolerated_seats(committee: &Committee) -> Seats {
    committee.get_total_seats() - committee.get_quorum()
}

/// Returns whether `root` needs the weight of a lease. A member signs no other root.
///
/// Release 0.4.0 signs any root, and its collectors stop at 100 seats. Such a proof stays valid for a root
/// without the tag, which takes 100 seats that are faulty or not upgraded. The tag is in the hash because
/// that release passes on no other field (journal/quorum-leases.md).
pub fn is_tagged_root(root: &Hash) -> bool {
    root.0[31] == 0
}

/// After they had learned a root, `signers` had signed no checkpoint above `height`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct LeaseProof {
    /// The term whose committee `signers` indexes.
    pub term: u64,
    pub height: u64,
    pub signers: SignerSet,
    pub signature: Signature,
}

/// A [`LeaseProof`] that is verified at its first use, and at most once.
pub struct SignedLease {
    pub proof: LeaseProof,
    root: Hash,
    committee: Arc<Committee>,
    scheme: Arc<dyn SignatureScheme>,
    is_valid: OnceLock<bool>,
}

impl SignedLease {
    /// `committee` is that of `proof.term`.
    pub fn new(
        proof: LeaseProof,
        root: Hash,
        committee: Arc<Committee>,
        scheme: Arc<dyn SignatureScheme>,
    ) -> Self {
        Self { proof, root, committee, scheme, is_valid: OnceLock::new() }
    }

    pub fn is_proof_of(&self, proof: &LeaseProof, root: &Hash) -> bool {
        self.root == *root && self.proof == *proof
    }

    /// Returns the result of [`Self::verify_proof`], if that has been called.
    pub fn get_validity(&self) -> Option<bool> {
        self.is_valid.get().copied()
    }

    /// The first call costs a pairing.
    pub fn verify_proof(&self) -> bool {
        *self.is_valid.get_or_init(|| {
            let Self { proof, root, committee, scheme, .. } = self;
            let record = committee.get_record();
            let message = compute_lease_hash(&record.chain_id, root, proof.height);
            let has_weight = |seats| match is_tagged_root(root) {
                true => is_lease_weight(committee, seats),
                false => exceeds_fault_bound(committee, seats),
            };
            // Another committee signs the checkpoint after `last_height`.
            proof.height < record.last_height
                && committee.count_seats(&proof.signers).is_ok_and(has_weight)
                && committee
                    .verify_aggregate(&**scheme, &proof.signers, &message, &proof.signature)
                    .is_ok()
        })
    }
}
