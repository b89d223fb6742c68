//! Deposit proofs for the record of any term.

use pawl_api::{ErrorCode, methods::*};
use pawl_certificate::{Bls, Committee};

use crate::node::{TERM_LENGTH, TestNode};

#[tokio::test]
async fn every_deposit_verifies_from_the_record_of_every_term() {
    let (node, mut hashes, scheme) = (TestNode::start().await, Vec::new(), Bls::default());
    for nonce in 0..3 * TERM_LENGTH {
        let transfer = node.create_transfer(nonce, 1);
        hashes.push(transfer.get_hash());
        node.finalize_transactions(&[transfer]);
    }
    let get_proof = |transaction_hash, term| {
        node.client.call(GetDepositProof {
            transaction_hash,
            output_index: None,
            trusted_term: Some(term),
        })
    };
    // The newest checkpoint names the record of term 3, and has no child yet.
    for (hash, term) in [(hashes[11], 3), (hashes[0], 4), (hashes[0], u64::MAX)] {
        assert!(get_proof(hash, term).await.unwrap_err().has_code(ErrorCode::NotFinal));
    }
    for height in [0, TERM_LENGTH + 1, u64::MAX] {
        let result = node.client.call(GetHistoryProof { height, trusted_term: 1 }).await;
        assert!(result.unwrap_err().has_code(ErrorCode::InvalidParams));
    }
    node.finalize_transactions(&[]);
    let mut committees = Vec::new();
    for term in 0..=3 {
        let record = node.client.get_committee(term * TERM_LENGTH + 1).await.unwrap();
        committees.push((term, Committee::new(record).unwrap()));
    }
    for hash in hashes {
        for trusted_term in 0..=3 {
            let proof = get_proof(hash, trusted_term).await.unwrap();
            for (term, committee) in &committees {
                assert_eq!(proof.verify(&scheme, committee).is_ok(), *term == trusted_term);
            }
        }
    }
}
