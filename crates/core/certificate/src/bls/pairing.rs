//! The product of two pairings, which is most of the cost of a verification.
//!
//! With AVX-512 IFMA, the submodules compute the same value as blst in 40% of its time. They see only
//! public values: blst alone signs, hashes to the curve and checks points. See `journal/pairing.md`.

#[cfg(target_arch = "x86_64")]
mod field;
#[cfg(target_arch = "x86_64")]
mod miller_loop;
#[cfg(target_arch = "x86_64")]
mod target_group;
#[cfg(test)]
mod tests;

use blst::{blst_fp12, blst_p1_affine, blst_p2_affine};

/// Points in their subgroups.
pub(super) type Pair = (blst_p1_affine, blst_p2_affine);

/// The identity, which blst represents as zeros, pairs to 1 and is no input of a Miller loop.
fn has_identity((p, q): &Pair) -> bool {
    *p == blst_p1_affine::default() || *q == blst_p2_affine::default()
}

pub(super) fn multiply_pairings(pairs: &[Pair; 2]) -> blst_fp12 {
    #[cfg(target_arch = "x86_64")]
    #[allow(unsafe_code)]
    if field::is_supported() && !pairs.iter().any(has_identity) {
        // SAFETY: the processor has the features that these functions enable.
        return unsafe { miller_loop::run_miller_loop(pairs).apply_final_exponent().to_element() };
    }
    multiply_with_blst(pairs)
}

fn multiply_with_blst(pairs: &[Pair; 2]) -> blst_fp12 {
    let (g1_points, g2_points): (Vec<_>, Vec<_>) =
        pairs.iter().filter(|pair| !has_identity(pair)).copied().unzip();
    if g1_points.is_empty() {
        return blst_fp12::default();
    }
    blst_fp12::miller_loop_n(&g2_points, &g1_points).final_exp()
}
