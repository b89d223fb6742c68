//! Presents `pawl-chain` to the gadget as a `WorkChain`.

use std::{sync::Arc, time::Duration};

use pawl_certificate::{BlockId, Hash};
use pawl_chain::{
    dag::{BlockStatus, Dag},
    ledger::{self, Ledger},
};
use pawl_finality::{BlockState, Execution, WorkChain};
use pawl_store::{Batch, Store, StoreResult, Table};

const VOTED_BLOCKS_KEY: &[u8] = b"engine/voted-blocks";
/// One per round at most; only the newest rounds' values can still be decided on this node's vote.
const MAX_VOTED_BLOCKS: usize = 64;

/// The required blocks that this signer has voted for at the current height. They are kept, also
/// across a restart, because the requirement could otherwise open for a block that nobody holds.
pub(crate) struct VotedBlocks {
    store: Arc<dyn Store>,
    hashes: Vec<Hash>,
}

impl VotedBlocks {
    pub fn open(store: Arc<dyn Store>) -> StoreResult<Self> {
        let hashes = store.load(Table::Metadata, VOTED_BLOCKS_KEY)?.unwrap_or_default();
        Ok(Self { store, hashes })
    }

    pub fn get_hashes(&self) -> &[Hash] {
        &self.hashes
    }

    pub fn clear(&mut self, batch: &mut Batch) {
        if !self.hashes.is_empty() {
            self.hashes.clear();
            batch.delete(Table::Metadata, VOTED_BLOCKS_KEY);
        }
    }

    fn insert(&mut self, hash: Hash) -> StoreResult<()> {
        self.hashes.retain(|other| *other != hash);
        self.hashes.insert(0, hash);
        self.hashes.truncate(MAX_VOTED_BLOCKS);
        let mut batch = Batch::default();
        batch.put(Table::Metadata, VOTED_BLOCKS_KEY, &self.hashes);
        self.store.write(batch)
    }
}

pub(crate) struct ChainAdapter<'a> {
    pub dag: &'a Dag,
    pub ledger: &'a mut Ledger,
    pub voted_blocks: &'a mut VotedBlocks,
    pub confirmation_delay: Duration,
}

impl WorkChain for ChainAdapter<'_> {
    fn get_block_state(&self, hash: &Hash) -> StoreResult<BlockState> {
        Ok(match self.dag.get_summary(hash)? {
            None => BlockState::Missing,
            Some(summary) if summary.status == BlockStatus::Live => {
                let pivot_time = self.dag.get_pivot_time(hash)?.unwrap_or_default();
                let remaining_delay = self.confirmation_delay.saturating_sub(pivot_time);
                BlockState::Live { height: summary.header.height, remaining_delay }
            }
            Some(_) => BlockState::NotLive,
        })
    }

    fn get_newest_eligible(&self) -> StoreResult<Option<BlockId>> {
        self.dag.get_newest_eligible()
    }

    fn get_time_to_next_eligible(&self) -> StoreResult<Option<Duration>> {
        self.dag.get_time_to_next_eligible()
    }

    fn get_ancestor(&self, hash: &Hash, height: u64) -> StoreResult<Option<Hash>> {
        self.dag.get_ancestor(hash, height)
    }

    fn limit_checkpoint(&self, hash: &Hash) -> StoreResult<Option<BlockId>> {
        self.dag.limit_checkpoint(hash)
    }

    fn execute(&mut self, pivot: &Hash) -> StoreResult<Execution> {
        let ledger::Execution { block_count, receipt_count, receipts_root } =
            self.ledger.execute(self.dag, pivot)?;
        Ok(Execution { block_count, receipt_count, receipts_root })
    }

    fn is_covered_by(&self, hash: &Hash, pivot: &Hash) -> StoreResult<bool> {
        self.dag.is_covered_by(hash, pivot)
    }

    fn select_required_block(&self, pivot: &Hash) -> StoreResult<Option<Hash>> {
        self.dag.select_required_block(pivot)
    }

    fn check_required_block(&self, pivot: &Hash, required: &Hash) -> StoreResult<bool> {
        self.dag.check_required_block(pivot, required)
    }

    fn make_durable(&mut self, required: Option<Hash>) -> StoreResult<()> {
        if let Some(hash) = required {
            self.voted_blocks.insert(hash)?;
        }
        self.voted_blocks.store.sync()
    }
}
