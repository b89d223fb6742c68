//! Finds the invalid shares of an aggregate by bisection, with one pairing per split.
//!
//! The *error* of a set of shares is `e(sum of keys, H(message)) * e(-generator, sum of signatures)`.
//! It is 1 if the sum is valid, and it is the product of the errors of the set's halves, so the
//! error of the second half needs no pairing.

use std::ops::Range;

use blst::{MultiPoint, blst_fp12, blst_p1_affine, blst_p2_affine, min_pk};

use super::{NEGATED_GENERATOR, SIGNATURE_CIPHERSUITE, create_unit_secret};
use crate::Hash;

/// An error as numerator and denominator: blst has no safe division in the target group.
type Fraction = (blst_fp12, blst_fp12);

struct Bisection {
    message_point: blst_p2_affine,
    /// The caller's index of each key and signature.
    indexes: Vec<usize>,
    keys: Vec<min_pk::PublicKey>,
    signatures: Vec<min_pk::Signature>,
    invalid_indexes: Vec<usize>,
}

/// `shares` holds points that are in their subgroups, without which errors would not multiply, and
/// `None` for each share that has others.
pub(super) fn find_invalid_shares(
    shares: impl Iterator<Item = Option<(min_pk::PublicKey, min_pk::Signature)>>,
    message: &Hash,
) -> Vec<usize> {
    let mut bisection = Bisection {
        message_point: create_unit_secret().sign(&message.0, SIGNATURE_CIPHERSUITE, &[]).into(),
        indexes: Vec::new(),
        keys: Vec::new(),
        signatures: Vec::new(),
        invalid_indexes: Vec::new(),
    };
    for (index, share) in shares.enumerate() {
        if let Some((key, signature)) = share {
            bisection.indexes.push(index);
            bisection.keys.push(key);
            bisection.signatures.push(signature);
        } else {
            bisection.invalid_indexes.push(index);
        }
    }
    let range = 0..bisection.indexes.len();
    if !range.is_empty() {
        let error = bisection.compute_error(range.clone());
        bisection.search_range(range, (error, blst_fp12::default()));
    }
    bisection.invalid_indexes.sort_unstable();
    bisection.invalid_indexes
}

impl Bisection {
    fn search_range(&mut self, range: Range<usize>, (numerator, denominator): Fraction) {
        if numerator == denominator {
            return;
        }
        if range.len() == 1 {
            return self.invalid_indexes.push(self.indexes[range.start]);
        }
        let middle = range.start.midpoint(range.end);
        let error = self.compute_error(range.start..middle);
        self.search_range(range.start..middle, (error, blst_fp12::default()));
        self.search_range(middle..range.end, (numerator, denominator * error));
    }

    fn compute_error(&self, range: Range<usize>) -> blst_fp12 {
        let key = self.keys[range.clone()].add().to_public_key().into();
        let signature = self.signatures[range].add().to_signature().into();
        // The identity, which blst represents as zeros, pairs to 1 and is no input of a Miller loop.
        let pairs = [(self.message_point, key), (signature, *NEGATED_GENERATOR)].into_iter();
        let (g2_points, g1_points): (Vec<_>, Vec<_>) = pairs
            .filter(|(g2, g1)| *g2 != blst_p2_affine::default() && *g1 != blst_p1_affine::default())
            .unzip();
        if g2_points.is_empty() {
            return blst_fp12::default();
        }
        blst_fp12::miller_loop_n(&g2_points, &g1_points).final_exp()
    }
}
