//! Tells a fork that much of the hash power is on from one that a small miner can make.

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use super::InclusionChain;

/// This many side blocks contest a pivot chain of any length.
const MAX_CONTESTING_BLOCKS: u64 = 4096;
/// Upper bound on the blocks that one search for a branch visits.
const MAX_VISITED_BLOCKS: usize = 1 << 14;

/// Returns the number of side blocks that contest the pivot chain above `fork_height`.
fn count_contesting_blocks(chain: &dyn InclusionChain, fork_height: u64) -> usize {
    let length = chain.get_pivot_chain().get_height_range().1 - fork_height;
    length.div_ceil(2).min(MAX_CONTESTING_BLOCKS) as usize
}

/// Returns `blocks` and their descendants, breadth first, until that list has `limit` blocks.
fn list_subtrees(
    chain: &dyn InclusionChain,
    mut blocks: Vec<Hash>,
    limit: usize,
) -> StoreResult<Vec<Hash>> {
    let mut index = 0;
    while index < blocks.len() && blocks.len() < limit {
        blocks.extend(chain.list_stored_children(&blocks[index], limit - blocks.len())?);
        index += 1;
    }
    Ok(blocks)
}

/// Returns the pivot child of the pivot block `parent`, which is below the tip, and up to `limit` others.
fn split_children(
    chain: &dyn InclusionChain,
    (parent_hash, parent_height): (Hash, u64),
    limit: usize,
) -> StoreResult<(Hash, Vec<Hash>)> {
    let pivot_child = chain.get_pivot_chain().get_timed_block(parent_height + 1)?.0.hash;
    let children = chain.list_stored_children(&parent_hash, limit + 1)?.into_iter();
    Ok((pivot_child, children.filter(|hash| *hash != pivot_child).collect()))
}

/// Returns whether the side branches of `base` together contest the pivot chain.
pub(super) fn is_base_contested(
    chain: &dyn InclusionChain,
    base: (Hash, u64),
) -> StoreResult<bool> {
    if chain.get_pivot_chain().get_height_range().1 <= base.1 {
        return Ok(false);
    }
    let block_count = count_contesting_blocks(chain, base.1);
    let (_, side_roots) = split_children(chain, base, block_count)?;
    Ok(list_subtrees(chain, side_roots, block_count)?.len() >= block_count)
}

/// Returns whether `hash` is on a side branch that contests the pivot chain, and that forks from `base`
/// or a later block below `end_height`. It executes no block.
pub(super) fn is_on_contesting_branch(
    chain: &dyn InclusionChain,
    hash: &Hash,
    (mut parent_hash, base_height): (Hash, u64),
    end_height: u64,
) -> StoreResult<bool> {
    let mut free_count = MAX_VISITED_BLOCKS;
    for height in (base_height..end_height).take(MAX_VISITED_BLOCKS) {
        let side_roots;
        (parent_hash, side_roots) = split_children(chain, (parent_hash, height), free_count)?;
        for side_root in side_roots {
            let branch = list_subtrees(chain, vec![side_root], free_count)?;
            if branch.contains(hash) {
                return Ok(branch.len() >= count_contesting_blocks(chain, height));
            }
            free_count = free_count.saturating_sub(branch.len());
        }
    }
    Ok(false)
}
