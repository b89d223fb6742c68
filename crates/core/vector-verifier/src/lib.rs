//! Batch verification of Ed25519 under ZIP 215, on eight AVX-512 IFMA lanes.
//!
//! It is not audited. All inputs are public, so nothing runs in constant time.

#[cfg(target_arch = "x86_64")]
mod batch;
#[cfg(target_arch = "x86_64")]
mod field;
#[cfg(target_arch = "x86_64")]
mod point;

use rand_chacha::rand_core::Rng;

#[derive(Clone, Copy, Debug)]
pub struct SignedMessage {
    pub public_key: [u8; 32],
    pub signature: [u8; 64],
    pub message: [u8; 32],
}

/// Returns whether all `items` are valid, or `None` if the CPU lacks the instructions. Whoever chose
/// `items` must not be able to predict `random`.
#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
pub fn verify_batch(items: &[SignedMessage], random: &mut impl Rng) -> Option<bool> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma") {
        // SAFETY: the CPU has the target features of `verify_batch`. Each of these two implies `avx512f`.
        #[allow(unsafe_code)]
        return Some(unsafe { batch::verify_batch(items, random) });
    }
    None
}
