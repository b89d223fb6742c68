//! Eight elements of Fp2 = Fp[i]/(i² + 1) at a time, one per 64-bit lane of AVX-512.
//!
//! An element of Fp is 8 signed limbs of 52 bits, in Montgomery form with R = 2^416. That leaves 35
//! spare bits, so that sums need no reduction. Nothing here may depend on a secret.
//!
//! A value is *reduced* if it is in (-p, 2p) and its limbs are carried. A linear combination of
//! reduced values has as its *weight* the sum of its factors' magnitudes. With a weight below 512, its
//! limbs are below 2^61, and its magnitude is below 2^10 p. Every argument must have such a weight.

use std::{arch::x86_64::*, hint::black_box};

use blst::{blst_fp, blst_fp2};

use crate::bls::ffi;

const LIMB_COUNT: usize = 8;
const LIMB_BITS: u32 = 52;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;
const MODULUS: Limbs = [
    0xeffffffffaaab,
    0xfeb153ffffb9f,
    0x6b0f6241eabff,
    0x12bf6730d2a0f,
    0x764774b84f385,
    0x1ba7b6434bacd,
    0x1ea397fe69a4b,
    0x1a011,
];
/// -1/p modulo 2^52.
const NEGATED_INVERSE: i64 = 0x3fffcfffcfffd;
/// R² modulo p.
const R_SQUARED: Limbs = [
    0xa5bf4cb89af51,
    0x3afbba7ca31a2,
    0x2646160ec71f1,
    0xa84d710465903,
    0x3480a4a188311,
    0x98e5907ad91f5,
    0x2075d74507266,
    0x8746,
];
/// Adding p times this power of two makes any argument positive.
const BIAS_BITS: u32 = 10;

type Limbs = [i64; LIMB_COUNT];
type FpVector = [__m512i; LIMB_COUNT];
/// A sum of products before its reduction, without carries.
type WideVector = [__m512i; 2 * LIMB_COUNT];

/// For each lane of a result, the index of a source lane. Indexes from 8 select a second source.
pub type Lanes = [i8; 8];
/// For each lane of a result, a small integer.
pub type Factors = [i8; 8];

pub const SAME_LANES: Lanes = [0, 1, 2, 3, 4, 5, 6, 7];

/// The real and the imaginary parts.
#[derive(Clone, Copy)]
pub struct Fp2Vector([FpVector; 2]);

/// The real parts, the imaginary parts and their sums, each carried and in (0, 2^12 p).
pub struct Operand([FpVector; 3]);

pub fn is_supported() -> bool {
    is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn widen_bytes(bytes: [i8; 8]) -> __m512i {
    _mm512_cvtepi8_epi64(_mm_cvtsi64_si128(i64::from_le_bytes(bytes.map(i8::cast_unsigned))))
}

/// Moves the excess of each limb to the next. The last limb keeps the sign.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn carry_limbs(limbs: &mut FpVector) {
    for index in 1..LIMB_COUNT {
        let carry = _mm512_srai_epi64::<LIMB_BITS>(limbs[index - 1]);
        limbs[index] = _mm512_add_epi64(limbs[index], carry);
        limbs[index - 1] = _mm512_and_si512(limbs[index - 1], _mm512_set1_epi64(LIMB_MASK));
    }
}

/// Adds p times 2^`shift`.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn add_modulus(limbs: &mut FpVector, shift: u32) {
    let mut carry = 0;
    for (limb, modulus) in limbs.iter_mut().zip(MODULUS) {
        *limb = _mm512_add_epi64(*limb, _mm512_set1_epi64((modulus << shift) & LIMB_MASK | carry));
        carry = modulus >> (LIMB_BITS - shift);
    }
}

/// Adds `factor * limbs` to the columns from `offset` on.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn add_product(columns: &mut WideVector, offset: usize, factor: __m512i, limbs: &FpVector) {
    for (index, &limb) in (offset..).zip(limbs) {
        columns[index] = _mm512_madd52lo_epu64(columns[index], factor, limb);
        columns[index + 1] = _mm512_madd52hi_epu64(columns[index + 1], factor, limb);
    }
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn broadcast_limbs(limbs: Limbs) -> FpVector {
    let mut vector = [_mm512_setzero_si512(); LIMB_COUNT];
    for (target, limb) in vector.iter_mut().zip(limbs) {
        *target = _mm512_set1_epi64(limb);
    }
    vector
}

/// Repeats `body` for each limb. The columns stay in registers only if their indexes are constant.
macro_rules! unroll_limbs {
    ($index:ident, $body:block) => { unroll_limbs!($index, $body, 0 1 2 3 4 5 6 7) };
    ($index:ident, $body:block, $($value:literal)*) => { $({ let $index = $value; $body })* };
}

#[inline(never)]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn multiply_limbs(left: &FpVector, right: &FpVector) -> WideVector {
    let mut columns = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
    unroll_limbs!(index, { add_product(&mut columns, index, left[index], right) });
    columns
}

/// Each term adds less than 2^56 to a column.
#[inline(never)]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn accumulate_terms(
    left: [&FpVector; 2],
    right: [&FpVector; 2],
    terms: &[[Lanes; 2]],
) -> WideVector {
    let mut columns = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
    for &[left_lanes, right_lanes] in terms {
        // Otherwise the compiler loads all sources before the loop, and spills them.
        let (left, right) = black_box((left, right));
        let (left_lanes, right_lanes) = (widen_bytes(left_lanes), widen_bytes(right_lanes));
        let mut limbs = *right[0];
        for (limb, &second) in limbs.iter_mut().zip(right[1]) {
            *limb = _mm512_permutex2var_epi64(*limb, right_lanes, second);
        }
        unroll_limbs!(index, {
            let factor = _mm512_permutex2var_epi64(left[0][index], left_lanes, left[1][index]);
            add_product(&mut columns, index, factor, &limbs);
        });
    }
    columns
}

/// Montgomery reduction. The result is reduced if the magnitude of `columns` is below p R.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn reduce_columns(mut columns: WideVector) -> FpVector {
    let (modulus, inverse) = (broadcast_limbs(MODULUS), _mm512_set1_epi64(NEGATED_INVERSE));
    unroll_limbs!(index, {
        let factor = _mm512_madd52lo_epu64(_mm512_setzero_si512(), columns[index], inverse);
        add_product(&mut columns, index, factor, &modulus);
        let carry = _mm512_srai_epi64::<LIMB_BITS>(columns[index]);
        columns[index + 1] = _mm512_add_epi64(columns[index + 1], carry);
    });
    let mut limbs = *columns.last_chunk().expect("16 exceeds 8");
    carry_limbs(&mut limbs);
    limbs
}

/// Returns the reduced sum over at most 6 `terms` of a lane of `left` times a lane of `right`. That sum is
/// below 2^27 p², and R exceeds 2^35 p.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn sum_products(left: [&Operand; 2], right: [&Operand; 2], terms: &[[Lanes; 2]]) -> Fp2Vector {
    let accumulate_part = |part: usize| {
        accumulate_terms(
            [&left[0].0[part], &left[1].0[part]],
            [&right[0].0[part], &right[1].0[part]],
            terms,
        )
    };
    join_parts(&accumulate_part(0), &accumulate_part(1), &accumulate_part(2))
}

/// Karatsuba: (a + bi)(c + di) = ac - bd + ((a + b)(c + d) - ac - bd)i.
#[inline(never)]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn join_parts(ac: &WideVector, bd: &WideVector, product_of_sums: &WideVector) -> Fp2Vector {
    let (mut real, mut imaginary) = (*ac, *product_of_sums);
    for index in 0..2 * LIMB_COUNT {
        real[index] = _mm512_sub_epi64(ac[index], bd[index]);
        imaginary[index] =
            _mm512_sub_epi64(imaginary[index], _mm512_add_epi64(ac[index], bd[index]));
    }
    Fp2Vector([reduce_columns(real), reduce_columns(imaginary)])
}

/// Returns the sum over `terms` of the chosen lanes times their factors.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn combine_lanes<const N: usize>(terms: [(&Fp2Vector, Lanes, Factors); N]) -> Fp2Vector {
    let mut sum = [[_mm512_setzero_si512(); LIMB_COUNT]; 2];
    for (source, lanes, factors) in terms {
        let (lanes, factors) = (widen_bytes(lanes), widen_bytes(factors));
        for (sum, &limb) in sum.as_flattened_mut().iter_mut().zip(source.0.as_flattened()) {
            let product = _mm512_mullo_epi64(_mm512_permutexvar_epi64(lanes, limb), factors);
            *sum = _mm512_add_epi64(*sum, product);
        }
    }
    Fp2Vector(sum)
}

impl Fp2Vector {
    /// Returns a reduced vector with `elements` in its first lanes, and zero in the others.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_elements(elements: &[blst_fp2]) -> Self {
        let mut integers = [[_mm512_setzero_si512(); LIMB_COUNT]; 2];
        for (lane, element) in elements.iter().enumerate() {
            for (vector, part) in integers.iter_mut().zip(&element.fp) {
                for (target, limb) in vector.iter_mut().zip(split_limbs(part)) {
                    *target = _mm512_mask_set1_epi64(*target, 1 << lane, limb);
                }
            }
        }
        Self(integers).multiply_lanes(&Self::from_real_limbs(R_SQUARED))
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn to_elements(self) -> [blst_fp2; 8] {
        let mut integers = self.multiply_lanes(&Self::from_real_limbs([1, 0, 0, 0, 0, 0, 0, 0]));
        let mut elements = [blst_fp2::default(); 8];
        for (part, vector) in integers.0.iter_mut().enumerate() {
            add_modulus(vector, 0);
            carry_limbs(vector);
            for (lane, element) in elements.iter_mut().enumerate() {
                element.fp[part] =
                    join_limbs(vector.map(|it| _mm512_mask_reduce_or_epi64(1 << lane, it)));
            }
        }
        elements
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn from_real_limbs(limbs: Limbs) -> Self {
        Self([broadcast_limbs(limbs), broadcast_limbs([0; LIMB_COUNT])])
    }

    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn create_operand(&self) -> Operand {
        let [mut real, mut imaginary] = self.0;
        add_modulus(&mut real, BIAS_BITS);
        add_modulus(&mut imaginary, BIAS_BITS);
        let mut sum = real;
        for (limb, addend) in sum.iter_mut().zip(imaginary) {
            *limb = _mm512_add_epi64(*limb, addend);
        }
        let mut parts = [real, imaginary, sum];
        for part in &mut parts {
            carry_limbs(part);
        }
        Operand(parts)
    }

    /// Returns the reduced products of the corresponding lanes.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply_lanes(&self, other: &Self) -> Self {
        let (left, right) = (&self.create_operand().0, &other.create_operand().0);
        let multiply_part = |part: usize| multiply_limbs(&left[part], &right[part]);
        join_parts(&multiply_part(0), &multiply_part(1), &multiply_part(2))
    }

    /// Multiplies by ξ = 1 + i, which doubles the weight.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply_by_xi(&self) -> Self {
        let [mut real, mut imaginary] = self.0;
        for (real, imaginary) in real.iter_mut().zip(&mut imaginary) {
            (*real, *imaginary) =
                (_mm512_sub_epi64(*real, *imaginary), _mm512_add_epi64(*real, *imaginary));
        }
        Self([real, imaginary])
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn conjugate_lanes(&self) -> Self {
        Self([self.0[0], combine_lanes([(self, SAME_LANES, [-1; 8])]).0[1]])
    }

    /// Makes the vector reduced. The last limb gives the quotient by p, with an error below 1.1.
    #[inline]
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn reduce_lanes(&mut self) {
        let reciprocal = _mm512_set1_epi64((1 << LIMB_BITS) / (MODULUS[LIMB_COUNT - 1] + 1));
        for limbs in &mut self.0 {
            add_modulus(limbs, BIAS_BITS);
            let zero = _mm512_setzero_si512();
            let quotient = _mm512_madd52hi_epu64(zero, limbs[LIMB_COUNT - 1], reciprocal);
            let mut multiple = [zero; 2 * LIMB_COUNT];
            add_product(&mut multiple, 0, quotient, &broadcast_limbs(MODULUS));
            for (limb, subtrahend) in limbs.iter_mut().zip(multiple) {
                *limb = _mm512_sub_epi64(*limb, subtrahend);
            }
            carry_limbs(limbs);
        }
    }
}

fn split_limbs(element: &blst_fp) -> Limbs {
    let words = ffi::convert_to_words(element);
    let get_word = |index| u128::from(words.get(index).copied().unwrap_or(0));
    std::array::from_fn(|index| {
        let bit = index * LIMB_BITS as usize;
        ((get_word(bit / 64 + 1) << 64 | get_word(bit / 64)) >> (bit % 64)) as i64 & LIMB_MASK
    })
}

/// `limbs` are carried, and their value is in [0, 3p).
fn join_limbs(limbs: Limbs) -> blst_fp {
    let mut words = [0; 7];
    for (index, limb) in limbs.into_iter().enumerate() {
        let bit = index * LIMB_BITS as usize;
        let shifted = (limb as u128) << (bit % 64);
        words[bit / 64] |= shifted as u64;
        words[bit / 64 + 1] |= (shifted >> 64) as u64;
    }
    ffi::convert_from_words(words.first_chunk().expect("7 exceeds 6"))
}
