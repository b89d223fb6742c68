//! The verifier agrees with `ed25519-zebra` on valid, mutated and degenerate batches.
//!
//! `PAWL_VERIFIER_SEEDS` sets the number of random batches. Without AVX-512 IFMA nothing is compared.

use std::array::from_fn;

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use ed25519_zebra::{Signature, VerificationKey};
use pawl_vector_verifier::{SignedMessage, verify_batch};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha20Rng;
use sha2::{Digest, Sha512};

/// The order of the base point, in little-endian halves.
const GROUP_ORDER: [u128; 2] = [0x14def9dea2f79cd65812631a5cf5d3ed, 1 << 124];

fn verify_with_library(item: &SignedMessage) -> bool {
    let signature = Signature::from_bytes(&item.signature);
    VerificationKey::try_from(item.public_key)
        .and_then(|it| it.verify(&signature, &item.message))
        .is_ok()
}

/// Returns whether `items` are valid.
fn expect_agreement(items: &[SignedMessage], rng: &mut ChaCha20Rng) -> bool {
    let expected = items.iter().all(verify_with_library);
    assert_eq!(verify_batch(items, rng).unwrap_or(expected), expected, "{items:02x?}");
    expected
}

/// Returns the encodings of small order, and those with y within 20 of 0 or of the modulus, in both signs.
fn list_edge_encodings() -> Vec<[u8; 32]> {
    let mut encodings = Vec::from_iter(EIGHT_TORSION.iter().map(|it| it.compress().0));
    encodings.extend(
        (0xd9..=0xff).map(|low| from_fn(|index| [low, 0xff, 0x7f][index.min(1) + index / 31])),
    );
    encodings.extend((0..20).map(|low| from_fn(|index| if index == 0 { low } else { 0 })));
    encodings.extend(
        encodings.clone().iter().map(|it| from_fn(|index| it[index] ^ (index as u8 / 31) << 7)),
    );
    encodings.sort_unstable();
    encodings.dedup();
    encodings
}

/// Returns a valid signature. Keys repeat, and the key and the commitment may have a part of small order.
fn sign_message(rng: &mut ChaCha20Rng) -> SignedMessage {
    let mut draw_secret = |small_probability| match rng.random_bool(small_probability) {
        true => Scalar::from(rng.random_range(0..4_u8)),
        false => Scalar::from_bytes_mod_order(rng.random()),
    };
    let secrets = [draw_secret(0.3), draw_secret(0.05)];
    let [public_key, commitment] = secrets.map(|secret| {
        let torsion = EIGHT_TORSION[rng.random_range(0..16_usize).saturating_sub(8)];
        (EdwardsPoint::mul_base(&secret) + torsion).compress().0
    });
    let message: [u8; 32] = rng.random();
    let hash = Sha512::digest([commitment, public_key, message].as_flattened());
    let response = secrets[1] + Scalar::from_bytes_mod_order_wide(&hash.into()) * secrets[0];
    let signature = [commitment, response.to_bytes()].as_flattened().try_into().unwrap();
    SignedMessage { public_key, signature, message }
}

fn flip_bit(SignedMessage { public_key, signature, message }: &mut SignedMessage, bit: usize) {
    *public_key.iter_mut().chain(signature).chain(message).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
}

fn add_to_response(item: &mut SignedMessage, addend: Scalar) {
    let response = Scalar::from_bytes_mod_order(item.signature[32..].try_into().unwrap());
    item.signature[32..].copy_from_slice((response + addend).as_bytes());
}

fn mutate_batch(items: &mut [SignedMessage], edges: &[[u8; 32]], rng: &mut ChaCha20Rng) {
    let [index, other_index] = [(); 2].map(|()| rng.random_range(0..items.len()));
    let item = &mut items[index];
    match rng.random_range(0..7) {
        0 => flip_bit(item, rng.random_range(0..1024)),
        1 => flip_bit(item, *[255, 511].choose(rng).unwrap()),
        2 => item.public_key = *edges.choose(rng).unwrap(),
        3 => item.signature[..32].copy_from_slice(edges.choose(rng).unwrap()),
        4 => {
            // The response is right modulo the order, and not canonical.
            let [low, high] = [32, 48].map(|start| {
                u128::from_le_bytes(item.signature[start..][..16].try_into().unwrap())
            });
            let (low, carry) = low.overflowing_add(GROUP_ORDER[0]);
            let halves = [low, high + GROUP_ORDER[1] + u128::from(carry)].map(u128::to_le_bytes);
            item.signature[32..].copy_from_slice(halves.as_flattened());
        }
        5 => {
            // The two errors cancel under equal weights.
            add_to_response(item, Scalar::ONE);
            add_to_response(&mut items[other_index], -Scalar::ONE);
        }
        _ => items[other_index] = *item,
    }
}

#[test]
fn random_batches_match_the_library() {
    let seed_count = std::env::var("PAWL_VERIFIER_SEEDS").map_or(500, |text| text.parse().unwrap());
    let (edges, mut invalid_count) = (list_edge_encodings(), 0);
    for seed in 0..seed_count {
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        let length = rng.random_range(1..=if seed % 100 == 0 { 1024 } else { 40 });
        let mut items = Vec::from_iter((0..length).map(|_| sign_message(rng)));
        assert!(expect_agreement(&items, rng), "seed {seed}");
        mutate_batch(&mut items, &edges, rng);
        invalid_count += u64::from(!expect_agreement(&items, rng));
    }
    assert!(invalid_count > seed_count / 2, "{invalid_count} batches are invalid");
}

#[test]
fn each_flipped_bit_matches_the_library() {
    let rng = &mut ChaCha20Rng::seed_from_u64(0);
    for bit in 0..1024 {
        let mut items = Vec::from_iter((0..=bit % 17).map(|_| sign_message(rng)));
        let index = rng.random_range(0..items.len());
        flip_bit(&mut items[index], bit);
        expect_agreement(&items, rng);
    }
}

#[test]
fn small_order_and_non_canonical_points_match_the_library() {
    let (rng, edges) = (&mut ChaCha20Rng::seed_from_u64(0), list_edge_encodings());
    let mut valid_count = 0;
    for (public_key, commitment) in edges.iter().flat_map(|key| edges.iter().map(|it| (*key, it))) {
        let signature = from_fn(|index| commitment.get(index).copied().unwrap_or(0));
        let item = SignedMessage { public_key, signature, message: [5; 32] };
        valid_count += usize::from(expect_agreement(&[item], rng));
    }
    assert_eq!(valid_count, 14 * 14);
    assert!(expect_agreement(&[], rng));
}
