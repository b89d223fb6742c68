//! Prints the time per signature of this verifier and of `ed25519-zebra`, for distinct keys.

use std::time::Instant;

use ed25519_zebra::{Signature, SigningKey, VerificationKeyBytes, batch};
use pawl_vector_verifier::{SignedMessage, verify_batch};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

/// Returns the least time of 20 calls, in microseconds.
fn measure_time(mut verify: impl FnMut() -> bool) -> f64 {
    let measure_call = |_| {
        let start_time = Instant::now();
        assert!(verify());
        start_time.elapsed()
    };
    (0..20).map(measure_call).min().unwrap().as_secs_f64() * 1e6
}

fn main() {
    let mut rng = ChaCha20Rng::seed_from_u64(0);
    for length in [2, 4, 8, 16, 128, 1024] {
        let items = Vec::from_iter((0..length).map(|_| {
            let (key, message) =
                (SigningKey::from(rng.random::<[u8; 32]>()), rng.random::<[u8; 32]>());
            let public_key = VerificationKeyBytes::from(&key).into();
            SignedMessage { public_key, signature: key.sign(&message).to_bytes(), message }
        }));
        let vector_us =
            measure_time(|| verify_batch(&items, &mut rng).expect("the CPU has AVX-512 IFMA"));
        let library_us = measure_time(|| {
            let mut verifier = batch::Verifier::new();
            for item in &items {
                let key = VerificationKeyBytes::from(item.public_key);
                verifier.queue((key, Signature::from_bytes(&item.signature), &item.message));
            }
            verifier.verify(&mut rng).is_ok()
        });
        let [vector_us, library_us] = [vector_us, library_us].map(|it| it / f64::from(length));
        println!("{length} signatures: {vector_us:.2} µs each; the library {library_us:.2} µs");
    }
}
