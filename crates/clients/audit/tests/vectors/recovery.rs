//! The cases of proofs from before a recovery (rule V9), and of address checksums.

use pawl_certificate::*;
use pawl_fixtures::{SKEWED_STAKES, TestChain};
use serde_json::json;

use crate::{Vectors, replace_field};

pub fn add_cases(vectors: &mut Vectors, halted: &TestChain) {
    let transactions_hash = RecoveredTree::hash_transactions(&[]);
    let compute_leaf = |height| {
        RecoveredTree::compute_leaf(
            halted.get_certificate(height).checkpoint_hash,
            transactions_hash,
        )
    };
    let (leaves, last) = (Vec::from_iter((1..=6).map(compute_leaf)), halted.get_certificate(6));
    let point = RecoveryPoint {
        chain_id: last.checkpoint.chain_id,
        checkpoint_height: 6,
        checkpoint_hash: last.checkpoint_hash,
    };
    let link = RecoveryLink {
        point,
        genesis_hash: Hash([9; 32]),
        tree: Some(RecoveredTree::new(leaves.clone())),
    };
    let recovered = TestChain::with_chain_id(link.compute_chain_id(), SKEWED_STAKES, 3);
    let recovery = RecoveryProof {
        link,
        entry_index: 2,
        transactions_hash,
        path: merkle::compute_path(leaves, 2),
    };
    let create_proof = |height| DepositProof {
        certificate: RecoveryProof::wrap_checkpoint(halted.get_certificate(height).checkpoint),
        recovery: Some(recovery.clone().into()),
        ..halted.create_proof(height, 1)
    };
    let proof = create_proof(3);
    vectors.trust_record("recovered-term-0", recovered.committees[0].get_record());
    vectors.add_valid("recovery-proof", "a recovery has kept checkpoint 3", &proof);
    vectors.add_invalid(
        "recovery-abandoned-checkpoint",
        "has kept the checkpoint",
        create_proof(7),
    );
    for (name, explanation, pointer, value) in [
        ("recovery-changed-index", "has kept the checkpoint", "/recovery/entry_index", json!(3)),
        (
            "recovery-changed-height",
            "has kept the checkpoint",
            "/certificate/checkpoint/height",
            json!(4),
        ),
        ("recovery-with-signers", "has kept the checkpoint", "/certificate/signers", json!([0])),
        (
            "recovery-changed-tree",
            "the chain id of recovery.link",
            "/recovery/link/tree/entry_count",
            json!(5),
        ),
    ] {
        vectors.add_invalid(name, explanation, replace_field(&proof, pointer, value));
    }

    let sender = proof.receipt.sender.format_with_checksum();
    vectors.add_valid(
        "address-checksum",
        "is final",
        replace_field(&proof, "/receipt/sender", &sender),
    );
    let index = sender.find(|letter: char| letter.is_ascii_uppercase()).unwrap();
    let mistyped = sender[..=index].to_lowercase() + &sender[index + 1..];
    vectors.add_case(
        "unreadable",
        "wrong-address-checksum",
        "checksum",
        replace_field(&proof, "/receipt/sender", mistyped),
    );
}
