//! Indexes the MWEB kernels of the blocks that release 0.3.0 made final, whose bodies only the node has.

use std::time::Duration;

use pawl_finality::receipt_tables::index_transaction;
use pawl_store::{Batch, Store, StoreResult, Table};
use tracing::info;

use super::{HistoryReader, Recipient};
use crate::{
    RawBlock,
    mirror::{Mirror, UNINDEXED_HEIGHT_KEY},
};

const BLOCKS_PER_READ: usize = 8;
/// The time before a read that returned no block is repeated.
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct KernelBackfill {
    /// The final blocks above the anchor and up to this height are not indexed.
    unindexed_height: u64,
    retry_at: Duration,
}

impl KernelBackfill {
    pub fn open(store: &dyn Store) -> StoreResult<Self> {
        let unindexed_height = store.load(Table::Metadata, UNINDEXED_HEIGHT_KEY)?.unwrap_or(0);
        Ok(Self { unindexed_height, retry_at: Duration::ZERO })
    }

    /// Requests the newest blocks first.
    pub fn request_blocks(
        &self,
        now: Duration,
        mirror: &Mirror,
        history: &mut HistoryReader,
    ) -> StoreResult<()> {
        let heights = mirror.final_chain.anchor.height + 1..=self.unindexed_height;
        if !heights.is_empty() && now >= self.retry_at && !history.has_read(Recipient::KernelIndex)
        {
            let mut hashes = Vec::new();
            for height in heights.rev().take(BLOCKS_PER_READ) {
                hashes.extend(mirror.get_chain_hash(height)?);
            }
            history.queue_read(Recipient::KernelIndex, hashes);
        }
        Ok(())
    }

    /// Takes the result of [`Self::request_blocks`].
    pub fn add_blocks(
        &mut self,
        now: Duration,
        mirror: &Mirror,
        blocks: &[RawBlock],
    ) -> StoreResult<()> {
        let (mut batch, old_height) = (Batch::default(), self.unindexed_height);
        for block in blocks {
            let info = mirror.final_chain.reader.get_by_height(self.unindexed_height)?;
            let info = info.filter(|it| Some(it.id.hash) == block.compute_hash());
            let Some(checkpoint_height) = info.and_then(|it| it.checkpoint_height) else { break };
            for hash in block.list_kernel_hashes() {
                index_transaction(checkpoint_height, &hash, &mut batch);
            }
            self.unindexed_height -= 1;
        }
        if self.unindexed_height == old_height {
            self.retry_at = now + RETRY_DELAY;
            return Ok(());
        }
        if self.unindexed_height == mirror.final_chain.anchor.height {
            info!("indexed the MWEB payments of all final blocks");
        }
        batch.put(Table::Metadata, UNINDEXED_HEIGHT_KEY, &self.unindexed_height);
        mirror.store.write(batch)
    }
}
