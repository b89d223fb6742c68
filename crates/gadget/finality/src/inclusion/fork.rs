//! Tells a fork that much of the hash power is on from one that a small miner can make.

use std::{collections::BTreeSet, time::Duration};

use pawl_certificate::{BlockId, Hash};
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
        let children = chain.list_stored_children(&blocks[index], limit - blocks.len())?;
        blocks.extend(children.iter().map(|child| child.hash));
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
    let children =
        chain.list_stored_children(&parent_hash, limit + 1)?.into_iter().map(|it| it.hash);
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

/// A side branch that contests the pivot chain.
pub(super) struct ContestingBranch {
    /// The height of its first block.
    pub height: u64,
    /// The pivot times of that block and of its pivot sibling.
    pub pivot_time: Duration,
    pub displaced_time: Duration,
}

/// Returns the side branch of `hash`, if that forks from `base` or a later block and contests the pivot
/// chain. It executes no block.
pub(super) fn find_contesting_branch(
    chain: &dyn InclusionChain,
    hash: &Hash,
    (mut parent_hash, base_height): (Hash, u64),
) -> StoreResult<Option<ContestingBranch>> {
    let (pivot_chain, mut free_count) = (chain.get_pivot_chain(), MAX_VISITED_BLOCKS);
    for height in (base_height..pivot_chain.get_height_range().1).take(MAX_VISITED_BLOCKS) {
        let (pivot_child, side_roots) = split_children(chain, (parent_hash, height), free_count)?;
        for side_root in side_roots {
            let branch = list_subtrees(chain, vec![side_root], free_count)?;
            if branch.contains(hash) {
                if branch.len() < count_contesting_blocks(chain, height) {
                    return Ok(None);
                }
                let displaced_time = pivot_chain.get_timed_block(height + 1)?.1;
                let children = chain.list_children(&parent_hash, MAX_VISITED_BLOCKS)?;
                return Ok(children.iter().find(|it| it.hash == side_root).map(|it| {
                    ContestingBranch {
                        height: height + 1,
                        pivot_time: it.pivot_time,
                        displaced_time,
                    }
                }));
            }
            free_count = free_count.saturating_sub(branch.len());
        }
        parent_hash = pivot_child;
    }
    Ok(None)
}

/// A pivot block with siblings whose subtrees each have at least half of the weight of its own.
#[derive(Debug)]
pub(super) struct ContestedBlock {
    pub id: BlockId,
    /// Those siblings.
    pub side_roots: BTreeSet<Hash>,
    /// The weight of the block and of `side_roots`.
    pub block_count: usize,
    /// The time since the oldest of these was stored, which bounds the lateness that the fork has caused.
    pub age: Duration,
}

#[derive(Default)]
pub(super) struct ContestSearch {
    pub blocks: Vec<ContestedBlock>,
    pub visited_count: usize,
    /// The visited blocks that are off the pivot chain.
    pub side_block_count: usize,
}

/// Finds the contested blocks with a `block_count` of at least `min_block_count` among the newest `depth`
/// pivot blocks above `base`. The search starts at the tip, and ends after [`MAX_VISITED_BLOCKS`].
pub(super) fn find_contested_blocks(
    chain: &dyn InclusionChain,
    base: (Hash, u64),
    depth: u64,
    min_block_count: usize,
) -> StoreResult<ContestSearch> {
    let tip_height = chain.get_pivot_chain().get_height_range().1;
    let mut search = ContestSearch::default();
    for height in (base.1.max(tip_height.saturating_sub(depth))..tip_height).rev() {
        if search.visited_count >= MAX_VISITED_BLOCKS {
            break;
        }
        let parent_hash = match height == base.1 {
            true => base.0,
            false => chain.get_pivot_chain().get_timed_block(height)?.0.hash,
        };
        // The visited blocks are then the subtree of the pivot block above `height`.
        search.visited_count += 1;
        let pivot_weight = search.visited_count;
        let limit = MAX_VISITED_BLOCKS - pivot_weight;
        let (hash, siblings) = split_children(chain, (parent_hash, height), limit)?;
        let (mut side_roots, mut block_count) = (BTreeSet::new(), pivot_weight);
        for sibling in siblings {
            let limit = MAX_VISITED_BLOCKS.saturating_sub(search.visited_count);
            let weight = list_subtrees(chain, vec![sibling], limit)?.len();
            search.visited_count += weight;
            search.side_block_count += weight;
            if 2 * weight >= pivot_weight {
                side_roots.insert(sibling);
                block_count += weight;
            }
        }
        if !side_roots.is_empty() && block_count >= min_block_count {
            let id = BlockId { height: height + 1, hash };
            let children =
                chain.list_stored_children(&parent_hash, MAX_VISITED_BLOCKS)?.into_iter();
            let roots = children.filter(|it| it.hash == hash || side_roots.contains(&it.hash));
            let age = roots.map(|root| root.age).max().unwrap_or_default();
            search.blocks.push(ContestedBlock { id, side_roots, block_count, age });
        }
    }
    Ok(search)
}
