//! Simulated mining: exponential waits, then a real nonce search.

use std::time::Duration;

use pawl_certificate::{FORMAT_VERSION, Hash, Header};
use pawl_chain::{
    Block, compute_transactions_root,
    dag::{BlockReader, BlockStatus, Dag},
    mempool::{BlockPlan, MinerIdentity},
    solve_work,
};
use pawl_finality::pivot_time::PivotChain;
use pawl_store::StoreResult;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{ChainState, Mirror, fetch::TRANSFER_BYTES};

/// Hashing goes on while the engine is busy, for up to this long after a block is found. A longer
/// delay means that mining was suspended.
const MAX_HANDLING_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct Miner {
    rng: ChaCha8Rng,
    /// The same in all blocks of this process, so that other miners see its share (rule L16).
    tag: u32,
    difficulty: u64,
    blocks_per_second: f64,
    pub unix_time_origin: Duration,
    next_block_at: Option<Duration>,
}

/// A block whose transactions are not selected yet.
pub(crate) struct FoundBlock {
    /// It lacks the transactions root and the work.
    header: Header,
    difficulty: u64,
    /// The height of the checkpoint's pivot block when the parent was chosen.
    final_height: u64,
    pub plan: BlockPlan,
    /// An estimate of the body's length.
    pub expected_count: usize,
}

pub(crate) struct SelectedBlock {
    pub hash: Hash,
    pub block: Block,
    final_height: u64,
}

impl SelectedBlock {
    /// Returns whether a checkpoint that was executed during the selection has made the block dead.
    pub fn is_outdated(&self, dag: &Dag) -> StoreResult<bool> {
        let final_height = dag.get_height_range().0;
        if final_height == self.final_height {
            return Ok(false);
        }
        let parent = dag.get_summary(&self.block.header.parent_hash)?;
        Ok(!parent.is_some_and(|it| {
            it.status == BlockStatus::Live || it.is_pivot && it.header.height == final_height
        }))
    }
}

impl FoundBlock {
    pub fn select_transactions(
        self,
        ChainState { ledger, mempool, .. }: &mut ChainState,
        dag: &dyn BlockReader,
    ) -> StoreResult<SelectedBlock> {
        let transactions = mempool.select_transactions(dag, ledger, &self.plan)?;
        let mut header =
            Header { transactions_root: compute_transactions_root(&transactions), ..self.header };
        let hash = solve_work(&mut header, self.difficulty);
        Ok(SelectedBlock {
            hash,
            block: Block { header, transactions },
            final_height: self.final_height,
        })
    }
}

impl Miner {
    /// Returns a miner whose hash rate is zero.
    pub fn new(difficulty: u64, unix_time_origin: Duration, rng: &mut ChaCha8Rng) -> Self {
        let rng = ChaCha8Rng::from_rng(rng);
        let tag = rng.clone().random();
        Self { rng, tag, difficulty, blocks_per_second: 0.0, unix_time_origin, next_block_at: None }
    }

    pub fn set_hash_rate(&mut self, now: Duration, hash_rate: f64) {
        self.blocks_per_second = hash_rate / self.difficulty as f64;
        self.draw_next_block(now);
    }

    fn draw_next_block(&mut self, now: Duration) {
        let wait_s = -(1.0 - self.rng.random::<f64>()).ln() / self.blocks_per_second;
        // A rate of zero gives an infinite wait, which is no `Duration`.
        let wait =
            Duration::try_from_secs_f64(wait_s).ok().filter(|_| self.blocks_per_second > 0.0);
        self.next_block_at = wait.and_then(|wait| now.checked_add(wait));
    }

    /// Returns when the next block is found.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.next_block_at
    }

    /// Returns whether a block is due, and if so draws the next.
    fn poll_block(&mut self, now: Duration) -> bool {
        let Some(found_at) = self.next_block_at.filter(|time| *time <= now) else { return false };
        self.draw_next_block(if now - found_at <= MAX_HANDLING_DELAY { found_at } else { now });
        true
    }

    /// Returns a block on the pivot tip if one is due.
    pub fn find_block(
        &mut self,
        now: Duration,
        mirror: &Mirror,
    ) -> StoreResult<Option<FoundBlock>> {
        if !self.poll_block(now) {
            return Ok(None);
        }
        let Mirror { parameters, dag, state, flow_control, checkpoint_capacity, .. } = mirror;
        let mut template = dag.create_template()?;
        // Rule W11. A censor can make each block that takes all references unreferenceable.
        if let Some(standalone_references) = dag.select_standalone_references()? {
            match self.rng.random_range(0..3) {
                0 => template.references.clear(),
                1 => template.references = standalone_references,
                _ => {}
            }
        }
        let identity = MinerIdentity { miner_tag: self.tag, seed: self.rng.random() };
        let dependencies = [&[template.parent.hash], &template.references[..]].concat();
        let max_count = flow_control
            .compute_block_limit(parameters, &dependencies)
            .min(checkpoint_capacity.compute_block_limit(parameters.get_block_interval()));
        let plan = BlockPlan::new(dag, &template, identity, max_count)?;
        let body_capacity = parameters.limits.max_block_transaction_bytes as usize / TRANSFER_BYTES;
        let expected_count = state.get_counts().ready_count.min(body_capacity);
        let header = Header {
            version: FORMAT_VERSION,
            parent_hash: template.parent.hash,
            height: template.parent.height + 1,
            references: template.references,
            transactions_root: Hash::ZERO,
            miner_tag: self.tag,
            timestamp_ms: (self.unix_time_origin + now).as_millis() as u64,
            // Miners whose tags collide still find different blocks.
            nonce: self.rng.random::<u32>().into(),
        };
        let (difficulty, final_height) = (self.difficulty, dag.get_height_range().0);
        Ok(Some(FoundBlock { header, difficulty, final_height, plan, expected_count }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the blocks of 1,000 s at one per second, if the engine polls every `interval_ms`.
    fn count_blocks(interval_ms: usize) -> usize {
        let mut miner = Miner::new(1, Duration::ZERO, &mut ChaCha8Rng::seed_from_u64(0));
        miner.set_hash_rate(Duration::ZERO, 1.0);
        let times = (0..=1_000_000).step_by(interval_ms).map(Duration::from_millis);
        times.map(|now| (0..).take_while(|_| miner.poll_block(now)).count()).sum()
    }

    #[test]
    fn busy_engine_loses_no_block_and_a_suspension_causes_no_burst() {
        assert!((900..1100).contains(&count_blocks(1)));
        assert_eq!(count_blocks(400), count_blocks(1));
        assert_eq!(count_blocks(100_000), 10);
    }
}
