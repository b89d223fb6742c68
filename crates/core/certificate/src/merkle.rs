//! Binary Merkle trees. Each level pairs adjacent nodes; an odd last node moves up unchanged.

use crate::{Hash, hash_value};

fn hash_pair(left: &Hash, right: &Hash) -> Hash {
    hash_value("pawl/node", &(left, right))
}

fn compute_parents(level: &[Hash]) -> Vec<Hash> {
    let combine = |pair: &[Hash]| pair.get(1).map_or(pair[0], |right| hash_pair(&pair[0], right));
    level.chunks(2).map(combine).collect()
}

/// Returns the root over `leaves`, which must be hashed in a domain of their own; zero if empty.
pub fn compute_root(mut leaves: Vec<Hash>) -> Hash {
    while leaves.len() > 1 {
        leaves = compute_parents(&leaves);
    }
    leaves.pop().unwrap_or(Hash::ZERO)
}

/// Returns the siblings of leaf `index`, from the leaf level upward.
pub fn compute_path(mut leaves: Vec<Hash>, mut index: usize) -> Vec<Hash> {
    let mut path = Vec::new();
    while leaves.len() > 1 {
        path.extend(leaves.get(index ^ 1));
        leaves = compute_parents(&leaves);
        index /= 2;
    }
    path
}

/// Returns the root that `path` implies, or `None` if it does not fit `index` and `leaf_count`.
pub fn fold_path(leaf: Hash, mut index: u32, mut leaf_count: u32, path: &[Hash]) -> Option<Hash> {
    if index >= leaf_count {
        return None;
    }
    let (mut node, mut siblings) = (leaf, path.iter());
    while leaf_count > 1 {
        if index % 2 == 1 {
            node = hash_pair(siblings.next()?, &node);
        } else if index + 1 < leaf_count {
            node = hash_pair(&node, siblings.next()?);
        }
        (index, leaf_count) = (index / 2, leaf_count.div_ceil(2));
    }
    siblings.next().is_none().then_some(node)
}
