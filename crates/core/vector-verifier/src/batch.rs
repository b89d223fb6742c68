//! The batch equation, by the bucket method with one 8-bit window per lane. No two lanes share a bucket.

use std::{array::from_fn, collections::HashMap};

use curve25519_dalek::{Scalar, constants::ED25519_BASEPOINT_COMPRESSED};
use rand_chacha::rand_core::Rng;
use sha2::{Digest, Sha512};

use crate::{
    SignedMessage,
    field::{Field, splat_word},
    point::{AffinePoint, Bucket, Point, decompress_points},
};

/// A digit is a byte less this offset, so it lies in -128 to 127.
const DIGIT_OFFSET: u8 = 128;
const BUCKET_COUNT: usize = 129;

/// Returns, in lane `i`, the sum of `points` times their digits `8 * group + i`.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn sum_windows(
    points: &[AffinePoint],
    digits: &[[u8; 32]],
    group: usize,
    buckets: &mut [Bucket],
) -> Point {
    let list_indexes = |magnitude: usize| from_fn(|lane| magnitude * 8 + lane);
    Point::create_identity().store_buckets(buckets, &list_indexes(0));
    let identity = buckets[0];
    buckets.fill(identity);
    for (point, digits) in points.iter().zip(digits) {
        let digits = &digits[8 * group..8 * group + 8];
        let indexes = from_fn(|lane| digits[lane].abs_diff(DIGIT_OFFSET) as usize * 8 + lane);
        let negative_lanes =
            (0..8).fold(0, |mask, lane| mask | u8::from(digits[lane] < DIGIT_OFFSET) << lane);
        let (sum, difference) = (Field::from_limbs(&point[0]), Field::from_limbs(&point[1]));
        let bucket = Point::load_buckets(buckets, &indexes);
        let result = bucket.add_terms(
            sum.replace_lanes(negative_lanes, difference),
            difference.replace_lanes(negative_lanes, sum),
            Field::from_limbs(&point[2]).negate_lanes(negative_lanes),
            bucket.0[2].add(bucket.0[2]),
        );
        result.store_buckets(buckets, &indexes);
    }
    let (mut suffix_sum, mut total) = (Point::create_identity(), Point::create_identity());
    for magnitude in (1..BUCKET_COUNT).rev() {
        suffix_sum = suffix_sum.add_point(&Point::load_buckets(buckets, &list_indexes(magnitude)));
        total = total.add_point(&suffix_sum);
    }
    total
}

/// Adds `DIGIT_OFFSET` to each byte, with carries. A reduced scalar is below 2^253, so none remains.
fn recode_scalar(scalar: &Scalar) -> [u8; 32] {
    let mut carry = 0;
    scalar.to_bytes().map(|byte| {
        carry = (carry >> 8) + u16::from(byte) + u16::from(DIGIT_OFFSET);
        carry as u8
    })
}

/// Checks `8 * (sum(z * R) + sum(z * k * A) - sum(z * s) * B) = 0`, with a random 128-bit `z` per item.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub fn verify_batch(items: &[SignedMessage], random: &mut impl Rng) -> bool {
    let offset = Scalar::from(u128::from_le_bytes([DIGIT_OFFSET; 16]));
    let (mut encodings, mut digits) =
        (Vec::with_capacity(2 * items.len() + 1), Vec::with_capacity(2 * items.len() + 1));
    let (mut key_factors, mut base_factor) =
        (HashMap::<_, Scalar>::with_capacity(items.len()), Scalar::ZERO);
    for item in items {
        let [commitment, response] = item.signature.as_chunks::<32>().0 else { unreachable!() };
        let Some(response) = Scalar::from_canonical_bytes(*response).into_option() else {
            return false;
        };
        let hash = Sha512::new()
            .chain_update(commitment)
            .chain_update(item.public_key)
            .chain_update(item.message);
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
        let (mut random_bytes, mut weight_digits) = ([0; 16], [DIGIT_OFFSET; 32]);
        random.fill_bytes(&mut random_bytes);
        weight_digits[..16].copy_from_slice(&random_bytes);
        let weight = Scalar::from(u128::from_le_bytes(random_bytes)) - offset;
        base_factor -= weight * response;
        *key_factors.entry(&item.public_key).or_default() += weight * challenge;
        encodings.push(*commitment);
        digits.push(weight_digits);
    }
    for (encoding, factor) in
        key_factors.into_iter().chain([(&ED25519_BASEPOINT_COMPRESSED.0, base_factor)])
    {
        encodings.push(*encoding);
        digits.push(recode_scalar(&factor));
    }
    let Some(points) = decompress_points(&encodings) else { return false };
    let (mut buckets, mut total) =
        (vec![[splat_word(0); 3]; 8 * BUCKET_COUNT], Point::create_identity());
    for group in (0..4).rev() {
        // The weights of the commitments have no digits in the upper two groups.
        let first_index = if group < 2 { 0 } else { items.len() };
        let sums = sum_windows(&points[first_index..], &digits[first_index..], group, &mut buckets);
        for lane in (0..8).rev() {
            (0..8).for_each(|_| total = total.add_point(&total));
            total =
                total.add_point(&Point(sums.0.map(|it| Field::from_limbs(&it.extract_lane(lane)))));
        }
    }
    (0..3).for_each(|_| total = total.add_point(&total));
    let [x, y, z, _] = total.0;
    x.find_zero_lanes() & y.sub(z).find_zero_lanes() == 0xff
}
