//! Points of the curve, on eight lanes.

use std::{arch::x86_64::*, array::from_fn};

use crate::field::{Field, ONE, ZERO, decode_coordinates, raise_to_root_exponent, splat_word};

const CURVE_D: [u64; 5] =
    [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
const TWICE_CURVE_D: [u64; 5] =
    [0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff];
const SQRT_MINUS_ONE: [u64; 5] =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

/// Eight points in extended coordinates: x, y, z, t.
#[derive(Clone, Copy)]
pub struct Point(pub [Field; 4]);

/// The limbs of y + x, y - x and 2dxy of one point.
pub type AffinePoint = [[u64; 5]; 3];
/// The 20 limbs of one point, padded to three vectors.
pub type Bucket = [__m512i; 3];

/// Returns `None` if an encoding is no point. As ZIP 215 requires, it accepts non-canonical ones.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub fn decompress_points(encodings: &[[u8; 32]]) -> Option<Vec<AffinePoint>> {
    let (one, mut points) = (Field::from_limbs(&ONE), Vec::with_capacity(encodings.len() + 16));
    for chunk in encodings.chunks(16) {
        let padded: [[u8; 32]; 16] = from_fn(|index| chunk[index.min(chunk.len() - 1)]);
        let y: [Field; 2] = from_fn(|half| decode_coordinates(&padded[8 * half..]));
        let numerators = y.map(|y| y.compute_square().sub(one));
        let denominators = y.map(|y| y.compute_square().mul(Field::from_limbs(&CURVE_D)).add(one));
        let powers =
            raise_to_root_exponent(from_fn(|half| numerators[half].mul(denominators[half])));
        for half in 0..2 {
            let root = numerators[half].mul(powers[half]);
            let product = root.compute_square().mul(denominators[half]);
            let negated_lanes = product.add(numerators[half]).find_zero_lanes();
            (product.sub(numerators[half]).find_zero_lanes() | negated_lanes == 0xff)
                .then_some(())?;
            let x = root.replace_lanes(negated_lanes, root.mul(Field::from_limbs(&SQRT_MINUS_ONE)));
            let odd_lanes = _mm512_test_epi64_mask(x.reduce_fully()[0], splat_word(1));
            let sign_bits =
                (0..8).fold(0, |mask, lane| mask | padded[8 * half + lane][31] >> 7 << lane);
            let (x, y) = (x.negate_lanes(odd_lanes ^ sign_bits), y[half]);
            let fields = [y.add(x), y.sub(x), x.mul(y).mul(Field::from_limbs(&TWICE_CURVE_D))];
            points.extend((0..8).map(|lane| from_fn(|index| fields[index].extract_lane(lane))));
        }
    }
    Some(points)
}

#[inline]
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn transpose_words(rows: [__m512i; 8]) -> [__m512i; 8] {
    let pairs: [_; 8] = from_fn(|index| match index % 2 {
        0 => _mm512_unpacklo_epi64(rows[index], rows[index + 1]),
        _ => _mm512_unpackhi_epi64(rows[index - 1], rows[index]),
    });
    let quads: [_; 8] = from_fn(|index| match index & 2 {
        0 => _mm512_shuffle_i64x2::<0x88>(pairs[index], pairs[index + 2]),
        _ => _mm512_shuffle_i64x2::<0xdd>(pairs[index - 2], pairs[index]),
    });
    from_fn(|index| match index & 4 {
        0 => _mm512_shuffle_i64x2::<0x88>(quads[index], quads[index + 4]),
        _ => _mm512_shuffle_i64x2::<0xdd>(quads[index - 4], quads[index]),
    })
}

impl Point {
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn create_identity() -> Self {
        Self([ZERO, ONE, ONE, ZERO].map(|it| Field::from_limbs(&it)))
    }

    /// The complete addition law, from the other point's y + x, y - x and 2dt, and twice the product of both z.
    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn add_terms(&self, sum: Field, difference: Field, scaled_t: Field, z_term: Field) -> Self {
        let [x, y, _, t] = self.0;
        let (plus, minus, t_term) = (y.add(x).mul(sum), y.sub(x).mul(difference), t.mul(scaled_t));
        let (x_numerator, y_numerator) = (plus.sub(minus), plus.add(minus));
        let (x_denominator, y_denominator) = (z_term.add(t_term), z_term.sub(t_term));
        Self([
            x_numerator.mul(y_denominator),
            y_numerator.mul(x_denominator),
            x_denominator.mul(y_denominator),
            x_numerator.mul(y_numerator),
        ])
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn add_point(&self, other: &Self) -> Self {
        let [x, y, z, t] = other.0;
        self.add_terms(
            y.add(x),
            y.sub(x),
            t.mul(Field::from_limbs(&TWICE_CURVE_D)),
            z.add(z).mul(self.0[2]),
        )
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn load_buckets(buckets: &[Bucket], indexes: &[usize; 8]) -> Self {
        let limbs: [_; 3] =
            from_fn(|part| transpose_words(from_fn(|lane| buckets[indexes[lane]][part])));
        Self(from_fn(|field| Field(from_fn(|limb| limbs.as_flattened()[5 * field + limb]))))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn store_buckets(&self, buckets: &mut [Bucket], indexes: &[usize; 8]) {
        let parts: [_; 3] = from_fn(|part| {
            transpose_words(from_fn(|row| self.0[(8 * part + row) / 5 % 4].0[(8 * part + row) % 5]))
        });
        for (lane, index) in indexes.iter().enumerate() {
            buckets[*index] = from_fn(|part| parts[part][lane]);
        }
    }
}
