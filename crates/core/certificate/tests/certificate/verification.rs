//! Quorums, degenerate keys, Merkle trees and the stability of the formats.

use blst::min_pk::SecretKey;
use pawl_certificate::*;
use pawl_fixtures::{SKEWED_STAKES, TestChain, create_receipt, create_receipts, select_signers};
use proptest::prelude::*;

#[test]
fn quorum_is_the_least_weight_above_two_thirds() {
    assert_eq!(compute_quorum(300), 201);
    for total in 1..=MAX_SEATS {
        let quorum = compute_quorum(total);
        assert!(3 * quorum > 2 * total && 3 * (quorum - 1) <= 2 * total, "total {total}");
    }
}

#[test]
fn certificates_and_proofs_fail_with_200_seats_and_pass_with_201() {
    for stakes in [SKEWED_STAKES, &[1; 300]] {
        let mut chain = TestChain::new("quorum", stakes, 10);
        chain.append_checkpoint(create_receipts(0..3));
        let (scheme, committee) = (Bls::default(), &chain.committees[0]);
        let refusal = Err(VerifyError::BelowQuorum { actual: 200, quorum: 201 });
        for (seats, expected) in [(200, refusal), (201, Ok(()))] {
            let mut proof = chain.create_proof(1, 2);
            let signers = select_signers(committee, seats);
            proof.certificate =
                chain.sign_checkpoint(committee, signers, proof.certificate.checkpoint);
            assert_eq!(proof.verify(&scheme, committee), expected);
            assert!(encode(&proof.certificate).len() <= 1024);
            assert_eq!(proof.certificate.verify(&scheme, committee).map(drop), expected);
        }
    }
}

#[test]
fn keys_that_cancel_do_not_verify() {
    let secret = SecretKey::key_gen(&[1; 32], &[]).unwrap();
    let key = PublicKey(secret.sk_to_pk().compress());
    let signature = Signature(secret.sign(b"message", SIGNATURE_CIPHERSUITE, &[]).compress());
    // Bit 5 of the first byte is the sign of the y coordinate.
    let (mut negated_key, mut negated_signature) = (key, signature);
    negated_key.0[0] ^= 0x20;
    negated_signature.0[0] ^= 0x20;
    let scheme = Bls::default();
    assert!(scheme.verify_signature(&negated_key, b"message", &negated_signature));
    let identity = scheme.aggregate_signatures(&[signature, negated_signature]).unwrap();
    for signature in [identity, signature] {
        assert!(!scheme.verify_aggregate(&[&key, &negated_key], b"message", &signature));
    }
}

#[test]
fn a_signature_is_no_proof_of_possession_and_the_reverse() {
    let secret = SecretKey::key_gen(&[2; 32], &[]).unwrap();
    let (scheme, key) = (Bls::default(), PublicKey(secret.sk_to_pk().compress()));
    let [signature, proof] = [SIGNATURE_CIPHERSUITE, POSSESSION_CIPHERSUITE]
        .map(|ciphersuite| Signature(secret.sign(&key.0, ciphersuite, &[]).compress()));
    assert!(scheme.verify_possession(&key, &proof) && !scheme.verify_possession(&key, &signature));
    assert!(
        scheme.verify_signature(&key, &key.0, &signature)
            && !scheme.verify_signature(&key, &key.0, &proof)
    );
}

#[test]
fn a_signer_set_has_one_encoding() {
    let set: SignerSet = [0, 9].into_iter().collect();
    assert_eq!(encode(&set), [2, 0, 0, 0, 1, 2]);
    assert_eq!(borsh::from_slice::<SignerSet>(&encode(&set)).unwrap(), set);
    for bitmap in [vec![1u8, 2, 0], vec![1; 129]] {
        assert!(borsh::from_slice::<SignerSet>(&encode(&bitmap)).is_err());
    }
}

/// A change here breaks every stored chain and every other verifier: it needs a new format version.
#[test]
fn formats_have_their_pinned_hashes() {
    let chain = TestChain::create_sample(3);
    let certificate = chain.get_certificate(3);
    let hashes = [
        chain.committees[0].get_hash(),
        chain.get_certificate(1).checkpoint.parent_hash,
        certificate.checkpoint_hash,
        hash_value("test/certificate", &certificate),
        create_receipt(14).compute_hash(),
        compute_receipts_root(&create_receipts(0..7)),
        chain.headers[1].compute_hash(),
        chain.stake_table.compute_hash(),
    ];
    let expected = [
        "0x823774e1062fcce0025a7543b8e77cbf60e3d8d9b2da68459aed085c7932bce9",
        "0x177da78ea3b2d6e79a973c746185e2e2569c7d15d7de7be0cebfcb27ef40f082",
        "0x3fada84ad38397946ce1f6a34094d6534b7d3bf0c9801dd0e8931ea5fb267e6f",
        "0xa768ceef601b4ddbf111635f09c35f5e809ae3cf33084bcbecfc70b97c20c4f9",
        "0x378d9c4af15b11d23a284eec5de7bf742729bb0dc2d2f62360f6a48e4aa602a6",
        "0x86b8105f4790bbbefe3a41ad5155c8953dfd6b8542fdbcd37fc5a587515bcf6e",
        "0xeffaaf41394815fec66bc20b1a53e729f6da99760f9a514337ec9378ac4b1ba8",
        "0xa10f57140a65abfa2d83cb6b6dba757d2f6c6644776b8ff9c0d8a11e309a2b05",
    ];
    assert_eq!(hashes.map(|hash| hash.to_string()), expected);
}

fn create_leaves(count: u32) -> Vec<Hash> {
    (0..count).map(|index| hash_value("test/leaf", &index)).collect()
}

proptest! {
    #[test]
    fn a_path_proves_only_its_own_leaf_and_index(
        (count, index, other_index) in (1..200u32).prop_flat_map(|count| (Just(count), 0..count, 0..2 * count)),
    ) {
        let leaves = create_leaves(count);
        let (leaf, root) = (leaves[index as usize], Some(merkle::compute_root(leaves.clone())));
        let path = merkle::compute_path(leaves, index as usize);
        prop_assert_eq!(merkle::fold_path(leaf, other_index, count, &path) == root, other_index == index);
        prop_assert_eq!(merkle::fold_path(leaf, index, count, &path), root);
        prop_assert_ne!(merkle::fold_path(Hash::ZERO, index, count, &path), root);
        prop_assert_eq!(merkle::fold_path(leaf, index, count, &[&path[..], &[leaf]].concat()), None);
        if let Some((_, shorter)) = path.split_last() {
            prop_assert_eq!(merkle::fold_path(leaf, index, count, shorter), None);
        }
    }

    #[test]
    fn repeating_or_omitting_the_last_leaf_changes_the_root(count in 1..200u32) {
        let leaves = create_leaves(count);
        let root = merkle::compute_root(leaves.clone());
        prop_assert_ne!(merkle::compute_root([&leaves[..], &leaves[leaves.len() - 1..]].concat()), root);
        prop_assert_ne!(merkle::compute_root(create_leaves(count - 1)), root);
    }
}

#[test]
fn oversized_signer_index_is_not_blamed_on_the_committee() {
    let error = SignerSet::from_indexes(&[1024]).unwrap_err().to_string();
    assert!(error.contains("outside every committee"), "{error}");
}
