//! Tells a fork that much of the hash power is on from one that a small miner can make.

use std::time::Duration;

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use super::{InclusionChain, tree::BlockTree};

/// This many side blocks contest a pivot chain of any length.
const MAX_COUNTED_BLOCKS: u64 = 4096;

/// Returns whether the subtrees of `side_roots`, which are children of the pivot block at `fork_height`,
/// have half as many blocks as the pivot chain above it.
fn is_contested(
    chain: &dyn InclusionChain,
    fork_height: u64,
    mut side_roots: Vec<Hash>,
) -> StoreResult<bool> {
    let length = chain.get_pivot_chain().get_height_range().1.saturating_sub(fork_height);
    let mut missing_count = length.div_ceil(2).clamp(1, MAX_COUNTED_BLOCKS) as usize;
    while missing_count > side_roots.len()
        && let Some(hash) = side_roots.pop()
    {
        missing_count -= 1;
        side_roots.extend(chain.list_children(&hash, missing_count)?.iter().map(|it| it.hash));
    }
    Ok(missing_count <= side_roots.len())
}

/// Returns whether the side branches of the base together contest the pivot chain.
pub(super) fn is_base_contested(
    chain: &dyn InclusionChain,
    (base_hash, base_height): (Hash, u64),
) -> StoreResult<bool> {
    let pivot_chain = chain.get_pivot_chain();
    if pivot_chain.get_height_range().1 <= base_height {
        return Ok(false);
    }
    let pivot_child = pivot_chain.get_timed_block(base_height + 1)?.0.hash;
    let children = chain.list_children(&base_hash, MAX_COUNTED_BLOCKS as usize + 1)?;
    let side_roots = children.iter().map(|child| child.hash).filter(|hash| *hash != pivot_child);
    is_contested(chain, base_height, side_roots.collect())
}

/// Rule I7. Returns whether the side block at `index` displaces a pivot time that exceeds the greatest
/// lateness by `max_displaced_time`, although its branch does not contest the pivot chain.
pub(super) fn is_too_deep(
    chain: &dyn InclusionChain,
    tree: &BlockTree,
    index: usize,
    max_displaced_time: Duration,
) -> StoreResult<bool> {
    let side_root = tree.find_side_root(index);
    let fork_height = tree.root_height + side_root.parent_index as u64;
    Ok(tree.get_displaced_time(side_root) > max_displaced_time + tree.max_lateness
        && !is_contested(chain, fork_height, vec![side_root.block.hash])?)
}
