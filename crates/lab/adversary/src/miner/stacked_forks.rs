//! Releases several forks from one block, so that the same deposits lose time to each.
//!
//! Each fork repeats the deposits, so none is excluded, and is only just heavier than the public chain,
//! so that the next one overtakes it soon.

use std::time::Duration;

use pawl_certificate::BlockId;

use super::{
    Attack, MinerResult, PrivateForkConfig, StackedForksConfig,
    balance::{create_group_timestamp, support_lighter_fork},
    context::{Context, Fork},
    payload::Payload,
};

/// A fork is this much heavier at its release.
const LEAD_BLOCK_COUNT: u64 = 2;

struct Attempt {
    fork: Fork,
    /// The last block of the fork's chain. Its other blocks are leaves with filler.
    tip: BlockId,
    payload: Payload,
    start_time: Duration,
}

pub(super) struct StackedForks {
    config: StackedForksConfig,
    filler: Payload,
    root: Option<BlockId>,
    release_count: usize,
    attempt: Option<Attempt>,
    /// The first block that each group follows after the last release.
    contest: Option<[BlockId; 2]>,
}

impl StackedForks {
    pub fn new(config: StackedForksConfig) -> Self {
        let filler = Payload::new(&PrivateForkConfig {
            filler_transaction_count: config.leaf_transaction_count,
            reuses_filler: true,
            ..Default::default()
        });
        Self { config, filler, root: None, release_count: 0, attempt: None, contest: None }
    }
}

impl Attack for StackedForks {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let root = match self.root {
            Some(root) if context.is_viable(root)? => root,
            _ => {
                (self.release_count, self.attempt, self.contest) = (0, None, None);
                *self.root.insert(context.get_dag().get_tip())
            }
        };
        if self.release_count == self.config.fork_count {
            return match self.contest.filter(|_| self.config.is_balancing) {
                Some(first_blocks) => support_lighter_fork(context, first_blocks),
                None => Ok(()),
            };
        }
        let Some(competitor) = context.get_competing_block(root)? else { return Ok(()) };
        let Attempt { fork, tip, payload, start_time } = self.attempt.get_or_insert_with(|| {
            let config = PrivateForkConfig { copies_transactions: true, ..Default::default() };
            let (fork, payload) = (Fork::new(root), Payload::new(&config));
            Attempt { fork, tip: root, payload, start_time: context.now }
        });
        let is_last = self.release_count + 1 == self.config.fork_count;
        let interval = if is_last { self.config.last_interval } else { self.config.interval };
        let is_due = context.now >= *start_time + interval;
        let lacks_weight = (fork.blocks.len() as u64) < competitor.weight + LEAD_BLOCK_COUNT;
        let timestamp = create_group_timestamp(context, 1);
        if lacks_weight && self.config.leaf_transaction_count > 0 && fork.blocks.len() % 3 == 2 {
            let body = self.filler.create_body(context, root)?;
            fork.blocks.push(context.mine_block(fork.blocks[0], Vec::new(), body, timestamp));
        } else if lacks_weight || is_due {
            let body = payload.create_body(context, root)?;
            *tip = context.mine_block(*tip, Vec::new(), body, timestamp);
            fork.blocks.push(*tip);
        }
        if is_due && !lacks_weight {
            let public_block = BlockId { height: root.height + 1, hash: competitor.hash };
            self.contest = Some([public_block, fork.blocks[0]]);
            context.release_fork(fork)?;
            (self.release_count, self.attempt) = (self.release_count + 1, None);
        }
        Ok(())
    }

    fn release_blocks(&mut self, _context: &mut Context) -> MinerResult {
        Ok(())
    }
}
