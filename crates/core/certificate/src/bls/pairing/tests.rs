//! Compares with blst. Without AVX-512 IFMA, only the bilinearity and the identities are tested.

use blst::min_pk::SecretKey;
use proptest::prelude::*;

use super::*;

/// Returns the public key of `key_seed`, and a signature by the key of `signature_seed`.
fn create_pair(key_seed: [u8; 32], signature_seed: [u8; 32]) -> Pair {
    let [key, signer] = [key_seed, signature_seed].map(|it| SecretKey::key_gen(&it, &[]).unwrap());
    (key.sk_to_pk().into(), signer.sign(b"message", b"test", &[]).into())
}

proptest! {
    #[test]
    fn product_is_bilinear_and_equals_that_of_blst(seeds: [[u8; 32]; 4]) {
        let [a, b, c, d] = seeds;
        let pairs = [create_pair(a, b), create_pair(c, d)];
        let product = multiply_pairings(&pairs);
        prop_assert_ne!(product, blst_fp12::default());
        prop_assert_eq!(product, multiply_with_blst(&pairs));
        prop_assert_eq!(product, multiply_pairings(&[create_pair(d, c), create_pair(b, a)]));
    }
}

#[test]
fn identity_pairs_to_one() {
    let (p, q) = create_pair([1; 32], [2; 32]);
    let identities = [(p, Default::default()), (Default::default(), q)];
    assert_eq!(multiply_pairings(&identities), blst_fp12::default());
    for identity in identities {
        let single = multiply_pairings(&[identity, (p, q)]);
        assert_eq!(single * single, multiply_pairings(&[(p, q); 2]));
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod arithmetic {
    use blst::{blst_fp, blst_fp2, blst_fp6};

    use super::{
        field::{Fp2Vector, SAME_LANES, combine_lanes},
        target_group::Fp12,
        *,
    };
    use crate::bls::ffi;

    /// Returns elements near 0, near p and with full limbs, as integers and in Montgomery form.
    fn generate_part() -> impl Strategy<Value = blst_fp> {
        let word = || prop_oneof![Just(0), Just(1), Just(u64::MAX), any::<u64>()];
        let words = prop::array::uniform6(word());
        (words, -2..=2_i8, 0..4_u8).prop_map(|(words, integer, kind)| {
            let element = ffi::convert_from_words(&words);
            let mut value = match kind & 1 {
                0 => element,
                _ => ffi::convert_from_words(&[integer.unsigned_abs().into(), 0, 0, 0, 0, 0]),
            };
            // SAFETY: the pointers come from a reference, and may be the same.
            unsafe { blst::blst_fp_cneg(&mut value, &{ value }, integer < 0) };
            // Divides by 2^416: blst's raw limbs are the element times 2^384.
            if kind & 2 != 0 {
                value.l = ffi::convert_to_words(&value);
                // SAFETY: as above.
                unsafe {
                    blst::blst_fp_mul(
                        &mut value,
                        &{ value },
                        &blst_fp { l: [0, 0, 0, 0, 0, 1 << 32] },
                    )
                };
            }
            value
        })
    }

    fn generate_element() -> impl Strategy<Value = blst_fp12> {
        let fp2 = prop::array::uniform2(generate_part().boxed()).prop_map(|fp| blst_fp2 { fp });
        let fp6 = prop::array::uniform3(fp2).prop_map(|fp2| blst_fp6 { fp2 });
        prop::array::uniform2(fp6).prop_map(|fp6| blst_fp12 { fp6 })
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn check_operations(left: blst_fp12, right: blst_fp12, factors: [i8; 8]) {
        let [left_vector, right_vector] = [&left, &right].map(|it| Fp12::from_element(it));
        assert_eq!(left_vector.to_element(), left);
        assert_eq!(left_vector.multiply_by(&right_vector).to_element(), left * right);
        assert_eq!(left_vector.compute_square().to_element(), left * left);
        assert_eq!(left_vector.apply_final_exponent().to_element(), left.final_exp());

        // A weight of up to 508 gives the same results before and after the multiplication.
        let scale = |it: &Fp2Vector| combine_lanes([(it, SAME_LANES, factors); 4]);
        let vector = Fp2Vector::from_elements(left.fp6.map(|it| it.fp2).as_flattened());
        let mut expected = scale(&vector.multiply_lanes(&vector));
        expected.reduce_lanes();
        let actual = scale(&vector).multiply_lanes(&scale(&vector));
        assert_eq!(actual.to_elements(), scale(&expected).to_elements());
    }

    proptest! {
        #[test]
        fn operations_equal_those_of_blst_at_the_bounds(
            left in generate_element(),
            right in generate_element(),
            factors in prop::array::uniform8(prop_oneof![Just(-127), Just(127), -127..=127_i8]),
        ) {
            if field::is_supported() {
                // SAFETY: the processor has the features that the function enables.
                unsafe { check_operations(left, right, factors) };
            }
        }
    }
}
