//! Empty blocks that reach the pivot chain one per delay, each carried by the weight of its leaves.
//!
//! With a chain of length 1 this defeats a rule that counts only the work that includes the required
//! block, because the leaves can include it while their parent does not. With a longer chain,
//! published at once, it defeats a rule that measures "overdue" from when the pivot was first seen.

use std::collections::VecDeque;

use pawl_certificate::BlockId;

use super::{
    Attack, MinerResult,
    context::{Context, Fork},
};

pub(super) const EARLY_CHAIN_LENGTH: usize = 12;

pub(super) struct Bush {
    chain_length: usize,
    /// The blocks of the chain that are not yet on the pivot chain.
    chain: VecDeque<BlockId>,
    /// Its base is the parent of the first block of `chain`.
    fork: Option<Fork>,
    /// The unreleased descendants of the first block of `chain`, other than `chain` itself.
    descendant_count: usize,
    is_chain_complete: bool,
}

impl Bush {
    pub fn new(chain_length: usize) -> Self {
        Self {
            chain_length,
            chain: VecDeque::new(),
            fork: None,
            descendant_count: 0,
            is_chain_complete: false,
        }
    }
}

impl Attack for Bush {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let fork = match &mut self.fork {
            Some(fork) if context.is_viable(fork.base)? => fork,
            _ => {
                *self = Self::new(self.chain_length);
                self.fork.insert(Fork::new(context.get_dag().get_tip()))
            }
        };
        let block = match self.chain.front() {
            Some(&stem) if self.is_chain_complete => {
                // The first descendants form a chain that diverts the pivot from the rest of `chain`.
                let is_diversion =
                    self.chain.len() > 1 && (1..=self.chain.len()).contains(&self.descendant_count);
                self.descendant_count += 1;
                context
                    .mine_empty_block(if is_diversion { fork.get_tip() } else { stem }, Vec::new())
            }
            _ => {
                let block = context.mine_empty_block(fork.get_tip(), Vec::new());
                self.chain.push_back(block);
                self.is_chain_complete = self.chain.len() == self.chain_length;
                block
            }
        };
        fork.blocks.push(block);
        Ok(())
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        let (Some(fork), Some(&stem)) = (&mut self.fork, self.chain.front()) else { return Ok(()) };
        let Some(competitor) =
            context.get_competing_block(fork.base)?.filter(|competitor| competitor.is_due)
        else {
            return Ok(());
        };
        let Some(surplus) = self.descendant_count.checked_sub(competitor.weight as usize + 2)
        else {
            return Ok(());
        };
        fork.blocks.truncate(fork.blocks.len() - surplus);
        context.release_fork(fork)?;
        *fork = Fork::new(stem);
        self.chain.pop_front();
        self.is_chain_complete = !self.chain.is_empty();
        self.descendant_count = 0;
        Ok(())
    }
}
