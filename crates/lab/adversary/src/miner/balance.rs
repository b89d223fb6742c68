//! Two forks of equal weight. With a network that shows each fork's blocks to one group of signers
//! first, each group follows its own fork, and no block is eligible for a quorum.

use std::time::Duration;

use pawl_certificate::{BlockId, Header};

use super::{
    Attack, MinerResult,
    context::{Context, Fork},
};

/// Returns the group, 0 or 1, that should be the first to receive a block of the balancing miner.
pub fn get_favored_group(header: &Header) -> usize {
    (header.timestamp_ms % 2) as usize
}

/// Returns whether `header` has the timestamp that the balancing miner gives the blocks for `group`.
/// One in 1,000 blocks of other miners has it too.
pub fn is_mined_for_group(header: &Header, group: usize) -> bool {
    header.timestamp_ms % 1000 == group as u64
}

/// Returns the timestamp with which the next block favors `group`.
pub(super) fn create_group_timestamp(context: &Context, group: usize) -> Duration {
    let seconds = context.mining_time.saturating_sub(context.origin).as_secs();
    Duration::from_secs(seconds) + Duration::from_millis(group as u64)
}

/// Mines an empty child of `parent` that favors `group`.
pub(super) fn mine_for_group(context: &mut Context, parent: BlockId, group: usize) -> BlockId {
    let timestamp = create_group_timestamp(context, group);
    context.mine_block(parent, Vec::new(), Vec::new(), timestamp)
}

/// Mines and releases a leaf under the lighter of `first_blocks`, which are indexed by group.
pub(super) fn support_lighter_fork(
    context: &mut Context,
    first_blocks: [BlockId; 2],
) -> MinerResult {
    let [first, second] = first_blocks;
    let group = usize::from(context.get_weight(&second.hash)? < context.get_weight(&first.hash)?);
    let block = mine_for_group(context, first_blocks[group], group);
    context.release_fork(&mut Fork { base: first_blocks[group], blocks: vec![block] })
}

#[derive(Default)]
pub(super) struct Balance {
    /// The common parent of both forks.
    root: Option<BlockId>,
    /// The first block of each fork. Later blocks are its leaves, which honest miners reference.
    first_blocks: Vec<BlockId>,
}

impl Attack for Balance {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let root = match self.root {
            Some(root) if context.is_viable(root)? => root,
            _ => {
                self.first_blocks.clear();
                *self.root.insert(context.get_dag().get_tip())
            }
        };
        if let [first, second] = self.first_blocks[..] {
            return support_lighter_fork(context, [first, second]);
        }
        let block = mine_for_group(context, root, self.first_blocks.len());
        self.first_blocks.push(block);
        context.release_fork(&mut Fork { base: root, blocks: vec![block] })
    }

    fn release_blocks(&mut self, _context: &mut Context) -> MinerResult {
        Ok(())
    }
}
