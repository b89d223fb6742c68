//! The Miller loop of two pairs (P, Q), each in one half of the lanes.
//!
//! A multiple T of Q has the projective coordinates X, Y and Z in lanes 0 to 2 of its half, on the
//! curve y² = x³ + 4ξ. A line's value at P has its coefficients of 1, w² and w³ in those lanes.

use blst::{blst_fp, blst_fp2, blst_fp12};

use super::{
    Pair,
    field::{Fp2Vector, Lanes, combine_lanes},
    target_group::{CURVE_PARAMETER, Fp12, create_term},
};

const LINE_TERMS: [[[Lanes; 2]; 3]; 2] = [
    [create_term(0, 0), create_term(1, 2), create_term(2, 3)],
    [create_term(4, 0), create_term(5, 2), create_term(6, 3)],
];

/// [`combine_lanes`] with the same lanes and factors in both halves.
#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn combine_halves<const N: usize>(terms: [(&Fp2Vector, [i8; 4], [i8; 4]); N]) -> Fp2Vector {
    let repeat = |[a, b, c, d]: [i8; 4], offset| {
        [a, b, c, d, a + offset, b + offset, c + offset, d + offset]
    };
    combine_lanes(
        terms.map(|(source, lanes, factors)| (source, repeat(lanes, 4), repeat(factors, 0))),
    )
}

#[inline]
#[target_feature(enable = "avx512dq,avx512ifma")]
fn select_lanes(source: &Fp2Vector, lanes: [i8; 4]) -> Fp2Vector {
    combine_halves([(source, lanes, [1; 4])])
}

/// Doubles T, and returns the tangent. `p` is [_, x, y, _]. With B = Y² and E = 12ξZ², the result is
/// (2XY(B - 3E), (B - 3E)(B + E) + 8BE, 8BYZ), and the line is (B - E, -3X²x, 2YZy).
#[target_feature(enable = "avx512dq,avx512ifma")]
fn double_points(t: &mut Fp2Vector, p: &Fp2Vector) -> Fp2Vector {
    // [XY, B, Z², X²]
    let first = &select_lanes(t, [0, 1, 2, 0]).multiply_lanes(&select_lanes(t, [1, 1, 2, 0]));
    let twisted = &first.multiply_by_xi();
    // [XY(B - 3E), (B + E)(B - 3E), BE, YZ]
    let second = &combine_halves([
        (first, [0, 1, 1, 0], [1, 1, 1, 0]),
        (twisted, [2; 4], [0, 12, 0, 0]),
        (t, [1; 4], [0, 0, 0, 1]),
    ])
    .multiply_lanes(&combine_halves([
        (first, [1; 4], [1, 1, 0, 0]),
        (twisted, [2; 4], [-36, -36, 12, 0]),
        (t, [2; 4], [0, 0, 0, 1]),
    ]));
    // [BYZ, X²x, YZy, 0]
    let third = &combine_halves([(first, [3; 4], [0, 1, 0, 0]), (second, [3; 4], [1, 0, 1, 0])])
        .multiply_lanes(&combine_halves([
            (first, [1; 4], [1, 0, 0, 0]),
            (p, [0, 1, 2, 3], [0, 1, 1, 0]),
        ]));
    *t = combine_halves([
        (second, [0, 1, 0, 0], [2, 1, 0, 0]),
        (second, [2; 4], [0, 8, 0, 0]),
        (third, [0; 4], [0, 0, 8, 0]),
    ]);
    combine_halves([
        (first, [1; 4], [1, 0, 0, 0]),
        (twisted, [2; 4], [-12, 0, 0, 0]),
        (third, [0, 1, 2, 3], [0, -3, 2, 0]),
    ])
}

/// Adds `q` = [u, v, 1, _] to T, and returns the line through both. With N = Y - vZ, D = X - uZ and
/// H = D³ + ZN² - 2XD², the result is (DH, N(XD² - H) - YD³, ZD³), and the line is (Nu - Dv, -Nx, Dy).
#[target_feature(enable = "avx512dq,avx512ifma")]
fn add_points(t: &mut Fp2Vector, q: &Fp2Vector, p: &Fp2Vector) -> Fp2Vector {
    const ALL: [i8; 4] = [0, 1, 2, 3];
    // [D, N, 0, 0]
    let slope = &combine_halves([
        (t, ALL, [1, 1, 0, 0]),
        (&q.multiply_lanes(&select_lanes(t, [2; 4])), ALL, [-1, -1, 0, 0]),
    ]);
    // [Nu, Nx, Dy, Dv]
    let line = &select_lanes(slope, [1, 1, 0, 0])
        .multiply_lanes(&combine_halves([(q, [0, 0, 0, 1], [1, 0, 0, 1]), (p, ALL, [0, 1, 1, 0])]));
    // [XD², D³, ZN², _]
    let cubes = &select_lanes(&slope.multiply_lanes(slope), [0, 0, 1, 0])
        .multiply_lanes(&combine_halves([(t, ALL, [1, 0, 1, 0]), (slope, [0; 4], [0, 1, 0, 0])]));
    // [DH, N(XD² - H), ZD³, YD³]
    let sum = &combine_halves([(slope, ALL, [1, 1, 0, 0]), (t, [0, 0, 2, 1], [0, 0, 1, 1])])
        .multiply_lanes(&combine_halves([
            (cubes, [0; 4], [-2, 3, 0, 0]),
            (cubes, [1; 4], [1, -1, 1, 1]),
            (cubes, [2; 4], [1, -1, 0, 0]),
        ]));
    *t = combine_halves([(sum, ALL, [1, 1, 1, 0]), (sum, [3; 4], [0, -1, 0, 0])]);
    combine_halves([(line, ALL, [1, -1, 1, 0]), (line, [3; 4], [-1, 0, 0, 0])])
}

#[target_feature(enable = "avx512dq,avx512ifma")]
fn multiply_by_lines(product: &Fp12, lines: &Fp2Vector) -> Fp12 {
    let lines = &lines.create_operand();
    product.multiply_by_terms(lines, &LINE_TERMS[0]).multiply_by_terms(lines, &LINE_TERMS[1])
}

/// Each Q has the prime order r, which exceeds the curve's parameter, so T is never Q, -Q or the
/// identity in an addition.
#[target_feature(enable = "avx512dq,avx512ifma")]
pub fn run_miller_loop(pairs: &[Pair; 2]) -> Fp12 {
    let (one, zero) = (blst_fp12::default().fp6[0].fp2[0], blst_fp2::default());
    let extend = |real| blst_fp2 { fp: [real, blst_fp::default()] };
    let p = pairs.map(|(p, _)| [zero, extend(p.x), extend(p.y), zero]);
    let q = pairs.map(|(_, q)| [q.x, q.y, one, zero]);
    let (p, q) =
        (&Fp2Vector::from_elements(p.as_flattened()), &Fp2Vector::from_elements(q.as_flattened()));
    let (mut product, mut t) = (Fp12::from_element(&blst_fp12::default()), *q);
    for bit in (0..CURVE_PARAMETER.ilog2()).rev() {
        product = multiply_by_lines(&product.compute_square(), &double_points(&mut t, p));
        if CURVE_PARAMETER >> bit & 1 == 1 {
            product = multiply_by_lines(&product, &add_points(&mut t, q, p));
        }
    }
    product.compute_conjugate()
}
