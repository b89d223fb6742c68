//! Alternates between two subtrees of one parent, at most three times per grace.
//!
//! Its blocks are leaves, so that its own chain stays two blocks long and offers little to require.

use std::{mem, time::Duration};

use pawl_certificate::BlockId;

use super::{
    Attack, MinerResult,
    context::{Context, Fork},
};

const RELEASES_PER_GRACE: u32 = 3;

struct Subtree {
    parent: BlockId,
    root: BlockId,
    unreleased_blocks: Vec<BlockId>,
}

#[derive(Default)]
pub(super) struct ShallowFlip {
    next_release_time: Duration,
    /// The subtree that is off the pivot chain.
    subtree: Option<Subtree>,
}

impl Attack for ShallowFlip {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        match &mut self.subtree {
            Some(subtree) if context.is_viable(subtree.parent)? => {
                subtree.unreleased_blocks.push(context.mine_empty_block(subtree.root, Vec::new()));
            }
            slot => {
                let parent = context.get_dag().get_tip();
                let root = context.mine_empty_block(parent, Vec::new());
                *slot = Some(Subtree { parent, root, unreleased_blocks: vec![root] });
            }
        }
        Ok(())
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        let Some(Subtree { parent, root, unreleased_blocks }) = &mut self.subtree else {
            return Ok(());
        };
        if context.now >= self.next_release_time
            && let Some(&first_block) = unreleased_blocks.first()
            && let Some(competitor) = context.get_competing_block(*parent)?
            && context.get_weight(&root.hash)? + unreleased_blocks.len() as u64
                > competitor.weight + 1
        {
            let base = if first_block == *root { *parent } else { *root };
            context.release_fork(&mut Fork { base, blocks: mem::take(unreleased_blocks) })?;
            *root = BlockId { height: parent.height + 1, hash: competitor.hash };
            self.next_release_time =
                context.now + context.parameters.get_inclusion_grace() / RELEASES_PER_GRACE;
        }
        Ok(())
    }
}
