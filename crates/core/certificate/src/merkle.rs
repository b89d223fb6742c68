//! Binary Merkle trees. Each level pairs adjacent nodes; an odd last node moves up unchanged.

use crate::{Hash, hash_value};

/// Returns the parent of two nodes.
pub fn hash_pair(left: &Hash, right: &Hash) -> Hash {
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
pub fn compute_path(leaves: Vec<Hash>, index: usize) -> Vec<Hash> {
    MerkleTree::new(leaves).get_path(index)
}

/// All levels of a tree, from the leaves to the root, for many paths.
pub struct MerkleTree(Vec<Vec<Hash>>);

impl MerkleTree {
    pub fn new(leaves: Vec<Hash>) -> Self {
        let compute_level = |level: &Vec<Hash>| (level.len() > 1).then(|| compute_parents(level));
        Self(std::iter::successors(Some(leaves), compute_level).collect())
    }

    /// As [`compute_root`].
    pub fn get_root(&self) -> Hash {
        self.0.last().and_then(|level| level.first()).copied().unwrap_or(Hash::ZERO)
    }

    /// As [`compute_path`].
    pub fn get_path(&self, index: usize) -> Vec<Hash> {
        let levels = self.0.iter().enumerate();
        levels.filter_map(|(depth, level)| level.get((index >> depth) ^ 1).copied()).collect()
    }
}

/// Returns the root that `path` implies, or `None` if it does not fit `index` and `leaf_count`.
pub fn fold_path<I: Into<u64>>(leaf: Hash, index: I, leaf_count: I, path: &[Hash]) -> Option<Hash> {
    let (mut index, mut leaf_count) = (index.into(), leaf_count.into());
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
