//! Fp12 = Fp2[w]/(w^6 - ξ), and the final exponentiation.

use std::array;

use blst::{blst_fp6, blst_fp12};

use super::field::{Fp2Vector, Lanes, Operand, SAME_LANES, combine_lanes, sum_products};
use crate::bls::ffi;

/// The negation of x, from which p and the group order r of BLS12-381 derive.
pub const CURVE_PARAMETER: u64 = 0xd201_0000_0001_0000;

/// Lane k holds the coefficient of w^k, with a weight of 1. Lanes 6 and 7 are zero.
#[derive(Clone, Copy)]
pub struct Fp12(Fp2Vector);

/// Returns the term that multiplies an element by `lane` times w^`power`. Its right sources are the
/// element and its product with ξ.
pub const fn create_term(lane: i8, power: i8) -> [Lanes; 2] {
    let (mut right_lanes, mut index) = (SAME_LANES, 0);
    while index < 6 {
        right_lanes[index as usize] =
            if index >= power { index - power } else { 14 + index - power };
        index += 1;
    }
    [[lane; 8], right_lanes]
}

const PRODUCT_TERMS: [[Lanes; 2]; 6] = [
    create_term(0, 0),
    create_term(1, 1),
    create_term(2, 2),
    create_term(3, 3),
    create_term(4, 4),
    create_term(5, 5),
];

/// Has each product of two different coefficients once. The second left source is twice the element.
const SQUARE_TERMS: [[Lanes; 2]; 4] = [
    [[0, 8, 8, 8, 8, 8, 6, 6], [0, 1, 2, 3, 4, 5, 6, 6]],
    [[9, 10, 1, 9, 9, 9, 6, 6], [13, 13, 1, 2, 3, 4, 6, 6]],
    [[10, 11, 11, 12, 2, 10, 6, 6], [12, 12, 13, 13, 2, 3, 6, 6]],
    [[3, 6, 4, 6, 5, 6, 6, 6], [11, 6, 12, 6, 13, 6, 6, 6]],
];

impl Fp12 {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn from_element(element: &blst_fp12) -> Self {
        let coefficients: [_; 6] = array::from_fn(|power| element.fp6[power % 2].fp2[power / 2]);
        Self(Fp2Vector::from_elements(&coefficients))
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn to_element(self) -> blst_fp12 {
        let lanes = self.0.to_elements();
        let get_half = |offset| blst_fp6 { fp2: array::from_fn(|index| lanes[2 * index + offset]) };
        blst_fp12 { fp6: array::from_fn(get_half) }
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply_by_terms(&self, coefficients: &Operand, terms: &[[Lanes; 2]]) -> Self {
        let right = [&self.0.create_operand(), &self.0.multiply_by_xi().create_operand()];
        Self(sum_products([coefficients; 2], right, terms))
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn multiply_by(&self, other: &Self) -> Self {
        self.multiply_by_terms(&other.0.create_operand(), &PRODUCT_TERMS)
    }

    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn compute_square(&self) -> Self {
        let operand = &self.0.create_operand();
        let double = &combine_lanes([(&self.0, SAME_LANES, [2; 8])]).create_operand();
        let right = [operand, &self.0.multiply_by_xi().create_operand()];
        Self(sum_products([operand, double], right, &SQUARE_TERMS))
    }

    /// Raises to the power p^6, which inverts an element of the cyclotomic subgroup.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn compute_conjugate(&self) -> Self {
        let mut conjugate = combine_lanes([(&self.0, SAME_LANES, [1, -1, 1, -1, 1, -1, 0, 0])]);
        conjugate.reduce_lanes();
        Self(conjugate)
    }

    /// Granger and Scott's squaring in the cyclotomic subgroup. For k below 3, the lanes k and k + 3
    /// are a + b w³ in Fp4, whose square is n - m - ξm + 2m w³, with m = ab and n = (a + b)(a + ξb).
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn compute_cyclotomic_square(&self) -> Self {
        let value = &self.0;
        let (a_lanes, b_lanes) = ([0, 1, 2, 0, 1, 2, 6, 6], [3, 4, 5, 3, 4, 5, 6, 6]);
        let n_factors = [0, 0, 0, 1, 1, 1, 0, 0];
        let left = combine_lanes([(value, a_lanes, [1; 8]), (value, b_lanes, n_factors)]);
        let right = combine_lanes([
            (value, [3, 4, 5, 0, 1, 2, 6, 6], [1; 8]),
            (&value.multiply_by_xi(), b_lanes, n_factors),
        ]);
        let products = &left.multiply_lanes(&right);
        let m_lanes = [0, 2, 1, 0, 2, 1, 6, 6];
        let mut square = combine_lanes([
            (products, [3, 6, 4, 6, 5, 6, 6, 6], [3, 0, 3, 0, 3, 0, 0, 0]),
            (products, m_lanes, [-3, 0, -3, 6, -3, 6, 0, 0]),
            (&products.multiply_by_xi(), m_lanes, [-3, 6, -3, 0, -3, 0, 0, 0]),
            (value, SAME_LANES, [-2, 2, -2, 2, -2, 2, 0, 0]),
        ]);
        square.reduce_lanes();
        Self(square)
    }

    /// Raises an element of the cyclotomic subgroup to the curve's parameter x, which is negative.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn raise_to_parameter(&self) -> Self {
        let mut power = *self;
        for bit in (0..CURVE_PARAMETER.ilog2()).rev() {
            power = power.compute_cyclotomic_square();
            if CURVE_PARAMETER >> bit & 1 == 1 {
                power = power.multiply_by(self);
            }
        }
        power.compute_conjugate()
    }

    /// Raises to the power 3(p^12 - 1)/r, as blst does. That is (p^6 - 1)(p² + 1) times
    /// (x - 1)²(x + p)(x² + p² - 1) + 3.
    #[target_feature(enable = "avx512dq,avx512ifma")]
    pub fn apply_final_exponent(&self) -> Self {
        let ones = blst_fp6 { fp2: [blst_fp12::default().fp6[0].fp2[0]; 3] };
        let factors = Self::from_element(&ffi::apply_frobenius(&blst_fp12 { fp6: [ones; 2] }));
        let raise_to_p = |it: &Self| Self(it.0.conjugate_lanes().multiply_lanes(&factors.0));
        let raise_to_x_minus_1 =
            |it: &Self| it.raise_to_parameter().multiply_by(&it.compute_conjugate());

        let inverse = Self::from_element(&ffi::invert_element(&self.to_element()));
        let base = self.compute_conjugate().multiply_by(&inverse);
        let base = raise_to_p(&raise_to_p(&base)).multiply_by(&base);
        let power = raise_to_x_minus_1(&raise_to_x_minus_1(&base));
        let power = power.raise_to_parameter().multiply_by(&raise_to_p(&power));
        let power = raise_to_p(&raise_to_p(&power))
            .multiply_by(&power.raise_to_parameter().raise_to_parameter())
            .multiply_by(&power.compute_conjugate());
        power.multiply_by(&base.compute_cyclotomic_square()).multiply_by(&base)
    }
}
