//! Arithmetic modulo 2^255 - 19, on eight lanes.

use std::{arch::x86_64::*, array::from_fn};

use bytemuck::{cast, cast_ref};

const LIMB_MASK: u64 = (1 << 51) - 1;
pub const ZERO: [u64; 5] = [0; 5];
pub const ONE: [u64; 5] = [1, 0, 0, 0, 0];
const TWICE_MODULUS: [u64; 5] =
    [2 * (LIMB_MASK - 18), 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK, 2 * LIMB_MASK];

/// Eight elements modulo 2^255 - 19 in radix 2^51. Every limb is below 2^51 + 2^18.
#[derive(Clone, Copy)]
pub struct Field(pub [__m512i; 5]);

#[inline]
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub fn splat_word(word: u64) -> __m512i {
    _mm512_set1_epi64(word as i64)
}

#[inline]
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn multiply_by_19(value: __m512i) -> __m512i {
    _mm512_mullo_epi64(value, splat_word(19))
}

impl Field {
    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn from_limbs(limbs: &[u64; 5]) -> Self {
        Self(from_fn(|index| splat_word(limbs[index])))
    }

    /// Carries once between all limbs, which must be below 2^63.
    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    fn from_unreduced(limbs: [__m512i; 5]) -> Self {
        Self(from_fn(|index| {
            let carry = _mm512_srli_epi64::<51>(limbs[(index + 4) % 5]);
            let low = _mm512_and_si512(limbs[index], splat_word(LIMB_MASK));
            if index == 0 {
                _mm512_madd52lo_epu64(low, carry, splat_word(19))
            } else {
                _mm512_add_epi64(low, carry)
            }
        }))
    }

    /// Reduces ten columns. A high half has the weight 2^52, so it counts twice in the next column.
    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    fn from_columns(low: [__m512i; 10], high: [__m512i; 10]) -> Self {
        let get_column =
            |index: usize| _mm512_add_epi64(low[index], _mm512_slli_epi64::<1>(high[index]));
        Self::from_unreduced(from_fn(|index| {
            _mm512_add_epi64(get_column(index), multiply_by_19(get_column(index + 5)))
        }))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn compute_square(self) -> Self {
        let (mut low, mut high) = ([splat_word(0); 10], [splat_word(0); 10]);
        for left in 0..5 {
            for right in 0..5 {
                if left < right {
                    low[left + right] =
                        _mm512_madd52lo_epu64(low[left + right], self.0[left], self.0[right]);
                    high[left + right + 1] =
                        _mm512_madd52hi_epu64(high[left + right + 1], self.0[left], self.0[right]);
                }
            }
        }
        for index in 0..10 {
            (low[index], high[index]) =
                (_mm512_slli_epi64::<1>(low[index]), _mm512_slli_epi64::<1>(high[index]));
        }
        for index in 0..5 {
            low[2 * index] = _mm512_madd52lo_epu64(low[2 * index], self.0[index], self.0[index]);
            high[2 * index + 1] =
                _mm512_madd52hi_epu64(high[2 * index + 1], self.0[index], self.0[index]);
        }
        Self::from_columns(low, high)
    }

    /// Returns the canonical limbs.
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn reduce_fully(self) -> [__m512i; 5] {
        let mut carry = splat_word(19);
        for limb in self.0 {
            carry = _mm512_srli_epi64::<51>(_mm512_add_epi64(limb, carry));
        }
        carry = multiply_by_19(carry);
        self.0.map(|limb| {
            let sum = _mm512_add_epi64(limb, carry);
            carry = _mm512_srli_epi64::<51>(sum);
            _mm512_and_si512(sum, splat_word(LIMB_MASK))
        })
    }

    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn find_zero_lanes(self) -> u8 {
        self.reduce_fully()
            .iter()
            .fold(0xff, |mask, &limb| mask & _mm512_cmpeq_epi64_mask(limb, splat_word(0)))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn replace_lanes(self, mask: u8, other: Self) -> Self {
        Self(from_fn(|index| _mm512_mask_blend_epi64(mask, self.0[index], other.0[index])))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn negate_lanes(self, mask: u8) -> Self {
        self.replace_lanes(mask, Self::from_limbs(&ZERO).sub(self))
    }

    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn extract_lane(&self, lane: usize) -> [u64; 5] {
        from_fn(|index| cast_ref::<_, [u64; 8]>(&self.0[index])[lane])
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn add(self, other: Self) -> Self {
        Self::from_unreduced(from_fn(|index| _mm512_add_epi64(self.0[index], other.0[index])))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn sub(self, other: Self) -> Self {
        Self::from_unreduced(from_fn(|index| {
            _mm512_sub_epi64(
                _mm512_add_epi64(self.0[index], splat_word(TWICE_MODULUS[index])),
                other.0[index],
            )
        }))
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
    pub fn mul(self, other: Self) -> Self {
        let (mut low, mut high) = ([splat_word(0); 10], [splat_word(0); 10]);
        for left in 0..5 {
            for right in 0..5 {
                low[left + right] =
                    _mm512_madd52lo_epu64(low[left + right], self.0[left], other.0[right]);
                high[left + right + 1] =
                    _mm512_madd52hi_epu64(high[left + right + 1], self.0[left], other.0[right]);
            }
        }
        Self::from_columns(low, high)
    }
}

/// Returns `base^(2^count) * factor` for two independent vectors, which hides the latency of squaring.
#[inline(never)]
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn square_and_multiply(base: [Field; 2], count: usize, factor: [Field; 2]) -> [Field; 2] {
    let [mut first, mut second] = base;
    for _ in 0..count {
        (first, second) = (first.compute_square(), second.compute_square());
    }
    [first.mul(factor[0]), second.mul(factor[1])]
}

/// Returns `base^(2^252 - 3)`. `ones_n` is `base^(2^n - 1)`.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub fn raise_to_root_exponent(base: [Field; 2]) -> [Field; 2] {
    let ones_2 = square_and_multiply(base, 1, base);
    let ones_4 = square_and_multiply(ones_2, 2, ones_2);
    let ones_5 = square_and_multiply(ones_4, 1, base);
    let ones_10 = square_and_multiply(ones_5, 5, ones_5);
    let ones_20 = square_and_multiply(ones_10, 10, ones_10);
    let ones_25 = square_and_multiply(ones_20, 5, ones_5);
    let ones_50 = square_and_multiply(ones_25, 25, ones_25);
    let ones_100 = square_and_multiply(ones_50, 50, ones_50);
    let ones_125 = square_and_multiply(ones_100, 25, ones_25);
    square_and_multiply(square_and_multiply(ones_125, 125, ones_125), 2, base)
}

#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
pub fn decode_coordinates(encodings: &[[u8; 32]]) -> Field {
    let decode_limb = |bytes: &[u8; 32], index: usize| {
        let offset = (index * 51 / 8).min(24);
        u64::from_le_bytes(bytes[offset..offset + 8].try_into().expect("the range has 8 bytes"))
            >> (index * 51 - offset * 8)
            & LIMB_MASK
    };
    Field(from_fn(|index| {
        cast::<[u64; 8], _>(from_fn(|lane| decode_limb(&encodings[lane], index)))
    }))
}
