//! The functions of blst that its Rust interface has no safe form of.

#![allow(unsafe_code)]
// Only the vector arithmetic converts elements.
#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]

use std::ptr;

use blst::{blst_fp, blst_fp12, blst_p2, blst_p2_affine};

pub fn hash_to_point(message: &[u8], ciphersuite: &[u8]) -> blst_p2_affine {
    let (mut point, mut affine) = (blst_p2::default(), blst_p2_affine::default());
    // SAFETY: each input has its length, and the augmentation is empty.
    unsafe {
        blst::blst_hash_to_g2(
            &mut point,
            message.as_ptr(),
            message.len(),
            ciphersuite.as_ptr(),
            ciphersuite.len(),
            ptr::null(),
            0,
        );
        blst::blst_p2_to_affine(&mut affine, &point);
    }
    affine
}

pub fn convert_to_words(element: &blst_fp) -> [u64; 6] {
    let mut words = [0; 6];
    // SAFETY: it writes 6 words.
    unsafe { blst::blst_uint64_from_fp(words.as_mut_ptr(), element) };
    words
}

/// Reduces `words` modulo p.
pub fn convert_from_words(words: &[u64; 6]) -> blst_fp {
    let mut element = blst_fp::default();
    // SAFETY: it reads 6 words.
    unsafe { blst::blst_fp_from_uint64(&mut element, words.as_ptr()) };
    element
}

pub fn invert_element(element: &blst_fp12) -> blst_fp12 {
    let mut inverse = blst_fp12::default();
    // SAFETY: both pointers come from references.
    unsafe { blst::blst_fp12_inverse(&mut inverse, element) };
    inverse
}

/// Raises `element` to the power p.
pub fn apply_frobenius(element: &blst_fp12) -> blst_fp12 {
    let mut power = blst_fp12::default();
    // SAFETY: both pointers come from references, and 1 is a supported exponent.
    unsafe { blst::blst_fp12_frobenius_map(&mut power, element, 1) };
    power
}
